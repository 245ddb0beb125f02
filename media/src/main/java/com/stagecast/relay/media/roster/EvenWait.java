package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.admit.AdmissionQueue;
import com.stagecast.relay.core.admit.QueueState;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Works out how long joins would wait if a cell's servers shared them by their rates. A server that sends on only what it has beyond
 * that cannot swamp the others, whereas all would swamp one idle server if they went by the shortest queue.
 */
final class EvenWait {
    /** About what a client loses by starting again at another server. */
    private static final long DETOUR_NS = 100 * Timing.MS;

    /** A server with less work than this would be idle before a listener who is sent on by the next report could get there. */
    private static final long NEARLY_DRY_NS = 300 * Timing.MS;

    private final QueueState own;
    private long seatsElsewhere;
    private long waiting;
    private long perSecond;
    private int measured;
    private int servers;
    private int nearlyDry;

    EvenWait(QueueState own) {
        this.own = own;
        add(own, 0, 0);
    }

    /** Takes another server's report, which is this old. */
    void add(QueueState queue, long ageNs, int freeSeats) {
        seatsElsewhere += Math.max(0, freeSeats - queue.waiting());
        waiting += Math.max(0, queue.waiting() - queue.perSecond() * ageNs / Timing.SECOND);
        perSecond += queue.perSecond();
        measured += queue.perSecond() > 0 ? 1 : 0;
        nearlyDry += queue.waiting() <= queue.perSecond() * (ageNs + NEARLY_DRY_NS) / Timing.SECOND ? 1 : 0;
        servers++;
    }

    /**
     * The wait beyond which a join is to be sent on. Rates swing from one moment to the next, and following each swing would only
     * shuffle the crowd. So until a quarter of the servers are about to run dry, only a queue that is overfull, and twice as long as the even wait, sends anybody on.
     */
    long handOverNs() {
        if (isKnown() && 4 * nearlyDry >= servers) {
            return waitNs() * 5 / 4 + DETOUR_NS;
        }
        return waitNs() < AdmissionQueue.LONGEST_WAIT_NS
                ? Math.max(AdmissionQueue.LONGEST_WAIT_NS, 2 * waitNs())
                : Long.MAX_VALUE;
    }

    private boolean isKnown() {
        return measured > 0 && 2 * seatsElsewhere > own.waiting();
    }

    /** A server with no known rate is taken to be as quick as the mean. */
    long waitNs() {
        return isKnown() ? waiting * Timing.SECOND * measured / (perSecond * servers) : AdmissionQueue.LONGEST_WAIT_NS;
    }
}
