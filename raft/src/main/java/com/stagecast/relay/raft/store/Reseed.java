package com.stagecast.relay.raft.store;

import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.raft.net.Group;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * The files by which one member starts its group's history afresh. An operator's command only leaves an order, and replaces
 * nothing. The member later makes a draft of the new history from it, and later still adopts the draft. Each of those steps
 * is one rename, so a crash leaves it taken or not.
 */
public final class Reseed {
    private final DataDirectory directory;
    private final Path order;
    private final Path draft;

    /**
     * A restore or a recovery.
     *
     * @param fenced the nodes that the operator has declared stopped for good
     */
    public record Order(long givenMs, boolean restores, List<String> fenced) {}

    /** An order as its file has it. A recovery's backup is empty. */
    private record Stored(long givenMs, ByteString backup, List<String> fenced) {
        ByteString encode() {
            return Slices.of(new Writer().u64(givenMs))
                    .concat(Slices.counted(backup))
                    .concat(Slices.of(new Writer().list(fenced, Writer::text)));
        }

        static Stored read(Path file, Arena arena) throws IOException {
            try {
                Slices in = new Slices(Slices.load(file, arena));
                long givenMs = in.number(Reader::u64);
                ByteString backup = in.bytes();
                List<ByteString> fenced = in.remaining() > 0 ? in.list() : List.of();
                return new Stored(
                        givenMs,
                        backup,
                        fenced.stream().map(ByteString::toStringUtf8).toList());
            } catch (MalformedException e) {
                throw new IOException("it is cut short", e);
            }
        }
    }

    /** A new history, whose snapshot has the index {@code start}. */
    public record Draft(long givenMs, long start) {}

    public Reseed(DataDirectory directory) {
        this.directory = directory;
        order = directory.resolve("order");
        draft = directory.resolve("draft");
    }

    /** Orders a stopped member to put its group back to a backup. */
    public static void restore(Path path, Group group, Archive backup, String... fenced) throws IOException {
        if (!backup.group().equals(group.name())) {
            throw new UnusableDataException("the backup is of " + backup.group() + ", not " + group.name());
        }
        requireOwnLevel("the backup", backup.level(), "Restore it with a newer build");
        try (DataDirectory directory = DataDirectory.open(path, group)) {
            requireOwnLevel(
                    path.toString(),
                    directory.level(),
                    "To go back to the backup, move that folder away on every member");
            new Reseed(directory).give(backup, fenced);
        }
    }

    /** Orders a stopped survivor to have its group go on from the longest log that is left. */
    public static void recover(Path path, Group group, boolean acceptLoss, String... fenced) throws IOException {
        try (DataDirectory directory = DataDirectory.open(path, group)) {
            requireOwnLevel(path.toString(), directory.level(), "Recover it with a newer build");
            Reseed reseed = new Reseed(directory);
            TermIndex last = Repair.run(directory).last();
            if (last.getIndex() < 0 && !Files.exists(reseed.draft)) {
                throw new UnusableDataException(path + " holds no records"
                        + (directory.hasSetAnythingAside() ? " but those in its set-aside" : "")
                        + ": use another member, or restore a backup");
            }
            if (!acceptLoss && (directory.isDamaged() || directory.isRefilling())) {
                throw new UnusableDataException(path + " lacks whatever came after entry " + last.getTerm() + ":"
                        + last.getIndex() + ", because it "
                        + (directory.isDamaged() ? "is damaged (see its set-aside)" : "was still being filled")
                        + ". Use another survivor, restore a backup, or add --accept-loss to go on with what is left");
            }
            if (!acceptLoss && directory.agreement() == Agreement.OUTVOTED) {
                throw new UnusableDataException(
                        path
                                + " differs from the majority's records. Use another member, or add --accept-loss to give up theirs and go on from these");
            }
            reseed.give(null, fenced);
        }
    }

    private static void requireOwnLevel(String what, int level, String advice) throws UnusableDataException {
        if (level > Levels.OWN.highest()) {
            throw new UnusableDataException(
                    "%s is at level %d, and this build has %s. %s".formatted(what, level, Levels.OWN, advice));
        }
    }

    private void give(@Nullable Archive backup, String... fenced) throws IOException {
        ByteString bytes = backup == null ? ByteString.EMPTY : backup.encode();
        Durable.write(order, new Stored(System.currentTimeMillis(), bytes, List.of(fenced)).encode());
    }

    public boolean isPending() {
        return Files.exists(order) || Files.exists(draft);
    }

    public Optional<Order> order() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            if (!Files.exists(order)) {
                return Optional.empty();
            }
            Stored stored = Stored.read(order, arena);
            boolean restores = !stored.backup().isEmpty();
            if (restores) {
                var _ = Archive.read(stored.backup());
            }
            return Optional.of(new Order(stored.givenMs(), restores, stored.fenced()));
        } catch (IOException e) {
            throw new UnusableDataException(
                    "cannot read " + order + " (" + e.getMessage() + "): give the restore or the recovery again");
        }
    }

    /** That of an order which restores. It lasts as long as the arena. */
    public Archive backup(Arena arena) throws IOException {
        return Archive.read(Stored.read(order, arena).backup());
    }

    public Optional<Draft> draft() throws IOException {
        if (!Files.exists(draft)) {
            return Optional.empty();
        }
        long start = snapshotsIn(draft).newestFirst().getFirst().getIndex();
        try (Arena arena = Arena.ofConfined()) {
            return Optional.of(
                    new Draft(Stored.read(draft.resolve("order"), arena).givenMs(), start));
        }
    }

    /** Turns the order into a draft. */
    public Draft makeDraft(long givenMs, TermIndex start, Archive records) throws IOException {
        Path partial = directory.resolve("draft.partial");
        FileUtils.deleteFully(partial);
        snapshotsIn(partial).write(start, records);
        Durable.write(partial.resolve("order"), new Stored(givenMs, ByteString.EMPTY, List.of()).encode());
        Durable.move(partial, draft);
        Durable.delete(order);
        return new Draft(givenMs, start.getIndex());
    }

    /** Gives up the draft, or else the order. Returns where it now is. */
    public Path withdraw() throws IOException {
        Path withdrawn = Files.exists(draft) ? draft : order;
        return directory.setAside(withdrawn, "withdrawn-" + withdrawn.getFileName());
    }

    /** Empties the member, whose log must be closed. Returns where its records now are. */
    public Path setRecordsAside(long newStart) throws IOException {
        Path aside = directory.setAside(directory.groupFolder(), "before-" + newStart);
        directory.clearMarks();
        return aside;
    }

    /** Puts the draft in place of the records that were set aside. */
    public void adoptDraft() throws IOException {
        Durable.move(draft, directory.groupFolder());
    }

    private static Snapshots snapshotsIn(Path folder) {
        return new Snapshots(folder.resolve("sm"));
    }
}
