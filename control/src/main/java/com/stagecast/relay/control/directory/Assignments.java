package com.stagecast.relay.control.directory;

import com.stagecast.relay.core.catalog.Weight;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.log.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The highest generation of each of some seats. */
final class Assignments {
    private final SortedMap<Long, Map<String, Long>> rooms = new TreeMap<>();
    private int size;
    private long weight;

    /** 0 for a seat that it lacks. */
    long generation(Seat seat) {
        Map<String, Long> room = rooms.get(seat.room());
        return room == null ? 0 : room.getOrDefault(seat.participant(), 0L);
    }

    /** Returns the generation that the seat had. */
    long raise(Seat.At to) {
        Seat seat = to.seat();
        long before = generation(seat);
        if (to.generation() > before) {
            rooms.computeIfAbsent(seat.room(), _ -> new HashMap<>()).put(seat.participant(), to.generation());
            if (before == 0) {
                count(seat.participant(), 1);
            }
        }
        return before;
    }

    void remove(Seat seat) {
        Map<String, Long> room = rooms.get(seat.room());
        if (room != null && room.remove(seat.participant()) != null) {
            count(seat.participant(), -1);
            if (room.isEmpty()) {
                rooms.remove(seat.room());
            }
        }
    }

    void removeRoom(long id) {
        Map<String, Long> room = rooms.remove(id);
        if (room != null) {
            room.keySet().forEach(participant -> count(participant, -1));
        }
    }

    void replaceAll(List<Seat.At> seats) {
        rooms.clear();
        size = 0;
        weight = 0;
        seats.forEach(this::raise);
    }

    Set<Long> rooms() {
        return rooms.keySet();
    }

    int size() {
        return size;
    }

    long weight() {
        return weight;
    }

    /** A copy, in no particular order. */
    List<Seat.At> all() {
        List<Seat.At> all = new ArrayList<>(size);
        rooms.forEach((room, seats) ->
                seats.forEach((participant, generation) -> all.add(new Seat(room, participant).at(generation))));
        return all;
    }

    Table<Seat.At> table() {
        return new Table<>(this::all, (out, seat) -> seat.write(out), Seat.At::read, this::replaceAll);
    }

    private void count(String participant, int change) {
        size += change;
        weight += change * Weight.ofAssignment(participant);
    }
}
