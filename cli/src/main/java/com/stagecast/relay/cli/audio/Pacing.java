package com.stagecast.relay.cli.audio;

import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.ogg.OpusReader;
import com.stagecast.relay.sdk.live.LiveClock;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Says when each packet of the input counts as captured. Times are those of {@link System#nanoTime()}. */
interface Pacing {
    record Dated(OpusReader.Packet packet, long captureNs) {}

    /** Takes the input's next packet, waits until it is due, and returns those that are to be sent now. */
    List<Dated> await(OpusReader.Packet packet) throws InterruptedException;

    /** The speaker has had to wait for the floor. */
    void onResumed();

    /** See {@link LiveClock#isLate}. */
    default boolean isLate() {
        return false;
    }

    /** All of it, at its own pace. */
    final class Recorded implements Pacing {
        /** Input that is later than this has paused. Less is jitter, and is made up for. */
        private static final long MAX_LAG_NS = 100 * Timing.MS;

        private long originNs;
        private boolean flowing;

        @Override
        public List<Dated> await(OpusReader.Packet packet) throws InterruptedException {
            long startNs = packet.startUs() * 1000;
            if (flowing) {
                TimeUnit.NANOSECONDS.sleep(originNs + startNs - System.nanoTime());
            }
            if (!flowing || System.nanoTime() - (originNs + startNs) > MAX_LAG_NS) {
                originNs = System.nanoTime() - startNs;
                flowing = true;
            }
            return List.of(new Dated(packet, originNs + startNs));
        }

        @Override
        public void onResumed() {
            flowing = false;
        }
    }

    /** As it comes, without what is too old or was said before the floor was there. */
    final class Live implements Pacing {
        private final LiveClock<OpusReader.Packet> clock = new LiveClock<>();
        private final LongSupplier nanoTime;
        private long resumedNs;

        Live(LongSupplier nanoTime) {
            this.nanoTime = nanoTime;
            resumedNs = nanoTime.getAsLong();
        }

        @Override
        public List<Dated> await(OpusReader.Packet packet) {
            return clock
                    .onRead(packet, packet.startUs() * 1000, packet.durationUs() * 1000L, nanoTime.getAsLong(), true)
                    .stream()
                    .filter(each -> each.captureNs() - resumedNs >= 0)
                    .map(each -> new Dated(each.sound(), each.captureNs()))
                    .toList();
        }

        @Override
        public void onResumed() {
            resumedNs = nanoTime.getAsLong();
        }

        @Override
        public boolean isLate() {
            return clock.isLate();
        }
    }
}
