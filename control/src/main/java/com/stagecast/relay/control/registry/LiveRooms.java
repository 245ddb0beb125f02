package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.catalog.Room;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds which of some rooms may have listeners. A room counts unless each of its cells has said that it has none, and no
 * other has any who are yet to move.
 */
final class LiveRooms {
    /** Each room takes a question to the cells, and this many are open at once. */
    private static final int BATCH = 128;

    /** Any beyond these count as live, so that a drain is answered in time even across regions. */
    private static final int MAX_ASKED = 8 * BATCH;

    private final Set<Long> live = new HashSet<>();
    private final CellSurvey survey;
    private final Consumer<Set<Long>> done;
    private int awaited;
    private boolean metSilence;

    private LiveRooms(CellSurvey survey, Consumer<Set<Long>> done) {
        this.survey = survey;
        this.done = done;
    }

    /** Calls back with the rooms' ids. */
    static void among(List<Room> rooms, CellSurvey survey, Consumer<Set<Long>> done) {
        LiveRooms found = new LiveRooms(survey, done);
        rooms.forEach(room -> found.live.add(room.id()));
        found.ask(rooms.stream()
                .sorted(Comparator.comparingInt(room -> room.cells().size()))
                .limit(MAX_ASKED)
                .toList());
    }

    /** A cell that does not answer would hold up every batch for a second, so its first is the last. */
    private void ask(List<Room> rooms) {
        if (rooms.isEmpty() || metSilence) {
            done.accept(live);
            return;
        }
        List<Room> batch = rooms.subList(0, Math.min(rooms.size(), BATCH));
        awaited = batch.size();
        for (Room room : batch) {
            survey.<Long>ask(_ -> new Question.Count(room.id()), counts -> {
                metSilence |= !counts.silentCells().isEmpty();
                if (counts.byCell().keySet().containsAll(room.cells())
                        && counts.byCell().values().stream().allMatch(listeners -> listeners == 0)) {
                    live.remove(room.id());
                }
                if (--awaited == 0) {
                    ask(rooms.subList(batch.size(), rooms.size()));
                }
            });
        }
    }
}
