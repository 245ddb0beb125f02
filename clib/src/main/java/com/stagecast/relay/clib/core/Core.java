package com.stagecast.relay.clib.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.listen.QualityReport;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** All of a process's clients. It takes one call at a time, and throws nothing. */
public final class Core {
    /** What a call returns if it was refused, or has failed. */
    public static final long REFUSED = -1;

    private final Services host;
    private final Map<Integer, Client> clients = new HashMap<>();

    public Core(Host host) {
        this.host = new Services(host);
    }

    public long call(int id, Call call, long[] numbers, byte[] bytes) {
        Client client = call == Call.CLOSE ? clients.remove(id) : clients.get(id);
        try {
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
            boolean takesArguments = call == Call.OPEN || call == Call.JOIN || call == Call.SEND;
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
