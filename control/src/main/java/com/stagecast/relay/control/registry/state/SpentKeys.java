package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The request ids whose answers are no longer kept, in eight bytes each. It is enough to know not to apply them again.
 *
 * <p>An id is forgotten only by age, however many there are. Age is counted in ticks that the leader logs, so it needs no wall
 * clock and outlives restarts. The low 16 bits of an id's digest pick its bucket, and the stored entry has its tick in their place.
 */
public final class SpentKeys {
    /** The least time between two ticks. */
    public static final long TICK_NS = 5 * Timing.SECOND;

    /** Fifteen minutes, and one tick for an id that came just before it. */
    private static final int YOUNG_TICKS = 181;

    private static final int BUCKETS = 1 << 16;
    private static final long LOW_BITS = BUCKETS - 1;

    /** A bucket keeps this many whatever their age, so a registry that is not busy knows about two million. */
    private static final int KEPT_IN_BUCKET = 32;

    /** Spreads the freeing of memory over 64 ticks, so that none holds up the registry's thread. */
    private static final int SWEPT_IN_TICK = BUCKETS / 64;

    private static final long[] EMPTY = {};

    /** Oldest first. A bucket is replaced and never changed, so a snapshot shares it. */
    private final long[][] buckets = new long[BUCKETS][];

    private final long[] youngByTick = new long[YOUNG_TICKS];
    private long tick;
    private long young;
    private long size;

    private record Row(int bucket, long[] entries) {
        static void write(Writer out, Row row) {
            out.u16(row.bucket).varint(row.entries.length);
            Arrays.stream(row.entries).forEach(out::u64);
        }

        static Row read(Reader in) {
            return new Row(
                    in.u16(),
                    in.list(Reader::u64).stream().mapToLong(Long::longValue).toArray());
        }
    }

    SpentKeys() {
        Arrays.fill(buckets, EMPTY);
    }

    public long tick() {
        return tick;
    }

    /** How many may not be forgotten yet. */
    public long young() {
        return young;
    }

    /** Whether further ticks can free any. */
    public boolean needsTicks() {
        return young > 0 || size > (long) KEPT_IN_BUCKET * BUCKETS;
    }

    boolean isEmpty() {
        return size == 0;
    }

    void add(UUID id) {
        add(digest(id));
    }

    void add(long digest) {
        int at = (int) (digest & LOW_BITS);
        long[] grown = Arrays.copyOfRange(buckets[at], expiredIn(buckets[at]), buckets[at].length + 1);
        grown[grown.length - 1] = (digest & ~LOW_BITS) | (tick & LOW_BITS);
        put(at, grown);
        countYoung(0);
    }

    boolean has(UUID id) {
        long digest = digest(id);
        for (long entry : buckets[(int) (digest & LOW_BITS)]) {
            if (((entry ^ digest) & ~LOW_BITS) == 0) {
                return true;
            }
        }
        return false;
    }

    void advanceTo(long next) {
        if (next != tick + 1) {
            return;
        }
        tick = next;
        young -= youngByTick[(int) (tick % YOUNG_TICKS)];
        youngByTick[(int) (tick % YOUNG_TICKS)] = 0;
        int first = (int) (tick * SWEPT_IN_TICK % BUCKETS);
        for (int at = first; at < first + SWEPT_IN_TICK; at++) {
            int expired = expiredIn(buckets[at]);
            if (expired > 0) {
                put(at, Arrays.copyOfRange(buckets[at], expired, buckets[at].length));
            }
        }
    }

    /** It must be restored before {@link #table}. */
    Table<?> tickTable() {
        return Table.ofNumber(() -> tick, stored -> tick = stored);
    }

    Table<?> table() {
        return new Table<Row>(
                () -> IntStream.range(0, size == 0 ? 0 : BUCKETS)
                        .filter(at -> buckets[at].length > 0)
                        .mapToObj(at -> new Row(at, buckets[at]))
                        .toList(),
                Row::write,
                Row::read,
                this::replace);
    }

    private void replace(List<Row> rows) {
        Arrays.fill(buckets, EMPTY);
        Arrays.fill(youngByTick, 0);
        young = size = 0;
        for (Row row : rows) {
            put(row.bucket, row.entries);
            Arrays.stream(row.entries)
                    .map(this::age)
                    .filter(age -> age < YOUNG_TICKS)
                    .forEach(this::countYoung);
        }
    }

    private void put(int at, long[] bucket) {
        size += bucket.length - buckets[at].length;
        buckets[at] = bucket;
    }

    private void countYoung(long age) {
        youngByTick[Math.floorMod(tick - age, YOUNG_TICKS)]++;
        young++;
    }

    private int expiredIn(long[] bucket) {
        int expired = 0;
        while (bucket.length - expired > KEPT_IN_BUCKET && age(bucket[expired]) >= YOUNG_TICKS) {
            expired++;
        }
        return expired;
    }

    /** It wraps after four days, which can only keep an old id for a little longer. */
    private long age(long entry) {
        return (tick - entry) & LOW_BITS;
    }

    private static long digest(UUID id) {
        return id.getMostSignificantBits() ^ id.getLeastSignificantBits();
    }
}
