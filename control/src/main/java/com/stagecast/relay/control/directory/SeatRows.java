package com.stagecast.relay.control.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.core.directory.Seat;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * A table with a row of numbers for each seat. Finding a row in a full cell's table costs two cache misses, where maps of objects
 * cost six, and the collector has nothing to trace or move. A row is named by its place, which is good until it is removed.
 *
 * <pre>room (8) | the room's previous row (4) | its next row (4) | hash (4) | the name's length (4) | fields (8 each) | name</pre>
 */
public final class SeatRows {
    public static final int NONE = 0;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int PREVIOUS_AT = 8;
    private static final int NEXT_AT = 12;
    private static final int HASH_AT = 16;
    private static final int LENGTH_AT = 20;
    private static final int FIELDS_AT = 24;
    private static final int USUAL_NAME_BYTES = 36;
    private static final int PAGE_WORDS = 1 << 13;

    private final int nameAt;
    private final Long2IntOpenHashMap firstOfRoom = new Long2IntOpenHashMap();

    /** Removed rows by their size, each linked to the next. */
    private final Int2IntOpenHashMap firstFree = new Int2IntOpenHashMap();

    private byte[][] pages = {};

    /** An open-addressed index. A slot holds a row below its hash, so that a probe touches no other seat's row. */
    private long[] slots = new long[16];

    private int end = 1;
    private int size;

    @SuppressWarnings("UnusedVariable") // or the compiler would drop the reads
    private long prefetched;

    public SeatRows(int fields) {
        nameAt = FIELDS_AT + fields * Long.BYTES;
    }

    /** Its row, or {@link #NONE}. */
    public int find(Seat seat) {
        if (size == 0) {
            return NONE;
        }
        return (int) slots[slotOf(seat.room(), seat.name(), seat.tableHash())];
    }

    /**
     * Brings some seats' rows into the processor's cache. The reads of each pass do not depend on each other, so their misses
     * overlap, where look-ups would take them one at a time.
     */
    public void prefetch(List<Seat> seats) {
        int[] hashes = new int[seats.size()];
        for (int i = 0; i < hashes.length; i++) {
            hashes[i] = seats.get(i).tableHash();
        }
        int mask = slots.length - 1;
        long read = 0;
        for (int hash : hashes) {
            read += slots[hash & mask];
        }
        int[] found = new int[hashes.length];
        int count = 0;
        for (int hash : hashes) {
            int slot = hash & mask;
            while (slots[slot] != 0 && hashIn(slots[slot]) != hash) {
                slot = (slot + 1) & mask;
            }
            if (slots[slot] != 0) {
                found[count++] = (int) slots[slot];
            }
        }
        for (int i = 0; i < count; i++) {
            byte[] page = page(found[i]);
            int start = start(found[i]);
            read += page[start]
                    + page[start + nameAt - 1]
                    + page[Math.min(page.length - 1, start + nameAt + USUAL_NAME_BYTES)];
        }
        prefetched += read;
    }

    /** A new row's fields are 0. */
    public int findOrAdd(Seat seat) {
        byte[] name = seat.name();
        int hash = seat.tableHash();
        int slot = slotOf(seat.room(), name, hash);
        if (slots[slot] != 0) {
            return (int) slots[slot];
        }
        int row = allocate(words(name.length));
        LONG.set(page(row), start(row), seat.room());
        setInt(row, HASH_AT, hash);
        setInt(row, LENGTH_AT, name.length);
        System.arraycopy(name, 0, page(row), start(row) + nameAt, name.length);
        link(row, firstOfRoom.put(seat.room(), row));
        slots[slot] = (long) hash << 32 | row;
        if (++size > slots.length / 2) {
            grow();
        }
        return row;
    }

    public void remove(int row) {
        long room = room(row);
        int previous = getInt(row, PREVIOUS_AT);
        int next = getInt(row, NEXT_AT);
        link(previous, next);
        if (previous == NONE && next == NONE) {
            firstOfRoom.remove(room);
        } else if (previous == NONE) {
            firstOfRoom.put(room, next);
        }
        unindex(row);
        int words = words(getInt(row, LENGTH_AT));
        Arrays.fill(page(row), start(row), start(row) + words * Long.BYTES, (byte) 0);
        setInt(row, NEXT_AT, firstFree.put(words, row));
        if (--size == 0) {
            clear();
        }
    }

    public void clear() {
        firstOfRoom.clear();
        firstFree.clear();
        pages = new byte[0][];
        slots = new long[16];
        end = 1;
        size = 0;
    }

    public long get(int row, int field) {
        return (long) LONG.get(page(row), start(row) + FIELDS_AT + field * Long.BYTES);
    }

    public void set(int row, int field, long value) {
        LONG.set(page(row), start(row) + FIELDS_AT + field * Long.BYTES, value);
    }

    public Seat seat(int row) {
        return new Seat(room(row), new String(page(row), start(row) + nameAt, getInt(row, LENGTH_AT), UTF_8));
    }

    public int size() {
        return size;
    }

    /** The rooms that have a row. */
    public Set<Long> rooms() {
        return Collections.unmodifiableSet(firstOfRoom.keySet());
    }

    /** A copy. */
    public IntList rowsOf(long room) {
        IntList rows = new IntArrayList();
        for (int row = firstOfRoom.get(room); row != NONE; row = getInt(row, NEXT_AT)) {
            rows.add(row);
        }
        return rows;
    }

    /** A copy, in the order in which they lie in memory. */
    public int[] rows() {
        int[] rows = new int[size];
        int count = 0;
        for (long slot : slots) {
            if (slot != 0) {
                rows[count++] = (int) slot;
            }
        }
        Arrays.sort(rows);
        return rows;
    }

    /** A copy from which another thread can read the present {@link #rows}, but in which it can find none. */
    SeatRows frozen() {
        SeatRows copy = new SeatRows((nameAt - FIELDS_AT) / Long.BYTES);
        copy.pages = Arrays.stream(pages).map(byte[]::clone).toArray(byte[][]::new);
        return copy;
    }

    /** The slot that has the seat, or else the empty one in which it belongs. */
    private int slotOf(long room, byte[] name, int hash) {
        int mask = slots.length - 1;
        int slot = hash & mask;
        while (slots[slot] != 0 && !(hashIn(slots[slot]) == hash && holds((int) slots[slot], room, name))) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private boolean holds(int row, long room, byte[] name) {
        int from = start(row) + nameAt;
        return room(row) == room && Arrays.equals(page(row), from, from + getInt(row, LENGTH_AT), name, 0, name.length);
    }

    /** Moves later slots back over the gap, unless that would put one before its hash. */
    private void unindex(int row) {
        int mask = slots.length - 1;
        int gap = getInt(row, HASH_AT) & mask;
        while ((int) slots[gap] != row) {
            gap = (gap + 1) & mask;
        }
        for (int slot = (gap + 1) & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
            if (((slot - hashIn(slots[slot])) & mask) >= ((slot - gap) & mask)) {
                slots[gap] = slots[slot];
                gap = slot;
            }
        }
        slots[gap] = 0;
    }

    private void grow() {
        long[] larger = new long[2 * slots.length];
        int mask = larger.length - 1;
        for (long each : slots) {
            if (each != 0) {
                int slot = hashIn(each) & mask;
                while (larger[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                larger[slot] = each;
            }
        }
        slots = larger;
    }

    private int allocate(int words) {
        int free = firstFree.get(words);
        if (free != NONE) {
            firstFree.put(words, getInt(free, NEXT_AT));
            return free;
        }
        if (end + words > pages.length * PAGE_WORDS) {
            end = Math.max(end, pages.length * PAGE_WORDS);
            pages = Arrays.copyOf(pages, pages.length + 1);
            pages[pages.length - 1] = new byte[PAGE_WORDS * Long.BYTES];
        }
        end += words;
        return end - words;
    }

    private void link(int previous, int next) {
        if (previous != NONE) {
            setInt(previous, NEXT_AT, next);
        }
        if (next != NONE) {
            setInt(next, PREVIOUS_AT, previous);
        }
    }

    private int words(int nameLength) {
        return Math.ceilDiv(nameAt + nameLength, Long.BYTES);
    }

    private long room(int row) {
        return (long) LONG.get(page(row), start(row));
    }

    private int getInt(int row, int at) {
        return (int) INT.get(page(row), start(row) + at);
    }

    private void setInt(int row, int at, int value) {
        INT.set(page(row), start(row) + at, value);
    }

    private byte[] page(int row) {
        return pages[row / PAGE_WORDS];
    }

    private static int start(int row) {
        return row % PAGE_WORDS * Long.BYTES;
    }

    private static int hashIn(long slot) {
        return (int) (slot >>> 32);
    }
}
