package com.stagecast.relay.control.registry.reports;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.registry.watch.CellSurvey;
import com.stagecast.relay.control.registry.watch.Cells;
import com.stagecast.relay.control.uplink.CellRecords;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one page of a room's comings and goings.
 *
 * <p>A reader may keep just one event for each participant: the last, or the one with the highest generation. A departure from one
 * cell must then not hide a seat in another. So each seat that such a participant still has is reported again at the end of the
 * page, and no event has a lower generation than a departure that came before it.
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
    private int unanswered;

    PresenceRead(Cells survey, long room, long lastRestore, String cursor, Consumer<Read.PresencePage> done) {
        this.survey = survey;
        this.room = room;
        this.done = done;
        from = PresenceCursor.parse(cursor);
        next = PresenceCursor.of(room, lastRestore);
        next.onDeparture(from.highestDeparture());
    }

    void start() {
        unanswered++;
        survey.ask(cell -> new Question.Presence(room, from.place(cell)), this::onPages);
    }

    private void onPages(CellSurvey.Replies<Question.Presence.Reply> replies) {
        silent.addAll(replies.silentCells());
        silent.forEach(cell -> next.putSilent(cell, from.place(cell)));
        replies.byCell().forEach((cell, reply) -> {
            next.put(cell, reply.era(), reply.page().next());
            overflowed |= reply.page().missed();
            reply.page().events().forEach(event -> add(cell, event.participant(), event.generation(), event.present()));
        });
        replies.byCell().forEach((cell, reply) -> askAboutThoseWhoLeftOtherCells(cell, reply.era()));
        onAnswered();
    }

    private void askAboutThoseWhoLeftOtherCells(String cell, long era) {
        List<String> leavers = events.stream()
                .filter(event -> !event.present() && !event.cell().equals(cell))
                .map(Read.Presence::participant)
                .distinct()
                .toList();
        for (List<String> names : DirectoryMessage.inParts(leavers, name -> new Seat(room, name))) {
            unanswered++;
            survey.askFurther(
                    Map.of(cell, new Question.Listed(era, room, names)),
                    replies -> onStillListed(cell, replies.byCell().get(cell)));
        }
    }

    private void onStillListed(String cell, @Nullable List<CellRecords.Entry> seats) {
        if (seats == null) {
            silent.add(cell);
            next.putSilent(cell, next.place(cell));
        } else {
            seats.forEach(seat -> add(cell, seat.participant(), seat.generation(), true));
        }
        onAnswered();
    }

    private void onAnswered() {
        unanswered--;
        if (unanswered == 0) {
            boolean missed = overflowed || from.breaksBefore(next);
            done.accept(new Read.PresencePage(events, next.toString(), missed, List.copyOf(silent)));
        }
    }

    private void add(String cell, String participant, long generation, boolean present) {
        if (!present) {
            next.onDeparture(generation);
        }
        events.add(new Read.Presence(participant, Math.max(generation, next.highestDeparture()), present, cell));
    }
}
