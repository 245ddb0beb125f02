package com.stagecast.relay.raft.store;

import com.stagecast.relay.raft.gate.Standing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Since when a member's log has listed it alone. Only the member itself can grow its group, and forgets this before it does.
 * So a log that goes further and lists it among others shows that its disk has been put back. Its own last entry would not do
 * for that, since it raises its term at every start. Any thread may call it.
 */
public final class Solitude {
    private static final int BYTES = 2 * Long.BYTES;

    private final String name;
    private final long historyStart;
    private final Path note;
    private final Path mark;
    private volatile @Nullable TermIndex since;

    /** Before the log is opened. */
    public Solitude(String name, DataDirectory directory, Repair.Contents disk) throws IOException {
        this.name = name;
        historyStart = disk.snapshot().origin().historyStart();
        note = directory.groupFolder().resolve("alone");
        mark = directory.groupFolder().resolve("outgrown");
        if (!disk.members().equals(List.of(name))) {
            end();
        } else if (Files.exists(note) && Files.size(note) == BYTES) {
            ByteBuffer noted = ByteBuffer.wrap(Files.readAllBytes(note));
            since = TermIndex.valueOf(noted.getLong(), noted.getLong());
        } else {
            TermIndex last = disk.last();
            Durable.write(
                    note,
                    ByteBuffer.allocate(BYTES)
                            .putLong(last.getTerm())
                            .putLong(last.getIndex())
                            .array());
            since = last;
        }
    }

    public boolean isAlone() {
        return since != null;
    }

    public void end() throws IOException {
        since = null;
        Durable.delete(note);
    }

    /** Takes an entry of a log that lists this member among others. */
    public boolean isOutgrownBy(TermIndex entry) {
        TermIndex own = since;
        return own != null && entry.compareTo(own) > 0;
    }

    /** A log of a later history is left to the change of histories. */
    public boolean isOutgrownBy(Standing other) {
        TermIndex own = since;
        return own != null
                && isOutgrownBy(other.last())
                && other.history().start() <= own.getIndex()
                && other.members().size() > 1
                && other.lists(name);
    }

    /** Whether the other is at work in a group without this member, and neither history replaces the other. */
    public boolean isRivalledBy(Standing other) {
        return other.led() && !other.lists(name) && other.history().start() == historyStart;
    }

    public synchronized void markOutgrown() throws IOException {
        Durable.write(mark, new byte[0]);
    }

    public boolean isMarkedOutgrown() {
        return Files.exists(mark);
    }
}
