package com.stagecast.relay.control.registry.reports;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.registry.watch.CellSurvey.Replies;
import com.stagecast.relay.control.registry.watch.Cells;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.control.uplink.RaisedHand;
import com.stagecast.relay.core.catalog.LoweredHands;
import com.stagecast.relay.core.catalog.SignalRecords;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.name.Names;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Answers questions about a room's hands by merging what the cells reply. A cell may not yet know that the backend has lowered a hand,
 * so this member's catalog has the last word.
 */
final class HandReads {
    private static final Comparator<Read.Hand> IN_ORDER = Comparator.comparing(HandReads::placeOf);

    private final Cells survey;
    private final SignalRecords records;
    private final long room;

    HandReads(Cells survey, SignalRecords records, long room) {
        this.survey = survey;
        this.records = records;
        this.room = room;
    }

    /** Each cell gives its first {@code limit} hands, among which are the first {@code limit} of all. */
    void list(String cursor, int limit, Consumer<Read.HandPage> done) {
        RaisedHand after = Collections.max(List.of(
                parse(cursor), new RaisedHand(records.loweredAtMs(room, LoweredHands.ALL) + 1, "")));
        Question.Hands question = new Question.Hands(room, after, limit);
        survey.<List<RaisedHand>>ask(
                _ -> question,
                first -> SecondLook.takeIfNeeded(
                        survey,
                        question,
                        first,
                        (later, earlier) ->
                                Stream.concat(later.stream(), earlier.stream()).toList(),
                        replies -> done.accept(page(replies, limit))));
    }

    /** A participant who is moving between cells has a seat in both, and the later hand is the true one. */
    private Read.HandPage page(Replies<List<RaisedHand>> replies, int limit) {
        SortedSet<Read.Hand> all = new TreeSet<>(IN_ORDER);
        replies.byCell()
                .forEach((cell, hands) ->
                        hands.forEach(hand -> all.add(new Read.Hand(hand.participant(), hand.raisedAtMs(), cell))));
        Map<String, Read.Hand> latest = new HashMap<>();
        all.forEach(hand -> latest.put(hand.participant(), hand));
        List<Read.Hand> first = all.stream().limit(limit).toList();
        return new Read.HandPage(
                first.stream()
                        .filter(hand -> isUp(placeOf(hand)) && hand.equals(latest.get(hand.participant())))
                        .toList(),
                first.size() < limit
                        ? ""
                        : first.getLast().raisedAtMs() + "." + first.getLast().participant(),
                replies.silentCells());
    }

    /** See {@link PresenceRead}, whose cursor it shares. */
    void events(long lastRestore, String cursor, Consumer<Read.HandEventPage> done) {
        PresenceCursor from = PresenceCursor.parse(cursor);
        PresenceCursor next = PresenceCursor.of(room, lastRestore);
        survey.<Question.Presence.Reply>ask(cell -> new Question.HandEvents(room, from.place(cell)), replies -> {
            Page page = new Page(from, next, replies, done);
            replies.byCell().keySet().forEach(page::askAboutHandsLoweredInOtherCells);
            page.onAnswered();
        });
    }

    /** A hand that has left one cell may be up in another. It is then reported again, so that each participant's last event is true. */
    private final class Page {
        private final PresenceCursor from;
        private final PresenceCursor next;
        private final Consumer<Read.HandEventPage> done;
        private final List<Read.HandEvent> events = new ArrayList<>();
        private final SortedSet<String> silent;
        private boolean overflowed;
        private int unanswered = 1;

        Page(
                PresenceCursor from,
                PresenceCursor next,
                Replies<Question.Presence.Reply> replies,
                Consumer<Read.HandEventPage> done) {
            this.from = from;
            this.next = next;
            this.done = done;
            silent = new TreeSet<>(replies.silentCells());
            silent.forEach(cell -> next.putSilent(cell, from.place(cell)));
            replies.byCell().forEach((cell, reply) -> {
                next.put(cell, reply.era(), reply.page().next());
                overflowed |= reply.page().missed();
                reply.page()
                        .events()
                        .forEach(event ->
                                add(cell, new RaisedHand(event.generation(), event.participant()), event.present()));
            });
        }

        void askAboutHandsLoweredInOtherCells(String cell) {
            List<String> lowered = events.stream()
                    .filter(event -> !event.raised() && !event.cell().equals(cell))
                    .map(Read.HandEvent::participant)
                    .distinct()
                    .toList();
            for (List<String> names : DirectoryMessage.inParts(lowered, name -> new Seat(room, name))) {
                unanswered++;
                survey.<List<RaisedHand>>askFurther(Map.of(cell, new Question.HandsOf(room, names)), replies -> {
                    List<RaisedHand> stillUp = replies.byCell().get(cell);
                    if (stillUp == null) {
                        silent.add(cell);
                        next.putSilent(cell, next.place(cell));
                    } else {
                        stillUp.forEach(hand -> add(cell, hand, true));
                    }
                    onAnswered();
                });
            }
        }

        void onAnswered() {
            if (--unanswered == 0) {
                boolean missed = overflowed || from.breaksBefore(next);
                done.accept(new Read.HandEventPage(events, next.toString(), missed, List.copyOf(silent)));
            }
        }

        private void add(String cell, RaisedHand hand, boolean raised) {
            if (!raised || isUp(hand)) {
                events.add(new Read.HandEvent(hand.participant(), raised, hand.raisedAtMs(), cell));
            }
        }
    }

    private boolean isUp(RaisedHand hand) {
        return hand.raisedAtMs() > records.loweredAtMs(room, hand.participant());
    }

    private static RaisedHand placeOf(Read.Hand hand) {
        return new RaisedHand(hand.raisedAtMs(), hand.participant());
    }

    private static RaisedHand parse(String cursor) {
        if (cursor.isEmpty()) {
            return new RaisedHand(0, "");
        } else if (!cursor.matches("[0-9]{1,18}\\..{1," + Names.MAX_BYTES + "}")) {
            throw new RefusedException(Problem.INVALID, "after is not the next of an earlier page");
        }
        int dot = cursor.indexOf('.');
        return new RaisedHand(Long.parseLong(cursor.substring(0, dot)), cursor.substring(dot + 1));
    }
}
