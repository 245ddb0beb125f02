package com.stagecast.relay.raft.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * When a member last wrote to its log, and how far the log was synced by then. Only the first note after a start is synced
 * itself, so after a power cut both figures may be some seconds behind. They are never ahead.
 */
final class SyncNote implements AutoCloseable {
    private static final int CHECKED_BYTES = 2 * Long.BYTES;
    private static final int BYTES = CHECKED_BYTES + Long.BYTES;

    private static final long UNKNOWN = Long.MAX_VALUE;

    private final Path file;
    private @Nullable FileChannel channel;
    private volatile long writtenMs;
    private volatile long syncedIndex = UNKNOWN;
    private boolean lags;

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

    synchronized void onRepaired(long lastIndex) throws IOException {
        beforeCut(lastIndex);
        syncedIndex = lastIndex;
    }

    /** The entries after this one are about to be dropped on purpose, and must then not be missed. */
    synchronized void beforeCut(long lastIndex) throws IOException {
        if (isPast(lastIndex)) {
            syncedIndex = lastIndex;
            if (channel == null) {
                Durable.write(file, note(lastIndex).array());
            } else {
                channel.write(note(lastIndex), 0);
                channel.force(false);
            }
        }
    }

    /** Each sync ends before the next begins, so what is noted is the index of the one before. */
    synchronized void beforeSync(long index) throws IOException {
        writtenMs = System.currentTimeMillis();
        if (channel == null) {
            Durable.write(file, note(syncedIndex).array());
            channel = FileChannel.open(file, StandardOpenOption.WRITE);
        } else {
            channel.write(note(syncedIndex), 0);
        }
        syncedIndex = index;
        lags = true;
    }

    /** Notes the last sync itself, which no other may follow for long. */
    synchronized void afterSync(long index) throws IOException {
        if (channel != null && lags && index == syncedIndex) {
            channel.write(note(index), 0);
            lags = false;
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
