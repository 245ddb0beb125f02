package com.stagecast.relay.control.directory;

import com.stagecast.relay.core.catalog.Weight;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.log.Table;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.AbstractList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The highest generation of each of some seats. */
final class Assignments {
    private static final int GENERATION = 0;

    private final SeatRows rows = new SeatRows(1);
    private final Long2IntOpenHashMap sizeByRoom = new Long2IntOpenHashMap();
    private long weight;

    /** 0 for a seat that it lacks. */
    long generation(Seat seat) {
        int row = rows.find(seat);
        return row == SeatRows.NONE ? 0 : rows.get(row, GENERATION);
    }

    /** Returns the generation that the seat had. */
    long raise(Seat.At to) {
        if (to.generation() == 0) {
            return generation(to.seat());
        }
        int row = rows.findOrAdd(to.seat());
        long before = rows.get(row, GENERATION);
        rows.set(row, GENERATION, Math.max(before, to.generation()));
        if (before == 0) {
            weight += Weight.ofAssignment(to.seat().participant());
            sizeByRoom.addTo(to.seat().room(), 1);
        }
        return before;
    }

    void prefetch(List<Seat> seats) {
        rows.prefetch(seats);
    }

    void remove(Seat seat) {
        int row = rows.find(seat);
        if (row != SeatRows.NONE) {
            removeRow(row);
        }
    }

    void removeRoom(long id) {
        rows.rowsOf(id).forEach(this::removeRow);
    }

    void replaceAll(List<Seat.At> seats) {
        rows.clear();
        sizeByRoom.clear();
        weight = 0;
        seats.forEach(this::raise);
    }

    Set<Long> rooms() {
        return rows.rooms();
    }

    Stream<Seat> seats(long room) {
        return rows.rowsOf(room).intStream().mapToObj(rows::seat);
    }

    int size() {
        return rows.size();
    }

    int size(long room) {
        return sizeByRoom.get(room);
    }

    long weight() {
        return weight;
    }

    /** A copy, in no particular order. Its elements are made as they are read, which may be on another thread. */
    List<Seat.At> all() {
        SeatRows frozen = rows.frozen();
        int[] all = rows.rows();
        return new AbstractList<>() {
            @Override
            public Seat.At get(int index) {
                return frozen.seat(all[index]).at(frozen.get(all[index], GENERATION));
            }

            @Override
            public int size() {
                return all.length;
            }
        };
    }

    Table<Seat.At> table() {
        return new Table<>(this::all, (out, seat) -> seat.write(out), Seat.At::read, this::replaceAll);
    }

    private void removeRow(int row) {
        Seat seat = rows.seat(row);
        weight -= Weight.ofAssignment(seat.participant());
        if (sizeByRoom.addTo(seat.room(), -1) == 1) {
            sizeByRoom.remove(seat.room());
        }
        rows.remove(row);
    }
}
