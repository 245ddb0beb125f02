package com.stagecast.relay.raft.gate;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.raft.net.Member;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a member says of itself to a peer that has just started, or to an operator.
 *
 * @param last the last entry of its log, synced or not
 * @param led whether it has caught up and is in touch with a leader, or as the leader with a majority
 * @param members the group as its log has it; during a change, the old members and the new
 * @param news for an operator: what it waits for, or what became of an order. It may be empty
 * @param trouble why it cannot serve although it may be led, to follow its name in a sentence. As a rule it is empty
 */
public record Standing(
        String name,
        long term,
        TermIndex last,
        Disk disk,
        boolean caughtUp,
        boolean led,
        boolean leads,
        List<Member> members,
        History history,
        String news,
        String trouble) {
    /** The last entry of an empty log. */
    public static final TermIndex NOTHING = TermIndex.valueOf(0, -1);

    /** What can be told from the disk alone. A rolled-back disk looks like any other. */
    public enum Disk implements Tagged {
        EMPTY(0),
        /** Part of it was unreadable, and the member has not caught up since. */
        DAMAGED(1),
        /** It is new or restored, and its group has taken no command since. */
        UNUSED(2),
        USED(3),
        /** It was empty when the member started, which has not caught up since. */
        REFILLING(4),
        /** A majority has been seen to have another state after the same entries. */
        DIFFERENT(5);

        private final int tag;

        Disk(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    /** Whether the other's records are of a history that this member's has replaced, or is about to. */
    public boolean replaces(Standing other) {
        History.Pending pending = history.pending();
        boolean stands = pending == null || !pending.drafted() || !pending.isOvertakenBy(other);
        return stands && other.disk != Disk.EMPTY && history.start() > Math.max(0, other.last.getIndex());
    }

    public boolean lists(String member) {
        return members.stream().map(Member::name).anyMatch(member::equals);
    }

    public byte[] toBytes() {
        Writer out = new Writer().text(name).u64(term).u64(last.getTerm()).u64(last.getIndex());
        out.choice(disk).bool(caughtUp).bool(led).bool(leads).list(members, (to, member) -> member.write(to));
        history.write(out);
        return out.text(news).text(trouble).toBytes();
    }

    public static Standing read(byte[] bytes) {
        Reader in = new Reader(bytes);
        return new Standing(
                in.text(),
                in.u64(),
                TermIndex.valueOf(in.u64(), in.u64()),
                in.choice(Disk.values()),
                in.bool(),
                in.bool(),
                in.bool(),
                in.list(Member::read),
                History.read(in),
                in.text(),
                in.text());
    }
}
