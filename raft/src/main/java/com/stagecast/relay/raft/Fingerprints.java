package com.stagecast.relay.raft;

import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.io.OutputStream;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/** Checksums of a member's state at the log's last comparisons, by index. Any thread may call it. */
final class Fingerprints {
    private static final int KEPT = 8;

    private final Consumer<Throwable> onFailure;
    private final NavigableMap<Long, Long> byIndex = new TreeMap<>();
    private @Nullable Job next;
    private boolean working;
    private long voidUpTo = -1;

    private record Job(long index, ReplicatedState.Snapshot summary) {}

    Fingerprints(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
    }

    /** Another thread works it out. Of those that come while it is busy, only the last is taken. */
    synchronized void take(long index, ReplicatedState.Snapshot summary) {
        next = new Job(index, summary);
        if (!working) {
            working = true;
            Thread.ofPlatform().daemon().name("log-fingerprint").start(this::work);
        }
    }

    /** A snapshot has replaced the state that these were taken of. */
    synchronized void forgetUpTo(long index) {
        voidUpTo = index;
        byIndex.clear();
    }

    synchronized boolean isBusy() {
        return working;
    }

    synchronized NavigableMap<Long, Long> all() {
        return new TreeMap<>(byIndex);
    }

    byte[] toBytes() {
        Writer out = new Writer();
        all().forEach((index, fingerprint) -> out.u64(index).u64(fingerprint));
        return out.toBytes();
    }

    static NavigableMap<Long, Long> read(byte[] bytes) {
        NavigableMap<Long, Long> read = new TreeMap<>();
        for (Reader in = new Reader(bytes); in.remaining() > 0; ) {
            read.put(in.u64(), in.u64());
        }
        return read;
    }

    private void work() {
        try {
            for (Job job = nextJob(); job != null; job = nextJob()) {
                CRC32C checksum = new CRC32C();
                job.summary().writeTo(new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
                keep(job.index(), checksum.getValue());
            }
        } catch (IOException | RuntimeException e) {
            onFailure.accept(e);
        }
    }

    private synchronized @Nullable Job nextJob() {
        Job job = next;
        next = null;
        working = job != null;
        return job;
    }

    private synchronized void keep(long index, long fingerprint) {
        if (index > voidUpTo) {
            byIndex.put(index, fingerprint);
        }
        if (byIndex.size() > KEPT) {
            byIndex.pollFirstEntry();
        }
    }
}
