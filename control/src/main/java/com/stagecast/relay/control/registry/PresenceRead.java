package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.uplink.CellRecords.Standing;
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
import java.util.stream.Stream;

/**
 * Makes one page of a room's comings and goings.
 *
 * <p>Its reader keeps each participant's event with the highest generation. So a departure from one cell would hide an older
 * seat in another: a second device, or the seat of one who called a move off. The cells are therefore asked how those on the
 * page stand, and such a seat has its mark raised above the departure. That makes an event, for this reader and every other.
 * A cell that has forgotten somebody says how high the departure may have been, and the cursor how high this reader has seen one.
 */
final class PresenceRead {
    private final Cells survey;
    private final long room;
    private final PresenceCursor from;
    private final PresenceCursor next;
    private final Consumer<Read.PresencePage> done;
    private final List<Read.Presence> events = new ArrayList<>();
    private final SortedSet<String> silent = new TreeSet<>();
    private boolean overflowed;

    private record Held(String cell, Standing standing) {
        Read.Presence asEvent() {
            return new Read.Presence(standing.participant(), standing.mark(), standing.present(), cell);
        }
    }

    PresenceRead(Cells survey, long room, long lastRestore, String cursor, Consumer<Read.PresencePage> done) {
        this.survey = survey;
        this.room = room;
        this.done = done;
        from = PresenceCursor.parse(cursor);
        next = PresenceCursor.of(room, lastRestore);
        next.onDeparture(from.highestDeparture());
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
        events.stream().filter(event -> !event.present()).forEach(event -> next.onDeparture(event.generation()));
        List<Seat.At> named =
                events.stream().map(event -> mark(event, 0)).distinct().toList();
        Map<String, List<Seat.At>> toAll = new TreeMap<>();
        replies.byCell().keySet().forEach(cell -> toAll.put(cell, named));
        ask(toAll.size() > 1 ? toAll : Map.of(), this::onStanding);
    }

    private void onStanding(List<Held> standing) {
        Map<String, List<Read.Presence>> onPage = departures(events.stream());
        Map<String, List<Read.Presence>> earlier = departures(standing.stream().map(this::asSeen));
        Map<String, List<Seat.At>> toRaise = new TreeMap<>();
        for (Held held : standing) {
            if (held.standing().isForgotten()) {
                continue;
            }
            Read.Presence seat = held.asEvent();
            long leftAt = highestElsewhere(onPage, seat);
            // A seat with no claim is raised too: the departure may be forgotten by the time that it is claimed again.
            long hiddenUpTo = Math.max(leftAt, seat.present() ? highestElsewhere(earlier, seat) : 0);
            if (seat.generation() <= hiddenUpTo) {
                toRaise.computeIfAbsent(seat.cell(), _ -> new ArrayList<>()).add(mark(seat, hiddenUpTo + 1));
            } else if (held.standing().generation() <= leftAt) {
                restate(held); // It may have been raised before this reader began, and a list shows no marks.
            }
        }
        ask(toRaise, raised -> {
            raised.forEach(this::restate); // The next page has these too, but they should not be absent until then.
            boolean missed = overflowed || from.breaksBefore(next);
            done.accept(new Read.PresencePage(events, next.toString(), missed, List.copyOf(silent)));
        });
    }

    private Read.Presence asSeen(Held held) {
        Read.Presence event = held.asEvent();
        return held.standing().isForgotten()
                ? new Read.Presence(
                        event.participant(), Math.min(event.generation(), from.highestDeparture()), false, event.cell())
                : event;
    }

    private void restate(Held held) {
        if (held.standing().present()) {
            events.add(held.asEvent());
        }
    }

    /** Asks {@link Question.Marks}, in as many datagrams as it takes. */
    private void ask(Map<String, List<Seat.At>> marksByCell, Consumer<List<Held>> then) {
        List<Map<String, Question<List<Standing>>>> questions = new ArrayList<>();
        marksByCell.forEach((cell, marks) -> DirectoryMessage.inParts(marks)
                .forEach(part -> questions.add(Map.of(cell, new Question.Marks(room, part)))));
        List<CellSurvey.Replies<List<Standing>>> gathered = new ArrayList<>();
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

    private List<Held> standing(List<CellSurvey.Replies<List<Standing>>> gathered) {
        List<Held> standing = new ArrayList<>();
        for (CellSurvey.Replies<List<Standing>> replies : gathered) {
            replies.byCell().forEach((cell, seats) -> seats.forEach(seat -> standing.add(new Held(cell, seat))));
            if (replies.byCell().isEmpty()) {
                silent.addAll(replies.silentCells());
                replies.silentCells().forEach(cell -> next.putSilent(cell, next.place(cell)));
            }
        }
        return standing;
    }

    private static Map<String, List<Read.Presence>> departures(Stream<Read.Presence> among) {
        return among.filter(each -> !each.present()).collect(Collectors.groupingBy(Read.Presence::participant));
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
