package com.stagecast.relay.media.stream;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import org.junit.jupiter.api.Test;

/** Lane B's copy of the first frame comes at 1,000 ms, and that of the second at 1,040 ms. */
class BetterCopyTest {
    private final BetterCopy better = new BetterCopy();

    @Test
    void holdsACopyThatLooksOlderUntilTheOtherLanesHasCome() {
        compare(100, 30);

        assertThat(holds(Lane.B, 2, 0, 1040)).isTrue();
        assertThat(better.poll(1069 * MS)).isNull();
        assertThat(holds(Lane.A, 2, 100, 1070)).isFalse();
        assertThat(better.poll(1070 * MS)).isNotNull();
        assertThat(holds(Lane.B, 3, 0, 1080)).isTrue();
    }

    @Test
    void letsAHeldCopyFillTheBetterLanesHoleAtOnce() {
        compare(100, 30);
        holds(Lane.B, 2, 0, 1040);
        holds(Lane.A, 3, 100, 1075);

        assertThat(better.poll(1075 * MS)).extracting(Frame::sequence).isEqualTo(2L);
    }

    @Test
    void waitsOnlyOnceForALaneThatHasStopped() {
        compare(100, 30);
        holds(Lane.B, 2, 0, 1040);
        holds(Lane.B, 3, 0, 1080);

        assertThat(better.dueNs()).isEqualTo(1090 * MS);
        assertThat(better.poll(1090 * MS)).extracting(Frame::sequence).isEqualTo(2L);
        assertThat(better.poll(1090 * MS)).extracting(Frame::sequence).isEqualTo(3L);
        assertThat(holds(Lane.B, 4, 0, 1120)).isFalse();
    }

    @Test
    void holdsNothingForADifferenceThatHealthyClocksExplain() {
        compare(20, 0);

        assertThat(holds(Lane.B, 2, 0, 1040)).isFalse();
    }

    @Test
    void holdsNothingForALaneThatIsSlowerByAsMuchAsItLooksYounger() {
        compare(35, 35);

        assertThat(holds(Lane.B, 2, 0, 1040)).isFalse();
    }

    private void compare(long youngerMs, long laterMs) {
        holds(Lane.B, 1, 0, 1000);
        holds(Lane.A, 1, youngerMs, 1000 + laterMs);
    }

    private boolean holds(Lane lane, long sequence, long youngerMs, long nowMs) {
        long captureNs = (750 + sequence * 40 + youngerMs) * MS;
        Frame frame = new Frame(1, sequence, false, sequence * 40_000, 40_000, captureNs, lane, 1, new byte[1]);
        return better.holds(new FrameBuffer().set(frame), nowMs * MS);
    }
}
