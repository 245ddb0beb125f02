package com.stagecast.relay.media.voice.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.PriorityQueue;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class TurnsTest {
    private static final long START_NS = 100 * Timing.SECOND;

    private final Turns turns = new Turns();

    @Test
    void twiceAServersShareOfAStampedeGetsShortTurnsEvenIfItHasLongBeenFull() {
        assertThat(longestWaitNs(10_000, 2000)).isLessThanOrEqualTo(1500 * Timing.MS);
    }

    @Test
    void aLineThatHardlyMovesIsToldToStayAwayForLong() {
        assertThat(longestWaitNs(3000, 5)).isGreaterThan(4 * Timing.SECOND);
    }

    /** A crowd comes within half a second, and returns when it is told to. Seats are taken as they come free. */
    private long longestWaitNs(int crowd, int seatsPerSecond) {
        Queue<Long> arrivals = new PriorityQueue<>();
        for (int n = 0; n < crowd; n++) {
            arrivals.add(START_NS + n * (Timing.SECOND / 2 / crowd));
        }
        long seatFreeNs = START_NS;
        long longestNs = 0;
        while (!arrivals.isEmpty() && arrivals.element() < START_NS + 10 * Timing.SECOND) {
            long nowNs = arrivals.remove();
            if (nowNs >= seatFreeNs) {
                seatFreeNs += Timing.SECOND / seatsPerSecond;
                turns.onSeatTaken(nowNs);
            } else {
                long waitNs = turns.next(nowNs);
                longestNs = Math.max(longestNs, waitNs);
                arrivals.add(nowNs + waitNs);
            }
        }
        return longestNs;
    }
}
