package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.admit.AdmissionQueue;
import com.stagecast.relay.core.admit.QueueState;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Works out how long joins would wait if a cell's servers shared them by their rates. A server that sends on only what it has beyond
 * that cannot swamp the others, whereas all would swamp one idle server if they went by the shortest queue.
 */
final class EvenWait {
    private final QueueState own;
    private long seatsElsewhere;
    private long waiting;
    private long perSecond;
    private int measured;
    private int servers;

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
        servers++;
    }

    /** A server with no known rate is taken to be as quick as the mean. */
    long waitNs() {
        return measured > 0 && 2 * seatsElsewhere > own.waiting()
                ? waiting * Timing.SECOND * measured / (perSecond * servers)
                : AdmissionQueue.LONGEST_WAIT_NS;
    }
}
