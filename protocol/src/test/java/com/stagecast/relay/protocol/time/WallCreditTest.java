package com.stagecast.relay.protocol.time;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WallCreditTest {
    private final PeerClock clock = new PeerClock();
    private final WallCredit wall = new WallCredit(clock);

    @Property(seed = "1", tries = 300)
    void takesAMomentForLaterThanItWasByNoMoreThanTheSkew(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long skewNs = random.nextLong(-40 * MS, 40 * MS);
        long driftPpm = random.nextLong(-990, 991);
        LongUnaryOperator peerUs = local -> (7000 * MS + local + local / 1000 * driftPpm / 1000) / 1000;
        PeerClock peer = new PeerClock();
        WallCredit credit = new WallCredit(peer);
        long now = 1000 * MS;
        for (int i = 0; i < 50; i++) {
            long asked = now;
            long read = asked + random.nextLong(300 * MS);
            now = read + random.nextLong(300 * MS);
            peer.onAnswer(asked, peerUs.applyAsLong(read), now);
            credit.onAnswer(peerUs.applyAsLong(read), (read + skewNs) / MS, 0, now, now / MS);

            long captured = now + random.nextLong(1000 * MS);
            now = captured + random.nextLong(400 * MS);

            assertThat(peer.earliestLocalNs(peerUs.applyAsLong(captured), now) + credit.creditNs())
                    .isLessThanOrEqualTo(captured + Math.max(0, skewNs));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "110, 110, 0, 109", // the clocks agree
        "0, 220, 0, 0", // they show that the link is lopsided
        "110, 110, -30, 79",
        "110, 110, 80, 110", // never more than half of the round trip
        "110, 110, 140, 0", // they do not fit it
        "110, 110, 5000, 0",
        "110, 110, -5000, 0"
    })
    void creditsWhatBothTheWallClocksAndTheRoundTripAllow(long thereMs, long backMs, long skewMs, long creditMs) {
        long readMs = 10_000 + thereMs;
        long nowMs = readMs + backMs;
        clock.onAnswer(10_000 * MS, readMs * 1000, nowMs * MS);
        wall.onAnswer(readMs * 1000, readMs + skewMs, 0, nowMs * MS, nowMs);

        assertThat(wall.creditNs() / MS).isEqualTo(creditMs);
    }
}
