package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An application is told of a join that only ever waits. */
class AnsweredJoinTest {
    private final Show show = new Show(1, 3, 1);

    @Test
    void aListenerWhoIsSentFromQueueToQueueIsToldWithinTenSeconds() {
        Set<Long> queued = new HashSet<>();
        show.loses = (from, to, datagram) -> {
            if (datagram[0] != Datagram.HELLO || !show.byAddress.containsKey(from)) {
                return false;
            }
            Reader hello = new Reader(datagram);
            hello.u8();
            long session = hello.u64();
            show.world.send(to, from, busy(session, 800, true));
            if (queued.add(session)) {
                show.world.after(2 * SECOND, () -> show.world.send(to, from, busy(session, 0, false)));
            }
            return true;
        };
        Phone phone = show.phone(show.token("fan"), ListenerOptions.DEFAULT, 20);
        show.run(10_000);

        assertThat(queued).hasSizeGreaterThan(3);
        assertThat(phone.causes).contains(Cause.OVERLOADED);
    }

    private static byte[] busy(long session, int ms, boolean isQueued) {
        return new Writer()
                .u8(Datagram.BUSY)
                .u64(session)
                .u16(ms)
                .bool(isQueued)
                .toBytes();
    }
}
