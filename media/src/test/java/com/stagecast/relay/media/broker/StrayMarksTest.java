package com.stagecast.relay.media.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.media.stream.Complaint;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Timing;
import org.junit.jupiter.api.Test;

class StrayMarksTest {
    private static final long OWN = 4 * Checkpoint.STEP;
    private static final Complaint LIE = new Complaint(1, new Mark(1, Long.MAX_VALUE), true);
    private static final Complaint OF_SERVER = new Complaint(1, new Mark(1, OWN + 3 * Checkpoint.STEP), false);

    private final StrayMarks marks = new StrayMarks();

    @Test
    void believesNobodyWhileBothBrokersAirTheSameSource() {
        assertThat(marks.toPass(LIE, OWN, OWN, true, 0)).isZero();
        assertThat(marks.toPass(OF_SERVER, OWN, OWN, true, 0)).isZero();
    }

    @Test
    void aLiarGetsOneShortLeapForOneDoubt() {
        marks.onAlone();

        assertThat(marks.toPass(LIE, OWN, OWN, true, 0)).isBetween(OWN, 300 * Checkpoint.STEP);
        assertThat(marks.toPass(LIE, OWN, OWN, true, 0)).isZero();
    }

    @Test
    void aLiarSoonRunsOutInALastingDoubtAndLeavesServersTheirShare() {
        int believed = 0;
        for (int ms = 0; ms < 5000; ms++) {
            marks.onAlone();
            believed += marks.toPass(LIE, OWN, OWN, true, ms * Timing.MS) == 0 ? 0 : 1;
        }

        assertThat(believed).isEqualTo(6);
        assertThat(marks.toPass(OF_SERVER, OWN, OWN, true, 5 * Timing.SECOND))
                .isEqualTo(OF_SERVER.mark().sequence());
    }
}
