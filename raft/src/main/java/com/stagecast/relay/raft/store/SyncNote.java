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

    private final Path file;
    private @Nullable FileChannel channel;
    private volatile long writtenMs;
    private volatile long syncedIndex = Long.MAX_VALUE;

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

    void onRepaired(long lastIndex) {
        syncedIndex = lastIndex;
    }

    /** Each sync ends before the next begins, so what is noted is the index of the one before. */
    void beforeSync(long index) throws IOException {
        writtenMs = System.currentTimeMillis();
        ByteBuffer note = ByteBuffer.allocate(BYTES).putLong(writtenMs).putLong(syncedIndex);
        note.putLong(Archive.checksum(note.array(), CHECKED_BYTES)).flip();
        if (channel == null) {
            Durable.write(file, note.array());
            channel = FileChannel.open(file, StandardOpenOption.WRITE);
        } else {
            channel.write(note, 0);
        }
        syncedIndex = index;
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }
}
