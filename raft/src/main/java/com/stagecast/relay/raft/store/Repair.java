package com.stagecast.relay.raft.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.stagecast.relay.raft.store.Segment.Ending;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.FileUtils;

/**
 * Checks every file before Ratis opens it, and cuts a damaged directory back to its longest sound history. That turns
 * damage into a rollback, which the gate makes safe. What is cut off is kept under {@code set-aside}.
 */
public final class Repair {
    private static final Pattern TERM = Pattern.compile("(?m)^term=(\\d{1,18})$");
    private static final Pattern VOTE = Pattern.compile("(?m)^votedFor=[\\w.-]*$");

    /**
     * What is sound.
     *
     * @param configuration the snapshot's
     * @param entries those after the snapshot
     * @param findings what was wrong, a sentence for each file
     */
    public record Contents(
            long term, TermIndex last, byte[] configuration, List<LogEntryProto> entries, List<String> findings) {
        /** The names in the last list of members, the old and the new during a change. Empty if it has no such list. */
        public List<String> members() throws IOException {
            RaftConfigurationProto newest = entries.reversed().stream()
                    .filter(LogEntryProto::hasConfigurationEntry)
                    .findFirst()
                    .orElse(LogEntryProto.parseFrom(configuration))
                    .getConfigurationEntry();
            return Stream.concat(newest.getPeersList().stream(), newest.getOldPeersList().stream())
                    .map(peer -> peer.getId().toStringUtf8())
                    .distinct()
                    .toList();
        }
    }

    private final DataDirectory directory;
    private final List<String> findings = new ArrayList<>();
    private TermIndex snapshotEnd = TermIndex.valueOf(0, -1);
    private byte[] configuration = new byte[0];

    private Repair(DataDirectory directory) {
        this.directory = directory;
    }

    public static Contents run(DataDirectory directory) throws IOException {
        Repair repair = new Repair(directory);
        FileUtils.deleteFully(directory.groupFolder().resolve("tmp"));
        repair.checkSnapshots();
        List<LogEntryProto> entries = repair.checkLog();
        TermIndex last = entries.isEmpty() ? repair.snapshotEnd : TermIndex.valueOf(entries.getLast());
        repair.checkEnd(last.getIndex());
        long term = repair.checkTerm(last.getTerm());
        repair.resetConfiguration();
        directory.syncNote().onRepaired(last.getIndex());
        return new Contents(term, last, repair.configuration, entries, repair.findings);
    }

    /** Finds the newest sound snapshot. */
    private void checkSnapshots() throws IOException {
        List<SingleFileSnapshotInfo> all = directory.snapshots().newestFirst();
        for (SingleFileSnapshotInfo candidate : all) {
            Path file = candidate.getFile().getPath();
            try (Arena arena = Arena.ofConfined()) {
                ByteString bytes = Slices.load(file, arena);
                try {
                    configuration = Archive.read(bytes).configuration();
                    snapshotEnd = candidate.getTermIndex();
                    break;
                } catch (UnusableDataException e) {
                    throw e;
                } catch (IOException e) {
                    setAside(file, String.valueOf(e.getMessage()));
                }
            }
        }
    }

    private List<LogEntryProto> checkLog() throws IOException {
        List<Segment> kept = new ArrayList<>();
        long next = snapshotEnd.getIndex() + 1;
        boolean ended = false;
        for (Segment segment : readSegments()) {
            if (segment.entries().isEmpty() && !isDamaged(segment)) {
                Files.delete(segment.file());
            } else if (kept.isEmpty() && isSuperseded(segment)) {
                Files.delete(segment.file());
            } else if (ended || (kept.isEmpty() ? segment.first() > next : segment.first() != next)) {
                setAside(segment.file(), "the entries before it are missing");
                ended = true;
            } else {
                kept.add(segment);
                next = Math.max(next, segment.next());
                ended = segment.ending() != Ending.CLEAN;
                keepSoundPart(segment, segment.next() > snapshotEnd.getIndex());
            }
        }
        Durable.sync(directory.log());
        return kept.stream()
                .flatMap(segment -> segment.entries().stream())
                .filter(entry -> entry.getIndex() > snapshotEnd.getIndex())
                .toList();
    }

    /** What looks like a write that did not finish is none if it had been synced. */
    private boolean isDamaged(Segment segment) {
        return segment.ending() == Ending.DAMAGED
                || (segment.ending() == Ending.TORN
                        && segment.isOpen()
                        && directory.syncNote().isPast(segment.last()));
    }

    /** Whether it ends before the snapshot, or belongs to a history that the snapshot has replaced. */
    private boolean isSuperseded(Segment segment) {
        long at = snapshotEnd.getIndex() - segment.first();
        if (at >= segment.entries().size()) {
            // Nobody knows where a damaged open file ended.
            boolean endIsKnown = segment.ending() != Ending.DAMAGED || segment.last() >= segment.next();
            return endIsKnown && segment.last() <= snapshotEnd.getIndex();
        }
        return at >= 0 && segment.entries().get((int) at).getTerm() != snapshotEnd.getTerm();
    }

    private void keepSoundPart(Segment segment, boolean reachesSnapshot) throws IOException {
        if (segment.ending() == Ending.CLEAN) {
            // After a crash it may be only in the page cache, yet from now on it counts as synced.
            Durable.sync(segment.file());
            return;
        }
        byte[] sound = Arrays.copyOf(Files.readAllBytes(segment.file()), segment.soundBytes());
        if (isDamaged(segment)) {
            setAside(segment.file(), "entry " + segment.next() + " is unreadable");
        }
        if (reachesSnapshot && !segment.entries().isEmpty()) {
            Path open = directory.log().resolve("log_inprogress_" + segment.first());
            Durable.write(open, sound);
            if (!open.equals(segment.file())) {
                Files.deleteIfExists(segment.file());
            }
        }
    }

    private List<Segment> readSegments() throws IOException {
        List<Segment> segments = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory.log())) {
            for (Path file : files.toList()) {
                if (Segment.NAME.matcher(file.getFileName().toString()).matches()) {
                    segments.add(Segment.read(file, directory.syncNote().syncedIndex()));
                }
            }
        }
        segments.sort(Comparator.comparingLong(Segment::first));
        return segments;
    }

    /** Nothing in the log itself shows that its end is gone. */
    private void checkEnd(long lastIndex) throws IOException {
        if (findings.isEmpty() && directory.syncNote().isPast(lastIndex)) {
            directory.markDamaged();
            findings.add("the log ends at entry " + lastIndex + ", and was synced up to "
                    + directory.syncNote().syncedIndex());
        }
    }

    /** A forgotten term or vote needs no mark, since the gate assumes one at every start. */
    private long checkTerm(long atLeast) throws IOException {
        Path file = directory.log().resolve("raft-meta");
        String text = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
        Matcher stored = TERM.matcher(text);
        long term = stored.find() ? Long.parseLong(stored.group(1)) : -1;
        if (term < atLeast || !VOTE.matcher(text).find() || text.contains("\\")) {
            term = Math.max(term, atLeast);
            Durable.write(file, ("term=" + term + "\nvotedFor=\n").getBytes(ISO_8859_1));
        }
        return term;
    }

    /** Ratis's file of members has no checksum, so it is made anew from the snapshot. The log has any later change. */
    private void resetConfiguration() throws IOException {
        Path file = directory.log().resolve("raft-meta.conf");
        if (configuration.length == 0) {
            Files.deleteIfExists(file);
        } else {
            Files.write(file, configuration);
        }
    }

    private void setAside(Path file, String why) throws IOException {
        directory.markDamaged();
        Path aside = directory.setAside(file, file.getFileName().toString());
        findings.add(file.getFileName() + " is now " + aside + ": " + why);
    }
}
