package com.stagecast.relay.cli.audio;

import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.ogg.OpusReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Says when each packet of the input counts as captured. Times are those of {@link System#nanoTime()}. */
interface Pacing {
    record Dated(OpusReader.Packet packet, long captureNs) {}

    /** Takes the input's next packet, waits until it is due, and returns those that are to be sent now. */
    List<Dated> await(OpusReader.Packet packet) throws InterruptedException;

    /** The speaker has had to wait for the floor. */
    void onResumed();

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
        /** 400 ms of the shortest packets. */
        private static final int MOST_HELD = 160;

        private final Queue<Held> held = new ArrayDeque<>();
        private final LiveClock clock = new LiveClock();
        private final LongSupplier nanoTime;
        private long resumedNs;
        private int timeline;

        private record Held(OpusReader.Packet packet, long readNs) {}

        Live(LongSupplier nanoTime) {
            this.nanoTime = nanoTime;
            resumedNs = nanoTime.getAsLong();
        }

        @Override
        public List<Dated> await(OpusReader.Packet packet) {
            long nowNs = nanoTime.getAsLong();
            if (held.size() == MOST_HELD) {
                held.remove();
            }
            held.add(new Held(packet, nowNs));
            if (!clock.onRead(packet.startUs() * 1000, nowNs)) {
                return List.of();
            }
            // A backlog that ends in a new timeline may be from before the pause, and so of any age.
            boolean afterBacklog = timeline != clock.timeline() && behindNs(held.element()) > LiveClock.WINDOW_NS;
            timeline = clock.timeline();
            List<Dated> due = held.stream()
                    .dropWhile(each -> afterBacklog && behindNs(each) >= LiveClock.JITTER_NS)
                    .map(each -> new Dated(each.packet(), each.readNs() - behindNs(each)))
                    .filter(each -> each.captureNs() - resumedNs >= 0 && nowNs - each.captureNs() < Timing.MAX_AGE_NS)
                    .toList();
            held.clear();
            return due;
        }

        private long behindNs(Held each) {
            return each.readNs() - clock.captureNs(each.packet().startUs() * 1000);
        }

        @Override
        public void onResumed() {
            resumedNs = nanoTime.getAsLong();
        }
    }
}
