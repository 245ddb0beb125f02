package com.stagecast.relay.raft.gate;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.raft.net.Member;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a member says of itself to a peer that has just started, or to an operator.
 *
 * @param last the last entry of its log, synced or not
 * @param members the group as its log has it; during a change, the old members and the new
 */
public record Standing(
        String name, long term, TermIndex last, Disk disk, boolean caughtUp, boolean leads, List<Member> members) {
    /** The last entry of an empty log. */
    public static final TermIndex NOTHING = TermIndex.valueOf(0, -1);

    /** What can be told from the disk alone. A rolled-back disk looks like any other. */
    public enum Disk {
        EMPTY,
        /** Part of it was unreadable, and the member has not caught up since. */
        DAMAGED,
        /** It is new or restored, and its group has taken no command since. */
        UNUSED,
        USED
    }

    public byte[] toBytes() {
        Writer out = new Writer().text(name).u64(term).u64(last.getTerm()).u64(last.getIndex());
        out.choice(disk).bool(caughtUp).bool(leads).list(members, (to, member) -> member.write(to));
        return out.toBytes();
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
                in.list(Member::read));
    }
}
