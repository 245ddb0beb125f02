package com.stagecast.relay.raft.gate;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * Which of its group's histories a member stands for. Each restore or recovery begins one, at an index beyond all that the
 * others have used. Members compare ages and not times, so their clocks need not agree.
 *
 * @param start the index at which the member's history began, or that of its draft; 0 for the group's first
 * @param idleMs how long ago it last wrote to its log
 * @param mayFound whether it may begin the group's first history, if no member has any
 * @param pending an operator's order that it has yet to carry out
 */
public record History(
        long start, long idleMs, boolean mayFound, @Nullable Pending pending) {
    /** That of a founder which has no order, and has not written for ages. */
    public static final History FIRST = new History(0, Long.MAX_VALUE, true, null);

    /** An order, whose time serves only to put the orders of two members in the same sequence for both. */
    public record Pending(long givenMs, long ageMs, boolean drafted) {
        /** Whether a member has gone on in the old history since the operator gave the order. */
        public boolean isOvertakenBy(Standing member) {
            return member.leads() || member.history().idleMs() < ageMs;
        }
    }

    void write(Writer out) {
        out.u64(start).u64(idleMs).bool(mayFound).bool(pending != null);
        if (pending != null) {
            out.u64(pending.givenMs).u64(pending.ageMs).bool(pending.drafted);
        }
    }

    static History read(Reader in) {
        return new History(
                in.u64(), in.u64(), in.bool(), in.bool() ? new Pending(in.u64(), in.u64(), in.bool()) : null);
    }
}
