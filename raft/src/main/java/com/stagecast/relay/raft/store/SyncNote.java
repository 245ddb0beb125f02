package com.stagecast.relay.raft.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * When a member last wrote to its log, and how far the log is synced. The note is synced after the log and before any
 * acknowledgement, so it is never ahead of the log, and never behind what the member has promised.
 */
final class SyncNote implements AutoCloseable {
    private static final int CHECKED_BYTES = 2 * Long.BYTES;
    private static final int BYTES = CHECKED_BYTES + Long.BYTES;

    private static final long UNKNOWN = Long.MAX_VALUE;

    private final Path file;
    private @Nullable FileChannel channel;
    private volatile long writtenMs;
    private volatile long syncedIndex = UNKNOWN;

    SyncNote(Path file) {
        this.file = file;
    }

    void load() throws IOException {
        ByteBuffer note = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
        if (note.limit() == BYTES && note.getLong(CHECKED_BYTES) == Archive.checksum(note.array(), CHECKED_BYTES)) {
            writtenMs = note.getLong();
            syncedIndex = note.getLong();
        }
    }

    /** 0 if there is no note. */
    long writtenMs() {
        return writtenMs;
    }

    /** With no note, any entry may have been synced. */
    long syncedIndex() {
        return syncedIndex;
    }

    /** Whether the log is known to have been synced past this entry. */
    boolean isPast(long index) {
        return syncedIndex != UNKNOWN && syncedIndex > index;
    }

    /** Entries that a crash left unnoted may be acknowledged from now on. */
    synchronized void onRepaired(long lastIndex) throws IOException {
        if (syncedIndex != UNKNOWN && syncedIndex != lastIndex) {
            store(lastIndex);
        }
        syncedIndex = lastIndex;
    }

    /** The entries after this one are about to be dropped on purpose, and must then not be missed. */
    synchronized void beforeCut(long lastIndex) throws IOException {
        if (isPast(lastIndex)) {
            store(lastIndex);
        }
    }

    synchronized void afterSync(long index) throws IOException {
        writtenMs = System.currentTimeMillis();
        store(index);
        if (channel == null) {
            channel = FileChannel.open(file, StandardOpenOption.WRITE);
        }
    }

    private void store(long index) throws IOException {
        syncedIndex = index;
        if (channel == null) {
            Durable.write(file, note(index).array());
        } else {
            channel.write(note(index), 0);
            channel.force(false);
        }
    }

    private ByteBuffer note(long index) {
        ByteBuffer note = ByteBuffer.allocate(BYTES).putLong(writtenMs).putLong(index);
        return note.putLong(Archive.checksum(note.array(), CHECKED_BYTES)).flip();
    }

    @Override
    public synchronized void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }
}
