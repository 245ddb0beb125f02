package com.stagecast.relay.cli.audio;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Seating;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Carries frames from a listener's thread, which a slow disk or pipe must not hold up, to the one that writes them. */
final class Inbox implements ListenerEvents {
    private static final int CAPACITY = 1024;

    record Status(ListenerState state, Cause cause) {}

    private final BlockingQueue<Frame> frames = new ArrayBlockingQueue<>(CAPACITY);
    private final AtomicLong overflowed = new AtomicLong();
    private final PrintWriter progress;
    private final String askedCell;
    private volatile Status status = new Status(ListenerState.JOINING, Cause.NONE);

    Inbox(PrintWriter progress, String askedCell) {
        this.progress = progress;
        this.askedCell = askedCell;
    }

    @Override
    public void onFrame(Frame frame) {
        if (!frames.offer(frame)) {
            overflowed.incrementAndGet();
        }
    }

    @Override
    public void onState(ListenerState state, Cause cause) {
        status = new Status(state, cause);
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
    Frame poll(Duration limit) throws InterruptedException {
        return frames.poll(limit.toNanos(), TimeUnit.NANOSECONDS);
    }

    Status status() {
        return status;
    }

    long overflowed() {
        return overflowed.get();
    }
}
