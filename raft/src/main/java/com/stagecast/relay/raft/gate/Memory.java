package com.stagecast.relay.raft.gate;

import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a member knows of its own promises when it closes its log but its process stays up. It then need not wait for the
 * others, one of whom may just have been revoked, provided that its disk still holds all that it acknowledged.
 *
 * @param whole whether it had caught up, and so knew all that it had ever promised
 */
public record Memory(boolean whole, long term, TermIndex synced) {
    /** That of a process which has just started. */
    public static final Memory NONE = new Memory(false, 0, Standing.NOTHING);

    public Gate gateFor(TermIndex lastOnDisk, Supplier<Gate> closed) {
        return whole && lastOnDisk.compareTo(synced) >= 0 ? Gate.openAfter(term) : closed.get();
    }
}
