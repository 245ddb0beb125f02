package com.stagecast.relay.drill.record;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class JoinTraceTest {
    private final JoinTrace trace = new JoinTrace(0);

    @Test
    void theStepsOfAJoinThatIsSentOnAddUpToItsWait() {
        see(Datagram.LOCATE, 1, 5);
        see(Datagram.ROUTE, 1, 25);
        see(Datagram.PROBE, 2, 25);
        see(Datagram.OFFER, 2, 55);
        see(Datagram.HELLO, 2, 95);
        see(Datagram.HELLO, 2, 300);
        see(Datagram.BUSY, 2, 595);
        see(Datagram.PROBE, 3, 655);
        see(Datagram.OFFER, 3, 685);
        see(Datagram.HELLO, 3, 685);
        trace.onSeated(985 * MS);
        see(Datagram.HELLO, 4, 990); // to its standby
        Tally tally = new Tally();

        trace.end(tally, "event 1", 1055 * MS);

        JoinSteps steps = tally.joinSteps("event 1, 1 to 2 s");
        assertThat(Arrays.stream(steps.ns).map(ns -> ns / MS)).containsExactly(5L, 20L, 60L, 40L, 800L, 60L, 70L);
        assertThat(steps.hellos).isEqualTo(2);
        assertThat(trace.toString()).contains("hello 95 300, sent on 595");
    }

    private void see(int type, long session, long atMs) {
        trace.onDatagram(new Reader(new Writer().u8(type).u64(session).padTo(12).toBytes()), 0, atMs * MS);
    }
}
