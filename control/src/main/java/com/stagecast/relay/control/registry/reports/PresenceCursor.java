package com.stagecast.relay.control.registry.reports;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.protocol.door.Receipt;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A reader's place in a room's comings and goings, written as in {@code _era-east.80~_restore.0~_room.9~east.17}. No
 * cell's name starts with {@code _}. What a cursor does not say is taken to be as it is now.
 */
final class PresenceCursor {
    private static final String ROOM = "_room";
    private static final String RESTORE = "_restore";
    private static final String LEFT = "_left";
    private static final String ERA = "_era-";

    /** In place of a cell's era: the reader's list may lack its listeners. */
    private static final long WAS_SILENT = 0;

    private final Map<String, Long> parts = new TreeMap<>();

    static PresenceCursor parse(String text) {
        PresenceCursor cursor = new PresenceCursor();
        for (String part : text.isEmpty() ? new String[0] : text.split("~", -1)) {
            int dot = part.lastIndexOf('.');
            if (dot < 0 || !part.substring(dot + 1).matches("[0-9]{1,18}")) {
                throw new RefusedException(Problem.INVALID, "the cursor is not one that a page gave");
            }
            cursor.parts.put(part.substring(0, dot), Long.parseLong(part.substring(dot + 1)));
        }
        return cursor;
    }

    /** A room keeps its id when a restore opens it again, but the cells have forgotten it. */
    static PresenceCursor of(long room, long lastRestore) {
        PresenceCursor cursor = new PresenceCursor();
        cursor.parts.putAll(Map.of(ROOM, room, RESTORE, lastRestore));
        return cursor;
    }

    /** 0 stands for now. A cell that a cursor does not name is new: all it has is news. */
    long place(String cell) {
        return parts.getOrDefault(cell, parts.isEmpty() ? 0L : 1L);
    }

    /** The highest generation at which its reader has been told of a departure. */
    long highestDeparture() {
        return parts.getOrDefault(LEFT, 0L);
    }

    void onDeparture(long generation) {
        if (generation > highestDeparture()) {
            parts.put(LEFT, Math.min(generation, Receipt.GENERATION_LIMIT));
        }
    }

    void put(String cell, long era, long place) {
        parts.put(ERA + cell, era);
        parts.put(cell, place);
    }

    void putSilent(String cell, long place) {
        put(cell, WAS_SILENT, Math.max(1, place));
    }

    /** Whether its reader cannot go on to a later cursor by events alone. A cell that is removed reports nobody as gone. */
    boolean breaksBefore(PresenceCursor next) {
        return parts.entrySet().stream().anyMatch(part -> {
            String name = part.getKey();
            Long later = next.parts.get(name);
            boolean mayChange = !name.startsWith("_")
                    || name.equals(LEFT)
                    || (name.startsWith(ERA) && Objects.equals(later, WAS_SILENT));
            return later == null || !(mayChange || later.equals(part.getValue()));
        });
    }

    @Override
    public String toString() {
        return parts.entrySet().stream()
                .map(part -> part.getKey() + "." + part.getValue())
                .collect(Collectors.joining("~"));
    }
}
