package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.uplink.CellRecords.Seat;
import com.stagecast.relay.control.uplink.PresenceLog;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.catalog.Room;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Answers questions about a room's listeners, whom only the cells know, by merging what the cells reply. */
final class ListenerReads {
    /** A cell that a listener has left keeps the entry for a while, but no live server there claims it. */
    private static final BinaryOperator<Read.Listener> NEWER = BinaryOperator.maxBy(
            Comparator.<Read.Listener, Boolean>comparing(each -> !each.server().isEmpty())
                    .thenComparingLong(Read.Listener::generation));

    /** No cell can have this name. It is written like a cell's place, so a member of an older build passes over it. */
    private static final String ROOM_KEY = "_room";

    private final CellSurvey survey;

    ListenerReads(CellSurvey survey) {
        this.survey = survey;
    }

    void counts(Room room, Consumer<Read.Counts> done) {
        survey.<Long>ask(_ -> new Question.Count(room.id()), replies -> {
            List<Read.CellCount> cells = replies.byCell().entrySet().stream()
                    .map(each -> new Read.CellCount(each.getKey(), each.getValue()))
                    .toList();
            done.accept(new Read.Counts(
                    cells.stream().mapToLong(Read.CellCount::listeners).sum(), cells, replies.silentCells()));
        });
    }

    void assignment(Room room, String participant, Consumer<Read.Assignment> done) {
        survey.<List<Seat>>ask(_ -> new Question.Find(room.id(), participant), replies -> {
            Read.Listener found = newest(replies).getOrDefault(participant, new Read.Listener(participant, "", 0, ""));
            done.accept(new Read.Assignment(
                    participant, found.cell(), found.generation(), found.server(), replies.silentCells()));
        });
    }

    /** Each cell gives its first {@code limit} names, among which are the first {@code limit} of all. */
    void listeners(Room room, String after, int limit, Consumer<Read.ListenerPage> done) {
        survey.<List<Seat>>ask(_ -> new Question.Listeners(room.id(), after, limit), replies -> {
            List<Read.Listener> page = newest(replies).tailMap(after, false).values().stream()
                    .limit(limit)
                    .toList();
            String next = page.size() == limit ? page.getLast().participant() : "";
            done.accept(new Read.ListenerPage(page, next, replies.silentCells()));
        });
    }

    /**
     * The cursor holds the room's id and a place for each cell, as in {@code _room.9~east.17~west.4}. One without the id
     * is taken to be of this room. Neither a room that ends nor a cell that is removed reports its listeners as gone.
     */
    void presence(Room room, String cursor, Consumer<Read.PresencePage> done) {
        Map<String, Long> places = parse(cursor);
        boolean otherRoom = places.getOrDefault(ROOM_KEY, room.id()) != room.id();
        // A cell that a cursor does not name is new, or was silent when the reader began: all it has is news.
        long unnamed = cursor.isEmpty() ? 0 : 1;
        survey.<PresenceLog.Page>ask(
                cell -> new Question.Presence(room.id(), places.getOrDefault(cell, unnamed)), replies -> {
                    List<Read.Presence> events = new ArrayList<>();
                    Map<String, Long> next = new TreeMap<>(Map.of(ROOM_KEY, room.id()));
                    replies.silentCells().forEach(cell -> next.put(cell, places.getOrDefault(cell, 1L)));
                    replies.byCell().forEach((cell, page) -> {
                        next.put(cell, page.next());
                        page.events()
                                .forEach(each -> events.add(new Read.Presence(
                                        each.participant(), each.generation(), each.present(), cell)));
                    });
                    boolean cellGone = !next.keySet().containsAll(places.keySet());
                    done.accept(new Read.PresencePage(
                            events,
                            next.entrySet().stream()
                                    .map(each -> each.getKey() + "." + each.getValue())
                                    .collect(Collectors.joining("~")),
                            otherRoom
                                    || cellGone
                                    || replies.byCell().values().stream().anyMatch(PresenceLog.Page::missed),
                            replies.silentCells()));
                });
    }

    private static Map<String, Long> parse(String cursor) {
        Map<String, Long> places = new TreeMap<>();
        for (String place : cursor.isEmpty() ? new String[0] : cursor.split("~", -1)) {
            int dot = place.lastIndexOf('.');
            if (dot < 0 || !place.substring(dot + 1).matches("[0-9]{1,18}")) {
                throw new RefusedException(Problem.INVALID, "the cursor is not one that a page gave");
            }
            places.put(place.substring(0, dot), Long.parseLong(place.substring(dot + 1)));
        }
        return places;
    }

    private static NavigableMap<String, Read.Listener> newest(CellSurvey.Replies<List<Seat>> replies) {
        NavigableMap<String, Read.Listener> byName = new TreeMap<>();
        replies.byCell()
                .forEach((cell, seats) -> seats.forEach(seat -> byName.merge(
                        seat.participant(),
                        new Read.Listener(seat.participant(), cell, seat.generation(), seat.server()),
                        NEWER)));
        return byName;
    }
}
