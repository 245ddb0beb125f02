package com.stagecast.relay.core.catalog;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Every record of a {@link Catalog} at one moment, with the rooms still packed. It never changes, so any thread may go through it. */
public final class Records extends AbstractCollection<Entry> {
    final List<Entry> others;
    final RoomTable rooms;

    Records(List<Entry> others, RoomTable rooms) {
        this.others = others;
        this.rooms = rooms;
    }

    /** This is the slow part of replacing a catalog. */
    public static Records of(Stream<? extends Entry> entries) {
        List<Entry> others = new ArrayList<>();
        RoomTable.Builder rooms = new RoomTable.Builder();
        entries.forEachOrdered(entry -> {
            if (entry instanceof Room room) {
                rooms.add(room);
            } else {
                others.add(entry);
            }
        });
        return new Records(others, rooms.build());
    }

    @Override
    public int size() {
        return others.size() + rooms.size();
    }

    @Override
    public Iterator<Entry> iterator() {
        Predicate<Entry> followsRooms = entry -> entry instanceof RemovedParticipant || entry instanceof Denial;
        Stream<Entry> first = Stream.concat(others.stream().filter(followsRooms.negate()), rooms.stream());
        return Stream.concat(first, others.stream().filter(followsRooms)).iterator();
    }
}
