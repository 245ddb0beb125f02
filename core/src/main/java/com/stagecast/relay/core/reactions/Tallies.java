package com.stagecast.relay.core.reactions;

import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.core.reactions.ReactionMessage.Row;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Rooms' reactions as grow-only counters: the highest row of each source, and their sums. So a row counts once, however often and by
 * whichever way it comes, and a source that has died stays counted.
 */
public final class Tallies {
    /** A room gains a row with each voice server on which somebody reacts, and with each restart of one. */
    public static final int MOST_ROWS_IN_ROOM = 1 << 14;
    /** About 50 MB. */
    public static final int MOST_ROWS = 1 << 18;

    private final NavigableMap<Long, Tally> byRoom = new TreeMap<>();
    private int rows;

    private record Tally(Map<Long, Row> bySource, long[] totals) {}

    /** Whether a row of a room's number of counts would raise a total. */
    public boolean isNews(Row row) {
        Row known = row(row.room(), row.source());
        return known != null
                ? !known.covers(row)
                : rows < MOST_ROWS && rows(row.room()).size() < MOST_ROWS_IN_ROOM;
    }

    /** Says whether it {@linkplain #isNews was news}. */
    public boolean add(Row row) {
        if (!isNews(row)) {
            return false;
        }
        int size = row.counts().size();
        Tally tally = byRoom.computeIfAbsent(row.room(), _ -> new Tally(new TreeMap<>(), new long[size]));
        Row known = tally.bySource.get(row.source());
        Long[] highest = new Long[size];
        for (int i = 0; i < size; i++) {
            long before = known == null ? 0 : known.counts().get(i);
            highest[i] = Math.max(before, row.counts().get(i));
            tally.totals[i] += highest[i] - before;
        }
        tally.bySource.put(row.source(), new Row(row.room(), row.source(), List.of(highest)));
        rows += known == null ? 1 : 0;
        return true;
    }

    public @Nullable Row row(long room, long source) {
        Tally tally = byRoom.get(room);
        return tally == null ? null : tally.bySource.get(source);
    }

    public Collection<Row> rows(long room) {
        Tally tally = byRoom.get(room);
        return tally == null ? List.of() : tally.bySource.values();
    }

    /** Empty for a room in which nobody has reacted. */
    public List<Long> totals(long room) {
        Tally tally = byRoom.get(room);
        return tally == null ? List.of() : Arrays.stream(tally.totals).boxed().toList();
    }

    /** Those in which somebody has reacted. */
    public NavigableSet<Long> rooms() {
        return Collections.unmodifiableNavigableSet(byRoom.navigableKeySet());
    }

    public void remove(long room) {
        rows -= rows(room).size();
        byRoom.remove(room);
    }

    /** Puts names to counts, of which there may be none. */
    public static Map<String, Long> named(List<String> names, List<Long> counts) {
        Map<String, Long> byName = new LinkedHashMap<>();
        for (int i = 0; i < names.size(); i++) {
            byName.put(names.get(i), i < counts.size() ? counts.get(i) : 0);
        }
        return Collections.unmodifiableMap(byName);
    }

    /** For a snapshot. */
    public Table<Row> table() {
        return new Table<>(
                () -> byRoom.keySet().stream()
                        .flatMap(room -> rows(room).stream())
                        .toList(),
                (out, row) -> row.writeFields(out),
                Row::readFields,
                stored -> {
                    byRoom.clear();
                    rows = 0;
                    stored.forEach(this::add);
                });
    }
}
