package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import java.util.ArrayDeque;
import java.util.Deque;

/** One thread's waves that are due, of every room and transport. They go a slice at a time. Each is queued at most once, which bounds the queue. */
public final class WaveQueue {
    /** Late waves go ahead of requests, since each broken promise brings one more. A tenth of them take 10 ms or so. */
    private static final int LATE_SLICES = 10;

    /** Deliveries that the server had no time for. */
    final Counter skipped;

    /** Deliveries that the network had no room for. */
    final Counter thinned;

    /** The same of a standby's cover, which the listener's own server may have sent. */
    final Counter thinnedCover;

    final Pace pace;

    private final Env env;
    private final Deque<Wave> due = new ArrayDeque<>();

    WaveQueue(Env env, Pace pace) {
        this.env = env;
        this.pace = pace;
        skipped = env.counters().dropped("no_time_to_send");
        thinned = env.counters().dropped("network_full");
        thinnedCover = env.counters().dropped("cover_thinned");
    }

    void enqueue(Wave wave, long nowNs) {
        if (!wave.queued) {
            wave.queued = true;
            wave.queuedNs = nowNs;
            due.add(wave);
        }
    }

    /** For listeners who have waited already. The wave takes the age of those that it passes, so the first is the oldest. */
    void enqueueFirst(Wave wave, long nowNs) {
        if (!wave.queued) {
            wave.queued = true;
            wave.queuedNs = nowNs - longestWaitNs(nowNs);
            due.addFirst(wave);
        }
    }

    /** Sends about one full wave's worth, or several if they are late, and says whether more is waiting. */
    public boolean sendSlice(int listeners) {
        int slice = Math.max(Wave.CAPACITY, Pace.isLate(longestWaitNs(env.nowNs())) ? listeners / LATE_SLICES : 0);
        for (int sent = 0; sent < slice && !due.isEmpty(); ) {
            Wave wave = due.remove();
            wave.queued = false;
            long nowNs = env.nowNs();
            pace.onWait(nowNs - wave.queuedNs);
            wave.onTurn(nowNs);
            pace.onWaveSent(wave.size());
            sent += wave.size();
        }
        return !due.isEmpty();
    }

    public boolean isEmpty() {
        return due.isEmpty();
    }

    long longestWaitNs(long nowNs) {
        Wave oldest = due.peek();
        return oldest == null ? 0 : nowNs - oldest.queuedNs;
    }
}
