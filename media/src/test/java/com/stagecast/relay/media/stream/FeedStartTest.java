package com.stagecast.relay.media.stream;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import org.junit.jupiter.api.Test;

class FeedStartTest {
    private static final long NOW_NS = 1000 * MS;

    private final FeedStart start = new FeedStart();

    @Test
    void dropsTheLongerLanesFirstFrameWhenTheShorterLaneIsAhead() {
        assertThat(start.holds(frame(Lane.B, 39), NOW_NS)).isTrue();
        assertThat(start.holds(frame(Lane.A, 45), NOW_NS + 10 * MS)).isFalse();

        assertThat(start.poll(NOW_NS + 100 * MS)).isNull();
    }

    @Test
    void passesItOnAfterAFramesTimeIfTheOtherLaneIsSilent() {
        start.holds(frame(Lane.B, 39), NOW_NS);

        assertThat(start.poll(NOW_NS + 19 * MS)).isNull();
        assertThat(start.poll(NOW_NS + 20 * MS)).extracting(Frame::sequence).isEqualTo(39L);
    }

    @Test
    void holdsNoFrameThatIsTooYoungToBeOvertaken() {
        assertThat(start.holds(frame(Lane.A, 49), NOW_NS)).isFalse();
    }

    private static FrameBuffer frame(Lane lane, long sequence) {
        return new FrameBuffer()
                .set(new Frame(
                        1, sequence, false, sequence * 20_000, 20_000, sequence * 20 * MS, lane, 1, new byte[1]));
    }
}
