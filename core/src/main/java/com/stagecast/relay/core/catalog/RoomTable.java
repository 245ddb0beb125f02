package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The open rooms, in the order of their names. Each is packed into one row: its id, its name, and then the rest as an {@link Entry}.
 * The rooms in use are also kept unpacked, so the frame path allocates nothing.
 *
 * <p>There may be a million. To go through them all takes a good part of a second, so do it on a {@link #copy}, on another thread.
 */
public final class RoomTable extends AbstractCollection<Room> {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int NAME_AT = Long.BYTES + Short.BYTES;

    /** About 10 MB, which comes out of what every role sets aside. */
    private static final int MOST_UNPACKED = 1 << 15;

    /** A hand-off changes its room three times, and the same rooms hand off again and again. */
    private static final int MOST_AMENDED = 1 << 13;

    private final SortedRows byName;
    private final SortedRows byId;
    private final SortedRows unusual;

    /** Rooms whose floors have changed since their rows were packed, the latest last. */
    private final Long2ObjectLinkedOpenHashMap<Room> amended = new Long2ObjectLinkedOpenHashMap<>(0);

    private @Nullable Room[] unpacked = new Room[1];

    /** By the hash of a name: the id of the room that was last found under such a name. */
    private long[] lastFound = new long[1];

    private int size;
    private long weight;

    private RoomTable(SortedRows byName, SortedRows byId, SortedRows unusual, int size, long weight) {
        this.byName = byName;
        this.byId = byId;
        this.unusual = unusual;
        this.size = size;
        this.weight = weight;
    }

    /** Gathers rooms of distinct names and ids, in any order. */
    static final class Builder {
        private final List<byte[]> rows = new ArrayList<>();
        private final List<byte[]> unusual = new ArrayList<>();
        private long weight;

        void add(Room room) {
            rows.add(pack(room));
            if (isUnusual(room)) {
                unusual.add(rows.getLast());
            }
            weight += Weight.of(room);
        }

        RoomTable build() {
            Comparator<byte[]> byName = (row, other) -> compareName(row, other, NAME_AT, nameEnd(other));
            rows.sort(byName);
            unusual.sort(byName);
            long[] ids = rows.stream().mapToLong(RoomTable::idOf).toArray();
            int[] order = IntStream.range(0, ids.length).toArray();
            LongArrays.radixSortIndirect(order, ids, false);
            List<byte[]> byId = Arrays.stream(order).mapToObj(rows::get).toList();
            return new RoomTable(SortedRows.of(rows), SortedRows.of(byId), SortedRows.of(unusual), rows.size(), weight);
        }
    }

    /** The rooms as they are now, for any one thread to read. It shares their memory, and is made in well under a millisecond. */
    public RoomTable copy() {
        RoomTable copy = new RoomTable(byName.copy(), byId.copy(), unusual.copy(), size, weight);
        copy.amended.putAll(amended);
        return copy;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public Iterator<Room> iterator() {
        return unpacking(byName.after(_ -> 1));
    }

    /** The rooms whose names follow this one. */
    public Iterator<Room> after(String name) {
        return unpacking(byName.after(key(name)));
    }

    /** The rooms that are assigned to certain cells. */
    public Stream<Room> assigned() {
        return unusual.stream().map(this::unpack).filter(room -> !room.cells().isEmpty());
    }

    /** The rooms that have a stage. */
    public Stream<Room> staged() {
        return unusual.stream().map(this::unpack).filter(room -> !room.stage().isEmpty());
    }

    public Stream<Room> capped() {
        return unusual.stream().map(this::unpack).filter(Room::isCapped);
    }

    private static boolean isUnusual(Room room) {
        return room.isCapped() || !room.cells().isEmpty() || !room.stage().isEmpty();
    }

    long weight() {
        return weight;
    }

    public @Nullable Room get(long id) {
        Room room = unpacked[placeOf(id)];
        if (room != null && room.id() == id) {
            return room;
        }
        return amended.containsKey(id) ? keepUnpacked(amended.get(id)) : use(byId.get(key(id)));
    }

    public @Nullable Room get(String name) {
        Room room = unpacked[placeOf(lastFound[placeOf(name.hashCode())])];
        if (room == null || !room.name().equals(name)) {
            room = use(byName.get(key(name)));
            lastFound[placeOf(name.hashCode())] = room == null ? 0 : room.id();
        }
        return room != null && room.name().equals(name) ? room : null; // half a surrogate pair is encoded as '?'
    }

    /** Takes the place of any room of its name. */
    void put(Room room) {
        Room old = get(room.id());
        if (old == null || !old.name().equals(room.name())) {
            end(room.name());
            if (old != null) {
                end(old.name());
            }
            size++;
        } else {
            weight -= Weight.of(old);
        }
        weight += Weight.of(room);
        if (old != null && old.equalsButForFloor(room)) {
            amended.putAndMoveToLast(room.id(), room);
            if (amended.size() > MOST_AMENDED) {
                store(amended.removeFirst());
            }
        } else {
            amended.remove(room.id());
            unusual.remove(key(room.name()));
            store(room);
        }
        keepUnpacked(room);
    }

    private void store(Room room) {
        byte[] row = pack(room);
        byName.put(key(room.name()), row);
        byId.put(key(room.id()), row);
        if (isUnusual(room)) {
            unusual.put(key(room.name()), row);
        }
    }

    @Nullable
    Room end(String name) {
        Room room = get(name);
        if (room != null) {
            byName.remove(key(name));
            unusual.remove(key(name));
            byId.remove(key(room.id()));
            amended.remove(room.id());
            unpacked[placeOf(room.id())] = null;
            size--;
            weight -= Weight.of(room);
        }
        return room;
    }

    private @Nullable Room use(byte @Nullable [] row) {
        if (row == null) {
            return null;
        }
        Room room = unpacked[placeOf(idOf(row))];
        return room != null && room.id() == idOf(row) ? room : keepUnpacked(unpack(row));
    }

    private Room keepUnpacked(Room room) {
        int places = (int) Math.min(MOST_UNPACKED, 16L * Integer.highestOneBit(size));
        if (places > unpacked.length) {
            unpacked = new Room[places];
            lastFound = new long[places];
        }
        unpacked[placeOf(room.id())] = room;
        return room;
    }

    private int placeOf(long id) {
        return (int) HashCommon.mix(id) & (unpacked.length - 1);
    }

    private Iterator<Room> unpacking(Iterator<byte[]> rows) {
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return rows.hasNext();
            }

            @Override
            public Room next() {
                return unpack(rows.next());
            }
        };
    }

    private static byte[] pack(Room room) {
        byte[] name = room.name().getBytes(StandardCharsets.UTF_8);
        Writer out = new Writer().u64(room.id()).u16(name.length).raw(name);
        Entry.write(out, room.withKey(0, ""));
        return out.toBytes();
    }

    private Room unpack(byte[] row) {
        if (amended.containsKey(idOf(row))) {
            return amended.get(idOf(row));
        }
        Reader in = new Reader(row);
        in.skip(nameEnd(row));
        String name = new String(row, NAME_AT, nameEnd(row) - NAME_AT, StandardCharsets.UTF_8);
        return ((Room) Entry.read(in)).withKey(idOf(row), name);
    }

    private static long idOf(byte[] row) {
        return (long) LONGS.get(row, 0);
    }

    private static int nameEnd(byte[] row) {
        return NAME_AT + (((row[Long.BYTES] & 0xff) << 8) | (row[Long.BYTES + 1] & 0xff));
    }

    private static ToIntFunction<byte[]> key(long id) {
        return row -> Long.compare(idOf(row), id);
    }

    private static ToIntFunction<byte[]> key(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return row -> compareName(row, bytes, 0, bytes.length);
    }

    /** As {@link String#compareTo} would. A restore numbers its grants in this order, so it must never change. */
    private static int compareName(byte[] row, byte[] name, int from, int to) {
        int length = nameEnd(row) - NAME_AT;
        int at = Arrays.mismatch(row, NAME_AT, NAME_AT + length, name, from, to);
        return at < 0 || at == Math.min(length, to - from)
                ? length - (to - from)
                : rank(row[NAME_AT + at]) - rank(name[from + at]);
    }

    /** In UTF-16, the characters from U+E000 to U+FFFF come after those beyond them. */
    private static int rank(byte utf8) {
        int value = utf8 & 0xff;
        return value == 0xee || value == 0xef ? value + 0x10 : value;
    }
}
