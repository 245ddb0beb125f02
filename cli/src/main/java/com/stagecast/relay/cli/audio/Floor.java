package com.stagecast.relay.cli.audio;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Whether a speaker is being heard, told on the speaker's thread and waited for on another. */
final class Floor implements SpeakerEvents {
    private static final long TAKE_IN_EVERY_NS = 100_000_000;

    private boolean granted;
    private boolean connected;
    private @Nullable Reason ended;

    @Override
    public synchronized void onFloor(long grant) {
        granted = grant != 0;
        notifyAll();
    }

    @Override
    public synchronized void onLanes(int lanes) {
        connected = lanes > 0;
        notifyAll();
    }

    @Override
    public synchronized void onEnded(Reason reason) {
        ended = reason;
        notifyAll();
    }

    synchronized boolean isHeld() {
        return granted && connected && ended == null;
    }

    /** Takes in a live input meanwhile. */
    synchronized void await(Duration patience, PrintWriter progress, @Nullable ReadAhead live)
            throws InterruptedException, IOException {
        Duration quietly = Duration.ofSeconds(1);
        if (awaitFor(quietly, live)) {
            return;
        }
        progress.println(connected ? "Waiting to be granted the floor..." : "Connecting...");
        if (!awaitFor(patience.minus(quietly), live)) {
            throw new Failure(explainLack(connected));
        }
    }

    static String explainLack(boolean isConnected) {
        return isConnected
                ? "this speaker does not have the floor; 'stagecast floor grant' gives it"
                : "no broker answers; is the cluster up, does the room exist, and does UDP get through?";
    }

    private synchronized boolean awaitFor(Duration limit, @Nullable ReadAhead live)
            throws InterruptedException, IOException {
        long endNs = System.nanoTime() + limit.toNanos();
        while (!isHeld() && ended == null && endNs - System.nanoTime() > 0) {
            if (live != null) {
                live.takeIn();
            }
            TimeUnit.NANOSECONDS.timedWait(this, Math.min(TAKE_IN_EVERY_NS, endNs - System.nanoTime()));
        }
        if (ended != null) {
            throw new Failure(Causes.explain(ended));
        }
        return isHeld();
    }
}
