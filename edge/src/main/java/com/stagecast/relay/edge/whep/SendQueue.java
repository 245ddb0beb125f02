package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.session.Timers;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.env.Env;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The cohorts that have packets to send, each queued at most once. They go a slice at a time, so that the roll call and
 * checks are answered in between. How long they wait goes to the server's {@link Pace}, which sets the packing.
 */
final class SendQueue {
    private static final int PACKETS_PER_SLICE = 128;

    /** For cohorts that hold frames back. */
    final Timers timers;

    private final Env env;
    private final Pace pace;
    private final SequencedMap<Cohort, Long> queuedNs = new LinkedHashMap<>();

    SendQueue(Env env, Pace pace) {
        this.env = env;
        this.pace = pace;
        timers = new Timers(env);
    }

    int framesPerPacket() {
        return pace.framesPerDatagram();
    }

    void add(Cohort cohort) {
        queuedNs.putIfAbsent(cohort, env.nowNs());
    }

    /** Returns when to call again. */
    long sendSlice(long nowNs) {
        long dueNs = timers.onTick(nowNs);
        for (int sent = 0; sent < PACKETS_PER_SLICE && !queuedNs.isEmpty(); ) {
            Map.Entry<Cohort, Long> next = queuedNs.pollFirstEntry();
            pace.onWait(env.nowNs() - next.getValue());
            sent += next.getKey().sendWaiting(spare());
        }
        return queuedNs.isEmpty() ? dueNs : nowNs;
    }

    private Track.Spare spare() {
        return pace.isBusyForEdges() ? Track.Spare.NOTHING : pace.isTight() ? Track.Spare.BYTES : Track.Spare.DATAGRAMS;
    }
}
