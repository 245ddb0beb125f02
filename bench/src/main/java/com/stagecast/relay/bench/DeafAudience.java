package com.stagecast.relay.bench;

import com.stagecast.relay.protocol.wire.Timing;

/** Listeners who fill a trial's servers, and whose audio is dropped past the veth pair. */
interface DeafAudience extends AutoCloseable {
    /** For each of a server's cores. Joins are paced by the server, since a stampede is not what is being measured. */
    int MAX_JOINING = 100;

    long STALLED_AFTER_NS = 15 * Timing.SECOND;

    /** Adds listeners until every server has the trial's number, or no more are getting in. */
    void fill();

    @Override
    void close();
}
