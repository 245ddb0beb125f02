package com.stagecast.relay.core.admit;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * What the doors need to know of a server's admission queues.
 *
 * @param waiting how many joins are in them
 * @param perSecond how many they serve, or 0 if none has stood for long enough to tell
 * @param waitNs how long it will take to reach them all
 * @param fairWaitNs how long a newcomer would wait, if nobody else from its host does
 * @param retryNs how long one who is turned away should stay away, at most
 */
public record QueueState(int waiting, int perSecond, long waitNs, long fairWaitNs, long retryNs) {
    public static final QueueState EMPTY = new QueueState(0, 0, 0, 0, AdmissionQueue.RETRY_NS);

    /** The state of two queues, of which a client cannot choose. */
    public QueueState plus(QueueState other) {
        return new QueueState(
                waiting + other.waiting,
                perSecond + other.perSecond,
                Math.max(waitNs, other.waitNs),
                Math.max(fairWaitNs, other.fairWaitNs),
                Math.max(retryNs, other.retryNs));
    }

    /** What the server is worth to a door, from 0 to 1. The same lead over another counts alike, however long both queues are. */
    public double room() {
        return Math.exp(-2.0 * waitNs / AdmissionQueue.LONGEST_WAIT_NS);
    }

    /** The share of newcomers that a door should send on. It is all of them until a fair turn is further away than the rest that they would take. */
    public double welcome() {
        return welcomeAt(fairWaitNs);
    }

    /** The same for any wait. A client adds up to a quarter to the rest that a door asks of it. */
    public static double welcomeAt(long waitNs) {
        // Reports are late. A share that falls by a like factor for each step corrects as gently in a great flood as in
        // a small one.
        return Math.min(1, Math.exp(4 * (1.25 - (double) waitNs / AdmissionQueue.RETRY_NS)));
    }

    /** Takes a lot from 0 to 1. Those who come together return apart, and the first of them well before the queue has run dry. */
    public long retryNs(double lot) {
        return retryNs - (long) (lot * 0.75 * AdmissionQueue.RETRY_NS);
    }

    public Writer write(Writer out) {
        return out.varint(waiting)
                .varint(perSecond)
                .varint(waitNs)
                .varint(fairWaitNs)
                .varint(retryNs);
    }

    public static QueueState read(Reader in) {
        return new QueueState(in.count(), in.count(), in.varint(), in.varint(), in.varint());
    }
}
