package com.stagecast.relay.core.admit;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * What the doors need to know of a server's admission queues.
 *
 * @param waiting how many joins are in them
 * @param waitNs how long it will take to reach them all
 * @param fairWaitNs how long a newcomer would wait, if nobody else from its host does
 * @param retryNs how long one who is turned away should stay away, at most
 */
public record QueueState(int waiting, long waitNs, long fairWaitNs, long retryNs) {
    public static final QueueState EMPTY = new QueueState(0, 0, 0, AdmissionQueue.LONGEST_WAIT_NS);

    /** The state of two queues, of which a client cannot choose. */
    public QueueState plus(QueueState other) {
        return new QueueState(
                waiting + other.waiting,
                Math.max(waitNs, other.waitNs),
                Math.max(fairWaitNs, other.fairWaitNs),
                Math.max(retryNs, other.retryNs));
    }

    /** How much of the longest wait is not taken, from 0 to 1. */
    public double room() {
        return 1 - (double) waitNs / AdmissionQueue.LONGEST_WAIT_NS;
    }

    /** The share of newcomers that a door should send on. It is all of them until a fair turn is 400 ms away. */
    public double welcome() {
        // Reports are late. A share that falls by a like factor for each step corrects as gently in a great flood as in
        // a small one.
        return Math.min(1, Math.exp(2 - 5.0 * fairWaitNs / AdmissionQueue.LONGEST_WAIT_NS));
    }

    /** Takes a lot from 0 to 1. Those who come together return apart, and the first of them well before the queue has run dry. */
    public long retryNs(double lot) {
        return retryNs - (long) (lot * 0.75 * AdmissionQueue.LONGEST_WAIT_NS);
    }

    public Writer write(Writer out) {
        return out.varint(waiting).varint(waitNs).varint(fairWaitNs).varint(retryNs);
    }

    public static QueueState read(Reader in) {
        return new QueueState(in.count(), in.varint(), in.varint(), in.varint());
    }
}
