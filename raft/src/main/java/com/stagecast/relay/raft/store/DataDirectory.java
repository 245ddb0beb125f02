package com.stagecast.relay.raft.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.raft.net.Group;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** One member's files, which it holds locked while this is open. docs/storage-design.md describes them. */
public final class DataDirectory implements AutoCloseable {
    /** The version of the layout, of Ratis's files, of ours and of the states in them. Every earlier one is read too. Later changes go by {@link #level}. */
    public static final int FORMAT = 6;

    private static final int FIRST_COMPARED_FORMAT = 4;

    public static final int MAX_ENTRY_BYTES = 1 << 20;

    private static final Pattern LABEL = Pattern.compile("(?s)stagecast records (\\d{1,9})\n(.*)\n[0-9a-f]+\n");

    private final Path root;
    private final Group group;
    private final FileChannel lock;
    private final SyncNote syncNote;
    private String[] syncedNames = {};
    private volatile Agreement agreement = Agreement.AGREES;
    private volatile int level = Levels.FIRST;

    private DataDirectory(Path root, Group group, FileChannel lock) {
        this.root = root;
        this.group = group;
        this.lock = lock;
        syncNote = new SyncNote(groupFolder().resolve("synced"));
    }

    /** Creates the directory if need be. Refuses one that is in use, of another group or in an unknown format. */
    public static DataDirectory open(Path path, Group group) throws IOException {
        Path root = path.toAbsolutePath().normalize();
        Durable.createPrivateDirectory(root);
        FileChannel lock = FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        DataDirectory directory = new DataDirectory(root, group, lock);
        try {
            directory.takeLock();
            directory.checkLabel();
            Durable.createDirectories(directory.log());
            directory.syncNote.load();
            directory.level = directory.readLevel();
            directory.agreement = Stream.of(Agreement.values())
                    .filter(each -> Files.exists(directory.markOf(each)))
                    .max(Comparator.naturalOrder())
                    .orElse(Agreement.AGREES);
            return directory;
        } catch (IOException e) {
            lock.close();
            throw e;
        }
    }

    private void takeLock() throws IOException {
        try {
            if (lock.tryLock() == null) {
                throw new UnusableDataException(root + " is in use by a running node");
            }
        } catch (OverlappingFileLockException e) {
            throw new UnusableDataException(root + " is in use by this process");
        }
    }

    private void checkLabel() throws IOException {
        Path file = root.resolve("format");
        String text = Files.exists(file) ? new String(Files.readAllBytes(file), UTF_8) : "";
        Matcher found = LABEL.matcher(text);
        if (found.matches() && text.equals(label(Integer.parseInt(found.group(1)), found.group(2)))) {
            requireKnownFormat(Integer.parseInt(found.group(1)));
            if (!found.group(2).equals(group.name())) {
                throw new UnusableDataException(root + " holds " + found.group(2) + ", not " + group.name());
            }
            if (Integer.parseInt(found.group(1)) < FIRST_COMPARED_FORMAT && Files.exists(groupFolder())) {
                Durable.write(markOf(Agreement.UNCOMPARED), new byte[0]);
            }
        }
        // Before anything is written that an older build would misread.
        String own = label(FORMAT, group.name());
        if (!text.equals(own)) {
            Durable.write(file, own.getBytes(UTF_8));
        }
    }

    /** Refuses another cluster's records, whose terms and indexes would pass for this one's. */
    public void claimFor(KeySet keys) throws IOException {
        Path file = root.resolve("cluster");
        if (Stamp.read(file).filter(stamp -> !keys.isOwn(stamp.clusterKey())).isPresent()) {
            throw new UnusableDataException(
                    root + " was written by another cluster, or by this one under a key that it no longer has."
                            + " Move it away, and try again. If these are the records that you want, delete "
                            + file + " instead");
        }
        new Stamp(keys.used().clusterKey(), 0).write(file);
    }

    static String label(int format, String group) {
        String text = "stagecast records " + format + "\n" + group + "\n";
        CRC32C crc = new CRC32C();
        crc.update(text.getBytes(UTF_8));
        return text + Long.toHexString(crc.getValue()) + "\n";
    }

    static void requireKnownFormat(int format) throws UnusableDataException {
        if (format < 1 || format > FORMAT) {
            throw new UnusableDataException(
                    "the records are in format " + format + ", and this build reads none after format " + FORMAT);
        }
    }

    /** The highest level that the records have reached. A build without it must leave them alone. */
    public int level() {
        return level;
    }

    /** Call it when the state has reached a level, and never just because the build has it. It goes wherever the records go. */
    public synchronized void stamp(int reached) throws IOException {
        if (reached > level) {
            Durable.write(levelStamp(), (reached + "\n").getBytes(UTF_8));
            level = reached;
        }
    }

    /** One that is damaged says nothing, and the log then stops at its raise. */
    private int readLevel() throws IOException {
        String text = Files.exists(levelStamp()) ? new String(Files.readAllBytes(levelStamp()), UTF_8) : "";
        return text.matches("\\d{1,5}\n") ? Integer.parseInt(text.strip()) : Levels.FIRST;
    }

    private Path levelStamp() {
        return groupFolder().resolve("level");
    }

    public Group group() {
        return group;
    }

    /** The folder under which Ratis keeps one of its own for the group. */
    public Path ratis() {
        return root.resolve("ratis");
    }

    public Snapshots snapshots() {
        return new Snapshots(groupFolder().resolve("sm"));
    }

    /** Whether entries were lost to damage, and the member has not caught up since. */
    public boolean isDamaged() {
        return Files.exists(damageMark());
    }

    /** Whether the member started empty, and has not caught up since. */
    public boolean isRefilling() {
        return Files.exists(refillMark());
    }

    public void markRefilling() throws IOException {
        Durable.write(refillMark(), new byte[0]);
    }

    /** The member is no longer damaged or refilling. */
    public void clearMarks() throws IOException {
        Durable.delete(damageMark());
        Durable.delete(refillMark());
    }

    public Agreement agreement() {
        return agreement;
    }

    /** It outlives a restart, and goes wherever the records go. */
    public void note(Agreement found) throws IOException {
        agreement = found;
        if (found != Agreement.AGREES) {
            Durable.write(markOf(found), new byte[0]);
        }
        for (Agreement other : EnumSet.complementOf(EnumSet.of(found))) {
            Durable.delete(markOf(other));
        }
    }

    public boolean hasSetAnythingAside() {
        return Files.exists(aside());
    }

    /** When the log was last written, in Unix time; 0 if that is not known. */
    public long writtenMs() {
        return syncNote.writtenMs();
    }

    /**
     * For the thread that writes the log, before it syncs. It makes new and renamed log files
     * durable, which Ratis leaves to chance.
     */
    public void beforeSync() throws IOException {
        String[] names = log().toFile().list();
        if (names == null || !Arrays.equals(names, syncedNames)) {
            Durable.sync(log());
            syncedNames = names == null ? new String[0] : names;
        }
    }

    /** Takes the last entry that is synced. None may be acknowledged until this returns. */
    public void afterSync(long index) throws IOException {
        syncNote.afterSync(index);
    }

    /** Before the log is cut back to this entry, as a leader may have it be. */
    public void beforeCut(long lastIndex) throws IOException {
        syncNote.beforeCut(lastIndex);
    }

    void markDamaged() throws IOException {
        Durable.write(damageMark(), new byte[0]);
    }

    /** Moves a file or a folder to where nothing deletes it, under a name that is free. Returns that. */
    Path setAside(Path file, String name) throws IOException {
        Durable.createDirectories(aside());
        Path to = aside().resolve(name);
        for (int number = 2; Files.exists(to); number++) {
            to = aside().resolve(name + "." + number);
        }
        Durable.move(file, to);
        return to;
    }

    SyncNote syncNote() {
        return syncNote;
    }

    Path groupFolder() {
        return ratis().resolve(group.id().getUuid().toString());
    }

    Path log() {
        return groupFolder().resolve("current");
    }

    Path resolve(String name) {
        return root.resolve(name);
    }

    private Path markOf(Agreement kind) {
        return groupFolder().resolve(kind.name().toLowerCase(Locale.ROOT));
    }

    private Path damageMark() {
        return root.resolve("damaged");
    }

    private Path refillMark() {
        return root.resolve("refilling");
    }

    private Path aside() {
        return root.resolve("set-aside");
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            syncNote.close();
        }
    }
}
