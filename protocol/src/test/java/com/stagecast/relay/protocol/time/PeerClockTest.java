package com.stagecast.relay.protocol.time;

import static com.stagecast.relay.protocol.wire.Timing.MAX_AGE_NS;
import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PeerClockTest {
    @Property(seed = "1", tries = 300)
    void neverTakesAMomentForLaterThanItWasWhateverTheDelaysAndDrift(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long offset = random.nextLong(1_000_000 * SECOND);
        long driftPpm = random.nextLong(-990, 991);
        LongUnaryOperator peerUs = local -> (offset + local + local / 1000 * driftPpm / 1000) / 1000;
        PeerClock clock = new PeerClock();
        long now = SECOND;
        for (int i = 0; i < 50; i++) {
            long asked = now;
            long read = asked + random.nextLong(300 * MS);
            now = read + random.nextLong(300 * MS);
            clock.onAnswer(asked, peerUs.applyAsLong(read), now);

            long captured = now + random.nextLong(5 * SECOND);
            now = captured + random.nextLong(400 * MS);
            assertThat(clock.earliestLocalNs(peerUs.applyAsLong(captured), now)).isLessThanOrEqualTo(captured);
        }
    }

    @Test
    void chargesAFrameOnlyTheQuickestQuestion() {
        PeerClock clock = new PeerClock();
        clock.onAnswer(1000 * MS, 5_010_000, 1100 * MS);
        clock.onAnswer(1200 * MS, 5_290_000, 1300 * MS);

        assertThat(clock.earliestLocalNs(5_300_000, 1400 * MS)).isBetween(1289 * MS, 1290 * MS);
    }

    @Test
    void takesEveryFrameForTooOldUntilAnAnswerToAQuestionAskedAfterASleep() {
        PeerClock clock = new PeerClock();
        clock.onAnswer(1000 * MS, 5_000_000, 1001 * MS);
        clock.forget(2000 * MS);
        clock.onAnswer(1999 * MS, 5_999_000, 2001 * MS);

        assertThat(clock.earliestLocalNs(6_000_000, 2002 * MS)).isEqualTo(2002 * MS - MAX_AGE_NS);
    }

    @Test
    void startsAfreshWhenAnAnswerShowsThatOurClockStoodStill() {
        PeerClock clock = new PeerClock();
        clock.onAnswer(1000 * MS, 5_000_000, 1001 * MS);
        clock.onAnswer(1100 * MS, 9_000_000, 1101 * MS);

        assertThat(clock.earliestLocalNs(8_500_000, 1102 * MS)).isLessThanOrEqualTo(601 * MS);
    }
}
