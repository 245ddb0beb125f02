package com.stagecast.relay.sdk.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PlayoutTest {
    private final Playout playout = new Playout();
    private long sequence;
    private long nowNs;

    @Test
    void aFailoverOnANearLinkIsNotHeard() {
        play(50, 10);
        play(1, 70);
        play(50, 10);

        assertThat(playout.concealedNs()).isZero();
    }

    @Test
    void soundsNothingPastAHandOffsDeadlineAndConcealsNothingForIt() {
        Frame cutShort = new Frame(1, 1, true, 0, 20_000, 0, 50_000, Lane.A, 1, new byte[1]);

        assertThat(playout.schedule(cutShort, 10 * MS)).isEqualTo(Playout.MISSED);
        assertThat(playout.concealedNs()).isZero();
    }

    @Test
    void schedulesAFreshFrameOnAMachineThatHasBeenUpForYears() {
        long captureNs = TimeUnit.DAYS.toNanos(3000);
        Frame frame = new Frame(1, 1, true, 0, 20_000, captureNs, Lane.A, 1, new byte[1]);

        assertThat(playout.schedule(frame, captureNs + 10 * MS)).isEqualTo(captureNs + 70 * MS);
    }

    @Test
    void growsToFitJitterAndShrinksAfterIt() {
        Random random = new Random(1);
        for (int i = 0; i < 100; i++) {
            play(1, 10 + random.nextInt(150));
        }
        long learningNs = playout.concealedNs();
        for (int i = 0; i < 1000; i++) {
            play(1, 10 + random.nextInt(150));
        }

        assertThat(learningNs).isLessThan(100 * MS);
        assertThat(playout.concealedNs()).isEqualTo(learningNs);
        assertThat(play(1000, 10)).isEqualTo(70 * MS);
    }

    @Test
    void aLostFrameIsConcealedAndNothingIsDueAt400Ms() {
        play(10, 380);
        sequence++;

        assertThat(play(10, 380)).isLessThan(400 * MS);
        assertThat(playout.concealedNs()).isEqualTo(20 * MS);
    }

    /** Returns how long after its capture the last frame is due. */
    private long play(int frames, long transitMs) {
        long ageNs = 0;
        for (int i = 0; i < frames; i++) {
            long captureNs = ++sequence * 20 * MS;
            nowNs = Math.max(nowNs, captureNs + transitMs * MS);
            Frame frame = new Frame(1, sequence, false, captureNs / 1000, 20_000, captureNs, Lane.A, 1, new byte[0]);
            ageNs = playout.schedule(frame, nowNs) - captureNs;
        }
        return ageNs;
    }
}
