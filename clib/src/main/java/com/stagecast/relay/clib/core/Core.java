package com.stagecast.relay.clib.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.listen.QualityReport;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/** All of a process's clients. It takes one call at a time, and throws nothing. */
public final class Core {
    /** What a call returns if it was refused, or has failed. */
    public static final long REFUSED = -1;

    /** While the clients hold more than this, none may open or join. The heap has twice as much, since its end is the process's. */
    public static final int FULL_BYTES = 128 << 20;

    /** If those that are in go on growing to this, they are ended until the rest fit. */
    private static final int OVERFULL_BYTES = FULL_BYTES + FULL_BYTES / 2;

    private final Services host;
    private final IntPredicate holdsMoreThan;
    private final Map<Integer, Client> clients = new HashMap<>();

    /** For a JVM, which minds its own heap. */
    public Core(Host host) {
        this(host, bytes -> false);
    }

    public Core(Host host, IntPredicate holdsMoreThan) {
        this.holdsMoreThan = holdsMoreThan;
        this.host = new Services(host);
    }

    public long call(int id, Call call, long[] numbers, byte[] bytes) {
        Client client = call == Call.CLOSE ? clients.remove(id) : clients.get(id);
        boolean adds = call == Call.OPEN || call == Call.JOIN;
        if (adds && holdsMoreThan.test(FULL_BYTES)) {
            host.ask(Service.REFUSE, "the library's memory is full: close some of this process's clients");
            return REFUSED;
        }
        try {
            if (call == Call.TICK && client != null && client.isInRoom() && holdsMoreThan.test(OVERFULL_BYTES)) {
                client.fail("the library has run out of memory");
            }
            if (call == Call.OPEN) {
                clients.put(
                        id,
                        new Client(
                                host,
                                Role.values()[(int) numbers[0]],
                                QualityReport.Platform.values()[(int) numbers[1]],
                                new String(bytes, UTF_8)));
                return 0;
            }
            return Objects.requireNonNull(client).call(call, numbers, bytes);
        } catch (RuntimeException | Error e) {
            boolean takesArguments =
                    adds || call == Call.SEND || call == Call.WRITE_AT || call == Call.SET_DELAY || call == Call.REACT;
            boolean isCallersFault = takesArguments && e instanceof IllegalArgumentException;
            String why = isCallersFault ? String.valueOf(e.getMessage()) : "the library failed in " + call + ": " + e;
            host.ask(Service.REFUSE, why);
            if (!isCallersFault && client != null) {
                client.fail(why);
            }
            return REFUSED;
        }
    }
}
