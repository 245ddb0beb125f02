package com.stagecast.relay.cli.audio;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Says when each packet of the input counts as captured. Times are those of {@link System#nanoTime()}. */
interface Pacing {
    /** Returns when the packet that starts here on the input's timeline is due, with its capture time, or none to skip it. */
    OptionalLong await(long startNs) throws InterruptedException;

    /** The speaker has had to wait for the floor. */
    void onResumed();

    /** All of it, at its own pace. */
    final class Recorded implements Pacing {
        /** Input that is later than this has paused. Less is jitter, and is made up for. */
        private static final long MAX_LAG_NS = 100 * Timing.MS;

        private long originNs;
        private boolean flowing;

        @Override
        public OptionalLong await(long startNs) throws InterruptedException {
            if (flowing) {
                TimeUnit.NANOSECONDS.sleep(originNs + startNs - System.nanoTime());
            }
            if (!flowing || System.nanoTime() - (originNs + startNs) > MAX_LAG_NS) {
                originNs = System.nanoTime() - startNs;
                flowing = true;
            }
            return OptionalLong.of(originNs + startNs);
        }

        @Override
        public void onResumed() {
            flowing = false;
        }
    }

    /** As it comes, without what is too old or was said before the floor was there. */
    final class Live implements Pacing {
        private final LiveClock clock = new LiveClock();
        private final LongSupplier nanoTime;
        private long resumedNs;

        Live(LongSupplier nanoTime) {
            this.nanoTime = nanoTime;
            resumedNs = nanoTime.getAsLong();
        }

        @Override
        public OptionalLong await(long startNs) {
            long nowNs = nanoTime.getAsLong();
            return clock.date(startNs, nowNs).stream()
                    .filter(captureNs -> captureNs - resumedNs >= 0 && nowNs - captureNs < Timing.MAX_AGE_NS)
                    .findAny();
        }

        @Override
        public void onResumed() {
            resumedNs = nanoTime.getAsLong();
        }
    }
}
