package com.stagecast.relay.control.registry.load;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The work that has begun, and whether there is room for more. As in TCP, the window is what has lately been finished in
 * about twice the time that the work takes when it meets no queue. So it needs to know neither the distances nor what is slowest.
 */
public final class InFlight {
    /** Overload slows work down, and only a fault stops it. Calls then go ahead, and are told of the fault. */
    private static final long STOPPED_AFTER_NS = 600 * Timing.MS;

    /** A long way holds more without any queue, so the least window is for each stretch of this length. */
    private static final long STRETCH_NS = 15 * Timing.MS;

    /** A full window hides a way that has grown longer, so it is emptied now and then. That wastes about one trip in these many. */
    private static final int TRIPS_PER_MEASURE = 30;

    private static final long LEAST_NS_PER_MEASURE = Timing.SECOND;

    /** No caller waits for longer. */
    private static final long LOST_AFTER_NS = 5 * Timing.SECOND;

    /** Until the next word from an end that is still behind. */
    private static final long REST_NS = 100 * Timing.MS;

    private final Env env;
    private final int leastWindow;
    private final long slackNs;
    private final SequencedMap<Long, Begun> open = new LinkedHashMap<>();
    private final LongArrayFIFOQueue finishedNs = new LongArrayFIFOQueue();

    /** How long work takes when it is alone, and when no more than the least window is ahead of it. */
    private long aloneNs;

    private long unloadedNs;
    private long measureAtNs;
    private long movedNs;
    private long restsUntilNs;
    private boolean isEmptying;

    private record Begun(long atNs, boolean isAlone, boolean measures) {}

    /** The slack is the queue that is allowed for, which must cover any batching on the way */
    public InFlight(Env env, int leastWindow, long slackNs) {
        this.env = env;
        this.leastWindow = leastWindow;
        this.slackNs = slackNs;
    }

    /** The other end says that work waits for it. So it has not stopped, and what looked like distance was a queue. */
    public void onBehind() {
        movedNs = env.nowNs();
        restsUntilNs = movedNs + REST_NS;
        aloneNs = 0;
        unloadedNs = 0;
    }

    public boolean hasRoom() {
        long nowNs = env.nowNs();
        if (nowNs < restsUntilNs) {
            return false;
        }
        forget(nowNs);
        boolean isFull = open.size() >= Math.max(least(), isEmptying ? 0 : finishedNs.size());
        isEmptying = isFull && nowNs >= measureAtNs;
        return !isFull || nowNs - movedNs > STOPPED_AFTER_NS + aloneNs;
    }

    public int size() {
        return open.size();
    }

    public boolean has(long nonce) {
        return open.containsKey(nonce);
    }

    public void onBegun(long nonce) {
        long nowNs = env.nowNs();
        if (open.isEmpty()) {
            movedNs = nowNs;
        }
        boolean measures = open.size() < least();
        if (measures) {
            measureAtNs = nowNs + Math.max(LEAST_NS_PER_MEASURE, TRIPS_PER_MEASURE * unloadedNs);
        }
        open.putIfAbsent(nonce, new Begun(nowNs, open.isEmpty(), measures));
    }

    /** Work is done in order. So whatever this has overtaken was lost on the way, waits in no queue, and counts as finished too. */
    public void onFinished(long nonce) {
        movedNs = env.nowNs();
        while (has(nonce) && open.firstEntry().getKey() != nonce) {
            open.pollFirstEntry();
            finishedNs.enqueue(movedNs);
        }
        Begun begun = open.remove(nonce);
        if (begun != null) {
            long tookNs = movedNs - begun.atNs();
            aloneNs = begun.isAlone() ? tookNs : Math.min(aloneNs, tookNs);
            if (begun.measures()) {
                // A mean, since the quickest trip says little of a way with a busy disk or shared cores.
                unloadedNs += Math.min(tookNs - unloadedNs, STOPPED_AFTER_NS) / 4;
            }
            finishedNs.enqueue(movedNs);
            forget(movedNs);
        }
    }

    /** It has ended without going the whole way, so its time says nothing. */
    public void onCutShort(long nonce) {
        open.remove(nonce);
    }

    private long least() {
        return leastWindow + leastWindow * aloneNs / STRETCH_NS;
    }

    private void forget(long nowNs) {
        while (!open.isEmpty() && nowNs - open.firstEntry().getValue().atNs() > LOST_AFTER_NS) {
            open.pollFirstEntry();
        }
        while (!finishedNs.isEmpty() && nowNs - finishedNs.firstLong() > 2 * unloadedNs + slackNs) {
            finishedNs.dequeueLong();
        }
    }
}
