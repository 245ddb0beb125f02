package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.protocol.wire.Reader;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.UUID;

/** The request ids whose answers are no longer kept, in eight bytes each. It is enough to know not to apply them again. */
final class SpentKeys {
    private static final int BLOCK = 1 << 16;

    /** At least this many are known, in 16 MiB. */
    static final int KEPT = 32 * BLOCK;

    /** Oldest first. Each is sorted, and never changes. After its digests comes the time of the write that filled it. */
    private final Deque<long[]> blocks = new ArrayDeque<>();

    private final LongSet newest = new LongOpenHashSet();

    void add(UUID id, long nowMs) {
        newest.add(digest(id));
        if (newest.size() == BLOCK) {
            long[] block = Arrays.copyOf(sortedNewest(), BLOCK + 1);
            block[BLOCK] = nowMs;
            blocks.add(block);
            newest.clear();
            if (blocks.size() > KEPT / BLOCK) {
                blocks.remove();
            }
        }
    }

    boolean has(UUID id) {
        long digest = digest(id);
        return newest.contains(digest)
                || blocks.stream().anyMatch(block -> Arrays.binarySearch(block, 0, BLOCK, digest) >= 0);
    }

    /** A time by which every id had been used that is forgotten, or is next to be; 0 if there is none. */
    long forgetsUpToMs() {
        return blocks.size() < KEPT / BLOCK
                ? 0
                : blocks.stream()
                        .filter(block -> block.length > BLOCK) // an older snapshot's have no time
                        .mapToLong(block -> block[BLOCK])
                        .findFirst()
                        .orElse(0);
    }

    Table<?> table() {
        return new Table<long[]>(
                this::copy,
                (out, block) -> Arrays.stream(block).forEach(out.varint(block.length)::u64),
                in -> in.list(Reader::u64).stream().mapToLong(Long::longValue).toArray(),
                this::replace);
    }

    private List<long[]> copy() {
        List<long[]> all = new ArrayList<>(blocks);
        if (!newest.isEmpty()) {
            all.add(sortedNewest());
        }
        return all;
    }

    private void replace(List<long[]> stored) {
        blocks.clear();
        newest.clear();
        blocks.addAll(stored);
        if (!blocks.isEmpty() && blocks.getLast().length < BLOCK) {
            Arrays.stream(blocks.removeLast()).forEach(newest::add);
        }
    }

    private long[] sortedNewest() {
        return newest.longStream().sorted().toArray();
    }

    private static long digest(UUID id) {
        return id.getMostSignificantBits() ^ id.getLeastSignificantBits();
    }
}
