package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.uplink.PresenceLog.Event;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Makes one page of a room's comings and goings.
 *
 * <p>Its reader keeps each participant's event with the highest generation. So a departure from one cell would hide an older
 * seat in another: a second device, or the seat of one who called a move off. The cells are therefore asked how those on the
 * page stand, and such a seat has its mark raised above the departure. That makes an event, for this reader and every other.
 */
final class PresenceRead {
    private final CellSurvey survey;
    private final long room;
    private final PresenceCursor from;
    private final PresenceCursor next;
    private final Consumer<Read.PresencePage> done;
    private final List<Read.Presence> events = new ArrayList<>();
    private final SortedSet<String> silent = new TreeSet<>();
    private boolean overflowed;

    PresenceRead(CellSurvey survey, long room, long lastRestore, String cursor, Consumer<Read.PresencePage> done) {
        this.survey = survey;
        this.room = room;
        this.done = done;
        from = PresenceCursor.parse(cursor);
        next = PresenceCursor.of(room, lastRestore);
    }

    void start() {
        survey.ask(cell -> new Question.Presence(room, from.place(cell)), this::onPages);
    }

    private void onPages(CellSurvey.Replies<Question.Presence.Reply> replies) {
        silent.addAll(replies.silentCells());
        silent.forEach(cell -> next.putSilent(cell, from.place(cell)));
        replies.byCell().forEach((cell, reply) -> {
            next.put(cell, reply.era(), reply.page().next());
            overflowed |= reply.page().missed();
            reply.page().events().forEach(event -> events.add(inCell(cell, event)));
        });
        List<Seat.At> named =
                events.stream().map(event -> mark(event, 0)).distinct().toList();
        Map<String, List<Seat.At>> toAll = new TreeMap<>();
        replies.byCell().keySet().forEach(cell -> toAll.put(cell, named));
        ask(toAll.size() > 1 ? toAll : Map.of(), this::onStanding);
    }

    private void onStanding(List<Read.Presence> standing) {
        Map<String, List<Read.Presence>> onPage = departures(events);
        Map<String, List<Read.Presence>> earlier = departures(standing);
        Map<String, List<Seat.At>> raised = new TreeMap<>();
        for (Read.Presence seat : standing) {
            // A seat with no claim is raised too: the departure may be forgotten by the time that it is claimed again.
            long hiddenUpTo =
                    Math.max(highestElsewhere(onPage, seat), seat.present() ? highestElsewhere(earlier, seat) : 0);
            if (seat.generation() <= hiddenUpTo) {
                raised.computeIfAbsent(seat.cell(), _ -> new ArrayList<>()).add(mark(seat, hiddenUpTo + 1));
            }
        }
        ask(raised, this::finish);
    }

    /** The next page has the events of the raised marks too, but nobody who stays should be absent until then. */
    private void finish(List<Read.Presence> raised) {
        raised.stream().filter(Read.Presence::present).forEach(events::add);
        done.accept(new Read.PresencePage(
                events, next.toString(), overflowed || from.breaksBefore(next), List.copyOf(silent)));
    }

    /** Asks {@link Question.Marks}, in as many datagrams as it takes. */
    private void ask(Map<String, List<Seat.At>> marksByCell, Consumer<List<Read.Presence>> then) {
        List<Map<String, Question<List<Event>>>> questions = new ArrayList<>();
        marksByCell.forEach((cell, marks) -> DirectoryMessage.inParts(marks)
                .forEach(part -> questions.add(Map.of(cell, new Question.Marks(room, part)))));
        List<CellSurvey.Replies<List<Event>>> gathered = new ArrayList<>();
        if (questions.isEmpty()) {
            then.accept(List.of());
        }
        questions.forEach(question -> survey.askFurther(question, replies -> {
            gathered.add(replies);
            if (gathered.size() == questions.size()) {
                then.accept(standing(gathered));
            }
        }));
    }

    private List<Read.Presence> standing(List<CellSurvey.Replies<List<Event>>> gathered) {
        List<Read.Presence> standing = new ArrayList<>();
        for (CellSurvey.Replies<List<Event>> replies : gathered) {
            replies.byCell().forEach((cell, seats) -> seats.forEach(seat -> standing.add(inCell(cell, seat))));
            if (replies.byCell().isEmpty()) {
                silent.addAll(replies.silentCells());
                replies.silentCells().forEach(cell -> next.putSilent(cell, next.place(cell)));
            }
        }
        return standing;
    }

    private static Map<String, List<Read.Presence>> departures(List<Read.Presence> among) {
        return among.stream()
                .filter(each -> !each.present())
                .collect(Collectors.groupingBy(Read.Presence::participant));
    }

    private static long highestElsewhere(Map<String, List<Read.Presence>> departures, Read.Presence seat) {
        return departures.getOrDefault(seat.participant(), List.of()).stream()
                .filter(departure -> !departure.cell().equals(seat.cell()))
                .mapToLong(Read.Presence::generation)
                .max()
                .orElse(0);
    }

    private Seat.At mark(Read.Presence of, long generation) {
        return new Seat(room, of.participant()).at(generation);
    }

    private static Read.Presence inCell(String cell, Event event) {
        return new Read.Presence(event.participant(), event.generation(), event.present(), cell);
    }
}
