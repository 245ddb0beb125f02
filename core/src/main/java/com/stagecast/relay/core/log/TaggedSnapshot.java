package com.stagecast.relay.core.log;

import com.stagecast.relay.core.log.ReplicatedState.Snapshot;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/** Stores a state as {@link Table}s. Each row is its table's tag (varint) and then its bytes, behind their count. */
public final class TaggedSnapshot {
    private static final int MAX_HEAD_BYTES = 10;

    private final Map<Integer, Table<?>> tables = new LinkedHashMap<>();
    private final Set<Integer> restoredLast = new TreeSet<>();
    private final List<Table<?>> notYet = new ArrayList<>();

    /** Takes the rows of a stored state. */
    public interface Rows {
        void add(int tag, byte[] row);
    }

    /** Gives the rows of a stored state. */
    public interface Source {
        void give(Rows rows) throws IOException;
    }

    /** Tables are restored in the order in which they were added. A tag that a release has stored keeps its meaning for good. */
    public TaggedSnapshot with(int tag, Table<?> table) {
        if (tables.putIfAbsent(tag, table) != null) {
            throw new IllegalArgumentException("two tables have the tag " + tag);
        }
        return this;
    }

    /**
     * For a table that a level has added. Below that level it is in no snapshot and no summary, which the build before could not read or match.
     *
     * @param inForce the state's level, or on a restore the snapshot's
     */
    public TaggedSnapshot since(int level, int inForce, int tag, Table<?> table) {
        if (inForce < level) {
            notYet.add(table);
            return this;
        }
        return with(tag, table);
    }

    /** For a table that needs some which are stored after it. */
    public TaggedSnapshot withRestoredLast(int tag, Table<?> table) {
        restoredLast.add(tag);
        return with(tag, table);
    }

    /** Copies the tables now. The rows are encoded one at a time, as the result is written. */
    public Snapshot take() {
        return Snapshot.inTurn(tables.entrySet().stream()
                .map(each -> take(each.getKey(), each.getValue()))
                .toList());
    }

    /** Leaves some tables out. */
    public TaggedSnapshot without(int... tags) {
        Arrays.stream(tags).forEach(tables::remove);
        return this;
    }

    /** As {@link #take}, but writes only one hash for each table, which does not depend on the order of its rows. */
    public Snapshot summarise() {
        return Snapshot.inTurn(
                tables.values().stream().map(TaggedSnapshot::summarise).toList());
    }

    private static <T> Snapshot summarise(Table<T> table) {
        Iterable<T> rows = table.copy().get();
        return Snapshot.of(out -> {
            Writer body = new Writer();
            CRC32C crc = new CRC32C();
            long sum = 0;
            for (T row : rows) {
                table.write().accept(body.clear(), row);
                crc.reset();
                crc.update(body.array(), 0, body.length());
                sum += HashCommon.murmurHash3(crc.getValue() + 1);
            }
            out.u64(sum);
        });
    }

    private static <T> Snapshot take(int tag, Table<T> table) {
        Iterable<T> rows = table.copy().get();
        return stream -> {
            Writer head = new Writer();
            Writer body = new Writer();
            for (T row : rows) {
                table.write().accept(body.clear(), row);
                head.clear().varint(tag).varint(body.length());
                stream.write(head.array(), 0, head.length());
                stream.write(body.array(), 0, body.length());
            }
        };
    }

    /** Replaces every table by the rows that remain in the stream. They may be a large part of the heap, so it reads one at a time. */
    public void restore(InputStream stream) throws IOException {
        InputStream in = new BufferedInputStream(stream);
        restoreFrom(rows -> {
            for (Reader head = peek(in); head.remaining() > 0; head = peek(in)) {
                int tag = head.count();
                int length = head.count();
                in.skipNBytes(head.position());
                byte[] row = in.readNBytes(length);
                if (row.length < length) {
                    throw new MalformedException("it is cut short");
                }
                rows.add(tag, row);
            }
        });
    }

    /** The byte that a state writes ahead of its rows. Formats 1 and 2 had no tables. */
    public static int formatOf(int level) {
        return level + 2;
    }

    public static int levelOf(int format) {
        return format - 2;
    }

    private static Reader peek(InputStream in) throws IOException {
        in.mark(MAX_HEAD_BYTES);
        Reader head = new Reader(in.readNBytes(MAX_HEAD_BYTES));
        in.reset();
        return head;
    }

    /** Replaces every table by the rows that a migration gives. Nothing is replaced unless all of them can be read. */
    public void restoreFrom(Source source) throws IOException {
        SequencedMap<Integer, Loading<?>> loading = new LinkedHashMap<>();
        tables.forEach((tag, table) -> loading.put(tag, new Loading<>(table)));
        restoredLast.forEach(tag -> loading.putLast(tag, loading.get(tag)));
        source.give((tag, row) -> {
            Loading<?> table = loading.get(tag);
            if (table == null) {
                throw new MalformedException("it has a table " + tag + ", which only a later release can read");
            }
            table.add(row);
        });
        loading.values().forEach(Loading::finish);
        notYet.forEach(table -> table.replace().accept(List.of()));
    }

    private record Loading<T>(Table<T> table, List<T> rows) {
        Loading(Table<T> table) {
            this(table, new ArrayList<>());
        }

        void add(byte[] row) {
            rows.add(table.read().apply(new Reader(row)));
        }

        void finish() {
            table.replace().accept(rows);
        }
    }
}
