package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.registry.CellSurvey.Replies;
import com.stagecast.relay.control.uplink.CellRecords.Seat;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.catalog.Room;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Answers questions about a room's listeners, whom only the cells know, by merging what the cells reply. */
final class ListenerReads {
    /** A cell that a listener has left keeps the entry for a while, but no live server there claims it. */
    private static final BinaryOperator<Read.Listener> NEWER = BinaryOperator.maxBy(
            Comparator.<Read.Listener, Boolean>comparing(each -> !each.server().isEmpty())
                    .thenComparingLong(Read.Listener::generation));

    private final Cells survey;

    ListenerReads(Cells survey) {
        this.survey = survey;
    }

    void counts(Room room, Consumer<Read.Counts> done) {
        ask(new Question.Count(room.id()), Math::max, replies -> {
            List<Read.CellCount> cells = replies.byCell().entrySet().stream()
                    .map(each -> new Read.CellCount(each.getKey(), each.getValue()))
                    .toList();
            done.accept(new Read.Counts(
                    cells.stream().mapToLong(Read.CellCount::listeners).sum(), cells, replies.silentCells()));
        });
    }

    void assignment(Room room, String participant, Consumer<Read.Assignment> done) {
        ask(new Question.Find(room.id(), participant), ListenerReads::both, replies -> {
            Read.Listener found = newest(replies).getOrDefault(participant, new Read.Listener(participant, "", 0, ""));
            done.accept(new Read.Assignment(
                    participant, found.cell(), found.generation(), found.server(), replies.silentCells()));
        });
    }

    /** Each cell gives its first {@code limit} names, among which are the first {@code limit} of all. */
    void listeners(Room room, String after, int limit, Consumer<Read.ListenerPage> done) {
        ask(new Question.Listeners(room.id(), after, limit), ListenerReads::both, replies -> {
            List<Read.Listener> page = newest(replies).tailMap(after, false).values().stream()
                    .limit(limit)
                    .toList();
            String next = page.size() == limit ? page.getLast().participant() : "";
            done.accept(new Read.ListenerPage(page, next, replies.silentCells()));
        });
    }

    private <R> void ask(Question<R> question, BinaryOperator<R> merge, Consumer<Replies<R>> done) {
        survey.<R>ask(_ -> question, first -> SecondLook.takeIfNeeded(survey, question, first, merge, done));
    }

    private static List<Seat> both(List<Seat> later, List<Seat> earlier) {
        return Stream.concat(later.stream(), earlier.stream()).toList();
    }

    private static NavigableMap<String, Read.Listener> newest(Replies<List<Seat>> replies) {
        NavigableMap<String, Read.Listener> byName = new TreeMap<>();
        replies.byCell()
                .forEach((cell, seats) -> seats.forEach(seat -> byName.merge(
                        seat.participant(),
                        new Read.Listener(seat.participant(), cell, seat.generation(), seat.server()),
                        NEWER)));
        return byName;
    }
}
