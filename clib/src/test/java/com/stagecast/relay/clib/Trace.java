package com.stagecast.relay.clib;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.clib.core.Call;
import com.stagecast.relay.clib.core.Core;
import com.stagecast.relay.clib.core.Host;
import com.stagecast.relay.clib.core.Service;
import com.stagecast.relay.testing.CProgram;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs the core on this JVM, and writes down all that crosses its edge, for {@code replay.c}. */
final class Trace {
    private static final long[] NO_NUMBERS = {};
    private static final byte[] NO_BYTES = {};

    /** When C differs at a record, {@code -Drecord=N} shows where Java was. */
    private static final long SHOWN_RECORD = Long.getLong("record", 0);

    private final ByteArrayOutputStream written = new ByteArrayOutputStream();
    private final List<Host> hosts = new ArrayList<>();
    final Core core = new Core(this::serve);
    private Host caller;
    private long records;

    private enum Kind {
        CALL,
        SERVICE,
        RETURN,
        RESULT,
        END
    }

    int enlist(Host host) {
        hosts.add(host);
        return hosts.size();
    }

    long call(int client, Call call, long[] numbers, byte[] bytes) {
        caller = hosts.get(client - 1);
        write(Kind.CALL, call, client, numbers, bytes, bytes.length);
        long result = core.call(client, call, numbers, bytes);
        write(Kind.RETURN, call, result, NO_NUMBERS, NO_BYTES, 0);
        return result;
    }

    /** In the build that ships, and in clang's under sanitizers. */
    void assertTheSameInC(Path folder) throws Exception {
        write(Kind.END, Kind.END, 0, NO_NUMBERS, NO_BYTES, 0);
        Path file = Files.write(folder.resolve("trace"), written.toByteArray());
        for (String build : List.of("release", "sanitized")) {
            assertThat(CProgram.run(build, "replay", file.toString()))
                    .as(build)
                    .isEqualTo(records + " records are the same\n");
        }
    }

    private long serve(Service service, long[] numbers, byte[] bytes, int length) {
        byte[] given = Arrays.copyOf(bytes, length);
        long result = caller.serve(service, numbers, bytes, length);
        if (service == Service.DECODE || service == Service.ENCODE) {
            write(Kind.RESULT, service, 0, NO_NUMBERS, bytes, (int) result);
        }
        write(Kind.SERVICE, service, result, numbers, given, length);
        return result;
    }

    private void write(Kind kind, Enum<?> what, long value, long[] numbers, byte[] bytes, int length) {
        if (++records == SHOWN_RECORD) {
            new Exception("record " + records).printStackTrace(System.out);
        }
        written.writeBytes(org.bouncycastle.util.Pack.longToLittleEndian(
                new long[] {kind.ordinal(), what.ordinal(), numbers.length, length, value}));
        written.writeBytes(org.bouncycastle.util.Pack.longToLittleEndian(numbers));
        written.write(bytes, 0, length);
    }
}
