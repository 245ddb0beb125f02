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

    /** As on a device that is short of CPU, every answer comes after the listener has stopped waiting for it. */
    @Test
    void listenersWhoGetEveryAnswerASecondLateAreSeatedWithinFiveSuchWaits() {
        Show wide = new Show(3, 4, 1);
        for (int n = 0; n < 40; n++) {
            Phone phone = wide.phone(wide.token("fan" + n), ListenerOptions.DEFAULT, 20);
            phone.downlinkNs = SECOND;
            phone.jitterNs = SECOND / 10;
        }

        wide.run(5 * 1200);

        assertThat(wide.phones).allMatch(phone -> phone.moves > 0);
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
