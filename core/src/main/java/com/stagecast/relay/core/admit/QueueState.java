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

    /** The share of newcomers that a door should send on. It is all of them until the queue is half full, and none once it is full. */
    public double welcome() {
        // It falls ever more gently, since reports are late, and in a flood a small share is much work.
        return Math.pow(Math.min(1, 2 - 2.0 * fairWaitNs / AdmissionQueue.LONGEST_WAIT_NS), 2);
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
