package com.stagecast.relay.cli.audio;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Carries frames from a listener's thread, which a slow disk or pipe must not hold up, to the one that writes them. */
final class Inbox implements ListenerEvents, SpeakerEvents {
    private static final int CAPACITY = 1024;

    record Status(ListenerState state, Cause cause) {}

    sealed interface Item {}

    record Heard(Frame frame) implements Item {}

    /** The whole process stood still, and so heard nothing. */
    record Stall(long sinceNs, long untilNs) implements Item {}

    private final BlockingQueue<Item> items = new ArrayBlockingQueue<>(CAPACITY);
    private final AtomicLong overflowed = new AtomicLong();
    private final PrintWriter progress;
    private final String askedCell;
    private final LongSupplier clock;
    private volatile Status status = new Status(ListenerState.JOINING, Cause.NONE);
    private volatile long closesNs = Long.MAX_VALUE;
    private long runningNs = Long.MAX_VALUE;

    Inbox(PrintWriter progress, String askedCell, LongSupplier clock) {
        this.clock = clock;
        this.progress = progress;
        this.askedCell = askedCell;
    }

    @Override
    public void onFrame(Frame frame) {
        noteRunning();
        if (!isClosed() && !items.offer(new Heard(frame))) {
            overflowed.incrementAndGet();
        }
    }

    /** For any thread, and for one that never waits for the output many times a second. A stall goes before what follows it. */
    synchronized void noteRunning() {
        long nowNs = clock.getAsLong();
        if (runningNs < nowNs - Timing.MAX_AGE_NS) {
            items.offer(new Stall(runningNs, nowNs));
        }
        runningNs = nowNs;
    }

    /** Takes no frame from then on, or from an earlier time that it was given. */
    synchronized void closeAfter(double seconds) {
        closesNs = Math.min(closesNs, (long) (clock.getAsLong() + seconds * Timing.SECOND));
    }

    boolean isClosed() {
        return clock.getAsLong() >= closesNs || status.state() == ListenerState.ENDED;
    }

    /** Up to when it has been listening. */
    long openUntilNs() {
        return Math.min(clock.getAsLong(), closesNs);
    }

    @Override
    public void onState(ListenerState state, Cause cause) {
        status = new Status(state, cause);
    }

    @Override
    public void onOtherVoices(Frame frame) {
        onFrame(frame);
    }

    @Override
    public void onLanes(int connected) {
        onState(connected > 0 ? ListenerState.LISTENING : ListenerState.RECONNECTING, Cause.NONE);
    }

    @Override
    public void onEnded(Reason reason) {
        onState(ListenerState.ENDED, Cause.of(reason));
    }

    @Override
    public void onSeated(Seating seating) {
        progress.println("Listening at " + seating.server() + " in cell " + seating.cell() + ".");
        if (!askedCell.isEmpty() && !askedCell.equals(seating.cell())) {
            progress.println("That is not " + askedCell
                    + ", which --cell asked for. 'stagecast cluster status' shows the cells.");
        }
    }

    @Nullable
    Item poll(Duration limit) throws InterruptedException {
        Item item = items.poll(limit.toNanos(), TimeUnit.NANOSECONDS);
        noteRunning();
        return item != null ? item : items.poll();
    }

    long framesWaiting() {
        return items.stream().filter(Heard.class::isInstance).count();
    }

    Status status() {
        return status;
    }

    long overflowed() {
        return overflowed.get();
    }
}
