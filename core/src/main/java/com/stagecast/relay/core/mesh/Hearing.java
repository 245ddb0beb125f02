package com.stagecast.relay.core.mesh;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Whether a role is listening: it runs, it reads datagrams soon after they come, and its socket drops none. Otherwise a peer's
 * silence says nothing about that peer. So silence is measured by {@link #listenedNs}, a clock that runs only while this holds.
 */
public final class Hearing {
    /** A sixth of the shortest silence that counts against anybody. */
    public static final long LONGEST_WAIT_NS = 100 * Timing.MS;

    /** The mesh has a tick for each ping, so a longer gap was a pause. */
    private static final long LONGEST_GAP_NS = Link.PING_INTERVAL_NS + LONGEST_WAIT_NS;

    /** A host counts its socket's drops only a few times a second. */
    private static final long DEAF_FOR_NS = 250 * Timing.MS;

    private final Env env;
    private final Counter drops;
    private final Counter deafMs;
    private final long startedNs;
    private long dropsSeen;
    private long tickedNs;
    private long deafUntilNs;
    private long listenedNs;
    private long waitedNs;
    private long lagNs;

    Hearing(Env env) {
        this.env = env;
        drops = env.counters().dropped("kernel_receive_buffer");
        deafMs = env.counters().get("not_listening_ms_total");
        dropsSeen = drops.value();
        startedNs = env.nowNs();
        tickedNs = startedNs;
    }

    /** For how long this role has listened in all. */
    public long listenedNs() {
        return listenedNs + (isListening() ? env.nowNs() - Math.max(tickedNs, deafUntilNs) : 0);
    }

    public boolean isListening() {
        return hasListenedFor(0);
    }

    /** Whether it has had no break in this long. */
    public boolean hasListenedFor(long forNs) {
        long nowNs = env.nowNs();
        return nowNs - forNs >= deafUntilNs && nowNs - tickedNs <= LONGEST_GAP_NS;
    }

    /** How long the last datagram of the last turn had waited in the socket, or 0 if none came. */
    public long lagNs() {
        return lagNs;
    }

    void onDatagram() {
        waitedNs = env.waitedNs();
    }

    void onTick(long nowNs) {
        lagNs = waitedNs;
        waitedNs = 0;
        if (drops.value() != dropsSeen) {
            dropsSeen = drops.value();
            deafUntilNs = nowNs + DEAF_FOR_NS;
        } else if (lagNs > LONGEST_WAIT_NS || nowNs - tickedNs > LONGEST_GAP_NS) {
            deafUntilNs = Math.max(deafUntilNs, nowNs + LONGEST_WAIT_NS);
        }
        listenedNs += Math.max(0, nowNs - Math.max(tickedNs, deafUntilNs));
        tickedNs = nowNs;
        deafMs.set((nowNs - startedNs - listenedNs) / Timing.MS);
    }
}
