package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.catalog.Room;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Finds which of some rooms may have listeners. A room counts unless each of its cells has said that it has none. */
final class LiveRooms {
    /** Each room takes a question to the cells. Any beyond these count as live. */
    private static final int MAX_ASKED = 128;

    private final Set<Long> live = new HashSet<>();
    private int awaited;

    private LiveRooms() {}

    /** Calls back with the rooms' ids. */
    static void among(List<Room> rooms, CellSurvey survey, Consumer<Set<Long>> done) {
        LiveRooms found = new LiveRooms();
        rooms.forEach(room -> found.live.add(room.id()));
        List<Room> asked = rooms.subList(0, Math.min(rooms.size(), MAX_ASKED));
        found.awaited = asked.size();
        if (asked.isEmpty()) {
            done.accept(found.live);
        }
        for (Room room : asked) {
            survey.<Long>ask(_ -> new Question.Count(room.id()), counts -> {
                if (room.cells().stream().allMatch(cell -> counts.byCell().getOrDefault(cell, 1L) == 0)) {
                    found.live.remove(room.id());
                }
                if (--found.awaited == 0) {
                    done.accept(found.live);
                }
            });
        }
    }
}
