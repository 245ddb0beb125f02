package com.stagecast.relay.recorder.spool;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One log for the notes of all of a recorder's rooms, so that a thousand rooms cost the disk one write and one sync. It is cut into
 * {@link Segment}s, which the {@link Shipper} takes to the store. What the disk refuses waits in memory, and is shipped from there.
 * A disk that hangs may take blocks and not give them back, so it is still written to, but is not relied on for shipping.
 */
public final class Spool {
    /** What the death of the process can lose. */
    private static final long WRITE_EVERY_NS = 10 * Timing.MS;
    /** What a power cut can lose. */
    private static final long SYNC_EVERY_NS = Timing.SECOND;
    /** A segment is split in memory. */
    private static final int MAX_SEGMENT_BYTES = 32 << 20;
    /** Beyond this, notes are dropped. It holds three hours of one room at 32 kbit/s, or twelve seconds of a thousand. */
    public static final int MAX_UNWRITTEN_BYTES = 2 * MAX_SEGMENT_BYTES;

    private final Env env;
    public final FirstPieces firstPieces;
    final SpoolDisk disk;
    final Errands errands;
    private final long maxUnwrittenBytes;
    private final Deque<Segment> segments = new ArrayDeque<>(); // the last is open
    private final Writer rows = new Writer();
    private final LongSet described = new LongOpenHashSet();
    private final Set<String> unsynced = new LinkedHashSet<>();
    private final Counter dropped;
    private long openBytes;
    private long openSinceNs;
    private long unwrittenBytes;
    private long copiedBytes;
    private @Nullable Segment writing;
    private boolean isSyncing;
    private boolean isRefused;
    private long writeAtNs;
    private long retryAtNs;
    private long syncAtNs;

    /** Takes up what an earlier run has left on the disk. */
    public Spool(Env env, SpoolDisk disk, Errands errands, long maxUnwrittenBytes) throws IOException {
        this.env = env;
        this.disk = disk;
        this.errands = errands;
        this.maxUnwrittenBytes = maxUnwrittenBytes;
        dropped = env.counters().dropped("spool_full");
        disk.list().stream()
                .filter(file -> file.endsWith(SegmentFormat.SUFFIX))
                .sorted()
                .forEach(file -> segments.add(new Segment(file, segments.size(), true)));
        open(segments.size());
        firstPieces = new FirstPieces(this);
    }

    /** Says whether there was room for the note. */
    public boolean add(Recording recording, Writer note) {
        if (unwrittenBytes + rows.length() >= maxUnwrittenBytes) {
            dropped.increment();
            return false;
        }
        if (isOpenEmpty()) {
            openSinceNs = env.nowNs();
            segments.getLast().copy = errands.hangs() ? new ArrayList<>() : null;
        }
        if (described.add(recording.id())) {
            SegmentFormat.addEntry(rows, recording);
        }
        SegmentFormat.addNote(rows, recording.id(), note);
        return true;
    }

    /** A place in the log that is after every note so far. */
    public long end() {
        return segments.getLast().number + (isOpenEmpty() ? 0 : 1);
    }

    /** A place in the log that is before every note from now on. The log begins at 0. */
    public long head() {
        return segments.getLast().number;
    }

    /** Whether the store has all of a recording that lies between two places. */
    public boolean isShipped(long recording, long from, long to) {
        return segments.stream()
                .noneMatch(segment -> segment.number >= from && segment.number < to && segment.owes(recording));
    }

    /** Whether the store has all that lies before a place. */
    public boolean isShipped(long to) {
        return segments.getFirst().number >= to;
    }

    public long onTick(long now) {
        if (now >= writeAtNs) {
            writeAtNs = now + WRITE_EVERY_NS;
            endBlock();
            if (openBytes >= MAX_SEGMENT_BYTES) {
                cut();
            }
            if (writing == null && unwrittenBytes > 0 && now >= retryAtNs) {
                segments.stream()
                        .filter(each -> !each.unwritten.isEmpty())
                        .findFirst()
                        .ifPresent(this::write);
            }
        }
        if (now >= syncAtNs) {
            syncAtNs = now + SYNC_EVERY_NS;
            described.clear(); // so that no one damaged block leaves a recording's notes without their entry
            sync();
            env.counters().get("spool_segments").set(segments.size() - 1);
            env.counters().get("spool_unwritten_bytes").set(unwrittenBytes);
        }
        return unwrittenBytes + rows.length() > 0 ? writeAtNs : syncAtNs;
    }

    /** For how long the open segment has had notes. */
    long openForNs() {
        return isOpenEmpty() ? 0 : env.nowNs() - openSinceNs;
    }

    /** Whether the disk has failed to take the last write, or hangs. */
    public boolean isRefused() {
        return isRefused || errands.hangs();
    }

    /** Lets all notes so far be shipped. */
    public void cut() {
        endBlock();
        open(segments.getLast().number + 1);
    }

    /** The oldest segment that has been cut and can be shipped now. Those that have failed come last, in turn. */
    @Nullable
    Segment next(boolean mayRead) {
        Segment best = null;
        for (Segment each : segments) {
            if (each != segments.getLast()
                    && !each.isTaken
                    && (mayRead || !each.mustBeRead())
                    && each.retryAtNs <= env.nowNs()
                    && (best == null || each.retryAtNs < best.retryAtNs)) {
                best = each;
            }
        }
        return best;
    }

    /** The store has the segment. A file that cannot be deleted is shipped again at the next start, which does no harm. */
    void onShipped(Segment shipped) {
        segments.remove(shipped);
        dropCopy(shipped);
        if (shipped != writing) {
            discard(shipped);
        }
    }

    private void discard(Segment segment) {
        unwrittenBytes -= Segment.bytesOf(segment.unwritten);
        if (segment.hasFile) {
            errands.run(() -> disk.delete(segment.file), _ -> {});
        }
    }

    private void addToCopy(Segment segment, byte[] block) {
        if (segment.copy != null) {
            segment.copy.add(block);
            copiedBytes += block.length;
            if (copiedBytes > maxUnwrittenBytes / 2) {
                dropCopy(segment);
            }
        }
    }

    private void dropCopy(Segment segment) {
        if (segment.copy != null) {
            copiedBytes -= Segment.bytesOf(segment.copy);
            segment.copy = null;
        }
    }

    private boolean isOpenEmpty() {
        return openBytes + rows.length() == 0;
    }

    private void open(long number) {
        String name =
                env.wallMs() + "-" + HexFormat.of().toHexDigits(env.random().nextLong());
        segments.add(new Segment(name + SegmentFormat.SUFFIX, number, false));
        described.clear();
        openBytes = 0;
    }

    private void endBlock() {
        if (rows.length() > 0) {
            byte[] block = SegmentFormat.block(segments.getLast().file, rows);
            rows.clear();
            segments.getLast().unwritten.add(block);
            addToCopy(segments.getLast(), block);
            openBytes += block.length;
            unwrittenBytes += block.length;
        }
    }

    private void write(Segment segment) {
        writing = segment;
        segment.hasFile = true;
        List<byte[]> blocks = List.copyOf(segment.unwritten);
        errands.run(() -> disk.append(segment.file, blocks), succeeded -> {
            writing = null;
            isRefused = !succeeded;
            if (succeeded) {
                segment.unwritten.subList(0, blocks.size()).clear();
                unwrittenBytes -= Segment.bytesOf(blocks);
                unsynced.add(segment.file);
            } else {
                retryAtNs = env.nowNs() + Errands.RETRY_NS;
            }
            if (!segments.contains(segment)) {
                discard(segment);
            }
        });
    }

    /** Beside the writes, which a slow sync must not hold up. */
    private void sync() {
        if (isSyncing || unsynced.isEmpty()) {
            return;
        }
        isSyncing = true;
        List<String> files = List.copyOf(unsynced);
        unsynced.clear();
        errands.run(
                () -> {
                    for (String file : files) {
                        disk.sync(file);
                    }
                },
                _ -> isSyncing = false);
    }
}
