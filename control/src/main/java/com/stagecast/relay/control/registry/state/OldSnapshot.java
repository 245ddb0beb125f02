package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.core.log.TaggedSnapshot;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns a snapshot of records 1 or 2 into the rows of {@link SnapshotFormat}. Its sections had no tags and its rows no lengths, so
 * each row's layout is spelt out here as it was then.
 */
final class OldSnapshot {
    /** Both of those formats began with this byte. */
    static final int FORMAT = 1;

    private static final Field BYTE = Reader::u8;
    private static final Field U64 = Reader::u64;
    private static final Field VARINT = Reader::varint;
    private static final Field TEXT = Reader::bytes;
    private static final Field[] BOOKMARK = {VARINT, VARINT, VARINT, U64, VARINT, U64, VARINT};

    private final Reader in;
    private final TaggedSnapshot.Rows rows;

    private interface Field {
        Object read(Reader in);
    }

    OldSnapshot(Reader in, TaggedSnapshot.Rows rows) {
        this.in = in;
        this.rows = rows;
    }

    void convert() {
        one(SnapshotFormat.CATALOG_VERSION, VARINT);
        list(SnapshotFormat.CATALOG, Entry::read);
        list(SnapshotFormat.FORMER_VOTERS, BYTE, listOf(TEXT), VARINT);
        list(SnapshotFormat.FENCES, VARINT, VARINT, TEXT, listOf(VARINT), BYTE);
        list(SnapshotFormat.RECENT_WRITES, U64, U64, VARINT, Result::read);
        one(SnapshotFormat.LAST_FORGOTTEN_EVENT, VARINT);
        list(SnapshotFormat.EVENTS, VARINT, BYTE, VARINT, TEXT, VARINT, TEXT, VARINT);
        List<byte[]> webhooks = in.list(_ -> row(TEXT, TEXT, U64, VARINT));
        Map<String, Integer> pageEvents = new HashMap<>();
        // Each of these was added at the end in its time, so a snapshot may stop before any of them.
        List<Runnable> laterSections = List.of(
                () -> list(SnapshotFormat.SPEAKERS, VARINT, TEXT, VARINT),
                () -> list(SnapshotFormat.EVENT_GAPS, VARINT),
                () -> in.list(_ -> Map.entry(in.text(), in.count()))
                        .forEach(page -> pageEvents.put(page.getKey(), page.getValue())),
                () -> one(SnapshotFormat.EVENT_ORIGIN, VARINT),
                this::spentKeys,
                () -> list(SnapshotFormat.BOOKMARKS_A, BOOKMARK),
                () -> list(SnapshotFormat.BOOKMARKS_B, BOOKMARK),
                () -> list(SnapshotFormat.NOTICE_LEAVERS, VARINT, VARINT, TEXT, VARINT),
                () -> list(SnapshotFormat.NOTICE_WAITS, VARINT, VARINT),
                () -> list(SnapshotFormat.STRAY_REMOVALS, TEXT),
                in::bool, // whether every founded cell was known
                () -> list(SnapshotFormat.FOUNDED_CELLS, TEXT, BYTE),
                () -> list(SnapshotFormat.REMOVED_CELLS, TEXT));
        for (Runnable section : laterSections) {
            if (in.remaining() > 0) {
                section.run();
            }
        }
        for (byte[] webhook : webhooks) {
            int events = pageEvents.getOrDefault(new Reader(webhook).text(), 1);
            rows.add(
                    SnapshotFormat.WEBHOOKS,
                    new Writer().raw(webhook).varint(events).bool(false).toBytes());
        }
    }

    /** They were kept in blocks of 65,536 digests, and a full block could end in a time. */
    private void spentKeys() {
        SpentKeys keys = new SpentKeys();
        for (int left = in.count(); left > 0; left--) {
            in.list(Reader::u64).stream().limit(1 << 16).forEach(keys::add);
        }
        addAll(SnapshotFormat.SPENT_KEYS, keys.table());
    }

    private <T> void addAll(int tag, Table<T> table) {
        for (T row : table.copy().get()) {
            Writer out = new Writer();
            table.write().accept(out, row);
            rows.add(tag, out.toBytes());
        }
    }

    private void list(int tag, Field... fields) {
        for (int left = in.count(); left > 0; left--) {
            one(tag, fields);
        }
    }

    private void one(int tag, Field... fields) {
        rows.add(tag, row(fields));
    }

    private byte[] row(Field... fields) {
        int start = in.position();
        for (Field field : fields) {
            field.read(in);
        }
        return Arrays.copyOfRange(in.array(), start, in.position());
    }

    private static Field listOf(Field element) {
        return in -> in.list(element::read);
    }
}
