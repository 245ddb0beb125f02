package com.stagecast.relay.raft.store;

import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.raft.net.Group;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Starts a group's history afresh on one stopped member. The member gets a snapshot whose term and index are far beyond
 * any that the group has used, so that by Raft's own rules it wins the next election and overwrites the others. The
 * snapshot lists no members, so the cluster file decides who they are.
 */
public final class Reseed {
    // Terms and indexes are taken from the clock, which runs faster than a group can use them up.
    private static final long INDEXES_PER_MS = 1000;
    private static final long MIN_LEAP_MS = 1000;

    private Reseed() {}

    /** From a backup. Returns where the member's former data now is. */
    public static Path restore(Path path, Group group, Archive backup, long wallMs) throws IOException {
        if (!backup.group().equals(group.name())) {
            throw new UnusableDataException("the backup is of " + backup.group() + ", not " + group.name());
        }
        try (DataDirectory directory = DataDirectory.open(path, group)) {
            return reseed(directory, Repair.run(directory), backup, List.of(), wallMs);
        }
    }

    /** From all that the member has, whether or not it knew it to be committed. Returns where its former data now is. */
    public static Path recover(Path path, Group group, long wallMs) throws IOException {
        try (DataDirectory directory = DataDirectory.open(path, group)) {
            Repair.Contents contents = Repair.run(directory);
            if (contents.last().getIndex() < 0) {
                throw new UnusableDataException(path + " holds no records: use another member, or restore a backup");
            }
            return reseed(directory, contents, contents.snapshot(), contents.entries(), wallMs);
        }
    }

    private static Path reseed(
            DataDirectory directory, Repair.Contents former, Archive base, List<LogEntryProto> log, long wallMs)
            throws IOException {
        List<byte[]> entries = new ArrayList<>(base.entries());
        log.stream()
                .filter(LogEntryProto::hasStateMachineLogEntry)
                .forEach(entry ->
                        entries.add(entry.getStateMachineLogEntry().getLogData().toByteArray()));
        entries.add(Entry.RECOVERED.with(new Writer().u64(wallMs).toBytes()));
        long term = Math.max(wallMs, Math.max(former.term(), former.last().getIndex() / INDEXES_PER_MS) + MIN_LEAP_MS);

        // Built aside and then swapped in, so that a crash leaves the old data or none, and never a mixture.
        Path next = directory.resolve("reseed-" + term);
        new Snapshots(next.resolve("sm"))
                .write(
                        TermIndex.valueOf(term, term * INDEXES_PER_MS),
                        new Archive(base.group(), new byte[0], base.state(), entries));
        Path aside = directory.resolve("set-aside").resolve("before-" + term);
        Durable.createDirectories(directory.resolve("set-aside"));
        directory.markDamaged();
        Durable.move(directory.groupFolder(), aside);
        Durable.move(next, directory.groupFolder());
        directory.clearDamageMark();
        return aside;
    }
}
