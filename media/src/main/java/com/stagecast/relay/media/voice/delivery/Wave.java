package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.media.voice.load.Tempo;
import com.stagecast.relay.protocol.wire.FrameHead;

/**
 * Listeners of one room who are sent the same frames, one after another. A wave is the unit of bundling, of staggering and
 * of failover. Its {@link Schedule} decides what it is sent and when, and each transport has a subclass that does the sending.
 */
public abstract class Wave {
    /** Under a millisecond of sending, which is what a server that is on time does between two looks at its socket. */
    public static final int CAPACITY = 128;

    final Conductor conductor;

    /** The server whose absence makes it play. Empty if there is none. */
    final String behind;

    /** Whether it gets every frame, and beacons between. */
    boolean plays;

    /** The index in the backlog of the first frame that it has not been sent. */
    long next;

    /** While frames are shed: how many it has been sent since the last were left out. */
    int run;

    /** Whether frames were left out just before {@link #next}, which may then lie ahead of the backlog. */
    boolean skips;

    /** Since it last began to play for an absent server: when that was, and how many of its listeners have asked for cover all the same. */
    long startedNs;

    int askedInVain;

    /** When it must be sent something, as its listeners were promised. */
    long dueNs;

    /** Whether it waits for this thread, or for another that it has been handed to. */
    boolean queued;

    long queuedNs;

    /** Decides what a wave is sent, and when. */
    public interface Conductor {
        /** Has a wave play, from the frames that came at the given time. It goes first, since its listeners may have waited. */
        void start(Wave wave, long sinceNs, long nowNs);

        void stop(Wave wave);

        /** Sends a wave whose turn has come its frames, or a beacon. */
        void send(Wave wave, long nowNs);

        /** Sees to the frames that a wave is still owed after a send. What has expired is not owed. */
        void review(Wave wave, long nowNs);
    }

    protected Wave(Conductor conductor, String behind) {
        this.conductor = conductor;
        this.behind = behind;
    }

    /** How many listeners it has. */
    protected abstract int size();

    protected abstract Tempo tempo();

    /**
     * Sends the backlog's frames from {@code from} up to {@code to}, or a beacon if there are none.
     *
     * @param chained whether they follow the last that it was sent
     * @param promiseNs within how long it will be sent to again
     * @return the index of the first frame that did not fit
     */
    protected abstract long send(long from, long to, boolean chained, long promiseNs, long nowNs);

    /** How long its listeners may go without a beacon, however soon the next frame is due. */
    protected long patienceNs() {
        return 0;
    }

    /** Whether its bundles end where {@link #endsBundle} says, and not after a count. */
    protected boolean hasFixedCuts() {
        return false;
    }

    /** Whether it may be sent before its bundle is full, to spread the room's waves. */
    boolean isStaggered() {
        return !hasFixedCuts();
    }

    protected boolean endsBundle(FrameHead frame, int bundle, long nowNs) {
        return false;
    }

    /** It has been handed to another thread, and its frames pile up until {@link #onBack}. That bounds the thread's queue. */
    protected final void setAway() {
        queued = true;
    }

    protected final void onBack(long nowNs) {
        queued = false;
        conductor.review(this, nowNs);
    }

    /** Its turn in the queue has come. */
    void onTurn(long nowNs) {
        conductor.send(this, nowNs);
    }

    /** The server that it played for is back, and may have forgotten its listeners. */
    void onServerBack(boolean forgotten, long nowNs) {}

    final boolean standsBy() {
        return !behind.isEmpty();
    }
}
