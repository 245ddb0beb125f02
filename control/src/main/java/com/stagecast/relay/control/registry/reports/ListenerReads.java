package com.stagecast.relay.control.registry.reports;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.registry.watch.CellSurvey.Replies;
import com.stagecast.relay.control.registry.watch.Cells;
import com.stagecast.relay.control.uplink.CellRecords.Entry;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.directory.Generations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Answers questions about a room's listeners, whom only the cells know, by merging what the cells reply. */
final class ListenerReads {
    /** A cell that a listener has left keeps the assignment for a while, but no server there claims it. */
    private static final Comparator<Found> NEWEST_FIRST = Comparator.<Found, Boolean>comparing(Found::isClaimed)
            .thenComparingLong(found -> found.entry().generation())
            .thenComparing(found -> found.entry().hears())
            .reversed();

    private final Cells survey;

    private record Found(String cell, Entry entry) {
        boolean isClaimed() {
            return !entry.server().isEmpty();
        }

        /**
         * A cell has one seat for a participant, and a device that has just moved has left its older one. An older seat that lasts is
         * that of another app, which has shown the same receipt without marking it as restored.
         */
        boolean supersedes(Found older) {
            return cell.equals(older.cell)
                    || (entry.isRecent() && Generations.areOfOneDevice(entry.generation(), older.entry.generation()));
        }

        Read.Listener asListener() {
            return new Read.Listener(entry.participant(), cell, entry.generation(), entry.server());
        }
    }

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
            List<Found> all = byParticipant(replies).getOrDefault(participant, List.of());
            Read.Listener newest = all.isEmpty()
                    ? new Read.Listener(participant, "", 0, "")
                    : all.getFirst().asListener();
            done.accept(new Read.Assignment(
                    participant,
                    newest.cell(),
                    newest.generation(),
                    newest.server(),
                    seats(all),
                    replies.silentCells()));
        });
    }

    /** Each cell gives its first {@code limit} names, among which are the first {@code limit} of all. */
    void listeners(Room room, String after, int limit, Consumer<Read.ListenerPage> done) {
        ask(new Question.Listeners(room.id(), after, limit), ListenerReads::both, replies -> {
            List<List<Found>> participants = byParticipant(replies).tailMap(after, false).values().stream()
                    .limit(limit)
                    .toList();
            List<Read.Listener> page =
                    participants.stream().flatMap(all -> seats(all).stream()).toList();
            String next = participants.size() == limit
                    ? participants.getLast().getFirst().entry().participant()
                    : "";
            done.accept(new Read.ListenerPage(page, next, replies.silentCells()));
        });
    }

    private <R> void ask(Question<R> question, BinaryOperator<R> merge, Consumer<Replies<R>> done) {
        survey.<R>ask(_ -> question, first -> SecondLook.takeIfNeeded(survey, question, first, merge, done));
    }

    private static List<Entry> both(List<Entry> later, List<Entry> earlier) {
        return Stream.concat(later.stream(), earlier.stream()).toList();
    }

    /** Each participant's entries, newest first. */
    private static NavigableMap<String, List<Found>> byParticipant(Replies<List<Entry>> replies) {
        NavigableMap<String, List<Found>> byName = new TreeMap<>();
        replies.byCell()
                .forEach((cell, entries) ->
                        entries.forEach(entry -> byName.computeIfAbsent(entry.participant(), _ -> new ArrayList<>())
                                .add(new Found(cell, entry))));
        byName.values().forEach(all -> all.sort(NEWEST_FIRST));
        return byName;
    }

    /** The seats to show of one participant, oldest first. A join that may have been abandoned is shown only if no seat hears. */
    private static List<Read.Listener> seats(List<Found> newestFirst) {
        boolean anyHears = newestFirst.stream().anyMatch(found -> found.entry().hears());
        List<Found> shown = new ArrayList<>();
        for (Found found : newestFirst) {
            if (found.isClaimed()
                    && found.entry().hears() == anyHears
                    && shown.stream().noneMatch(newer -> newer.supersedes(found))) {
                shown.addFirst(found);
            }
        }
        return shown.stream().map(Found::asListener).toList();
    }
}
