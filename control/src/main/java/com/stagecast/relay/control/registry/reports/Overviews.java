package com.stagecast.relay.control.registry.reports;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.registry.state.ConnectedSpeakers;
import com.stagecast.relay.control.registry.state.ConnectedSpeakers.Speaker;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.watch.Attendance;
import com.stagecast.relay.control.registry.watch.Cells;
import com.stagecast.relay.control.registry.watch.Headcount;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.RoomTable;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.protocol.env.Env;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Answers what is on air: a room's speakers, and the rooms in the order in which they matter to an operator. */
final class Overviews {
    private static final int SPEAKERS_SHOWN = 10;
    private static final int MAX_SEARCHES = 8;

    /** As in the RoomOverBitrate alert. */
    private static final int MOST_USUAL_KBIT = 48;

    private static final Set<Read.Air> DEAD_AIR = Set.of(Read.Air.LOST, Read.Air.SILENT, Read.Air.LATE);

    private final Env env;
    private final RegistryState state;
    private final Catalog catalog;
    private final ConnectedSpeakers speakers;
    private final Attendance attendance;
    private final Queue<Runnable> searches = new ArrayDeque<>();

    Overviews(Env env, RegistryState state, Rolls rolls) {
        this.env = env;
        this.state = state;
        this.catalog = state.catalog();
        this.speakers = state.speakers();
        this.attendance = rolls.speakers;
    }

    Read.SpeakerPage speakers(Room recorded, String after, int limit) {
        Room room = state.fences().asHeard(recorded);
        List<Read.Speaker> page = speakers.page(room.id(), after, limit).stream()
                .map(each -> new Read.Speaker(
                        each.getKey().participant(),
                        room.givesFloorTo(each.getKey().participant()),
                        each.getValue(),
                        attendance.air(room, each.getKey().participant()),
                        attendance.sources(each.getKey())))
                .toList();
        String next = page.size() == limit ? page.getLast().participant() : "";
        return new Read.SpeakerPage(
                page, next, attendance.air(room), attendance.isUnprotected(room), attendance.oversees(room));
    }

    void overview(Read.GetOverview asked, Cells cells, Consumer<Read.Overview> done) {
        if (!asked.search().isEmpty() && searches.size() >= MAX_SEARCHES) {
            throw new RefusedException(
                    Problem.OVERLOADED, "this member has " + MAX_SEARCHES + " searches of rooms open");
        }
        Headcount.takeWithMovers(env, catalog, cells, count -> {
            List<Room> heard = count.rooms()
                    .sorted(Comparator.comparingLong(count::listeners)
                            .reversed()
                            .thenComparing(Room::name))
                    .toList();

            List<Room> dead = heard.stream()
                    .filter(room ->
                            DEAD_AIR.contains(attendance.air(state.fences().asHeard(room))))
                    .limit(asked.limit())
                    .toList();
            List<Room> unusual = Stream.<Predicate<Room>>of(
                            room -> room.floor().pending(),
                            room -> attendance.kbitPerS(room) > MOST_USUAL_KBIT,
                            attendance::isUnprotected,
                            room -> !lostVoices(state.fences().asHeard(room)).isEmpty())
                    .flatMap(kind -> heard.stream().filter(kind).limit(asked.limit()))
                    .distinct()
                    .toList();
            int end = asked.offset() + asked.limit();
            find(asked.search(), heard, end + 1, found -> {
                List<Room> page =
                        found.stream().skip(asked.offset()).limit(asked.limit()).toList();
                done.accept(new Read.Overview(
                        describe(page, count),
                        found.size() > end ? end : 0,
                        describe(dead, count),
                        describe(unusual, count),
                        count.silentCells()));
            });
        });
    }

    /** A search may go through every room, so it runs on another thread, one at a time. */
    private void find(String search, List<Room> heard, int limit, Consumer<List<Room>> done) {
        if (search.isEmpty()) {
            done.accept(matches(search, heard, speakers.all(), catalog.rooms(), limit));
            return;
        }
        searches.add(() -> {
            RoomTable all = catalog.rooms().copy();
            List<Speaker> connected = speakers.all().toList();
            env.offload(
                    () -> Optional.of(matches(search, heard, connected.stream(), all, limit)),
                    Optional.<List<Room>>empty(),
                    found -> {
                        searches.remove();
                        if (!searches.isEmpty()) {
                            searches.element().run();
                        }
                        found.ifPresent(done);
                    });
        });
        if (searches.size() == 1) {
            searches.element().run();
        }
    }

    /** The room of that very name, those with listeners, those with a speaker, and then the rest by name. */
    private static List<Room> matches(
            String search, List<Room> heard, Stream<Speaker> speakers, RoomTable all, int limit) {
        String wanted = SearchKey.of(search);
        Set<Room> found = new LinkedHashSet<>();
        Stream<Room> withSpeakers = speakers.map(each -> all.get(each.room()));
        for (Iterator<Room> rooms : List.of(
                Stream.ofNullable(all.get(search)).iterator(),
                heard.iterator(),
                withSpeakers.iterator(),
                all.iterator())) {
            while (found.size() < limit && rooms.hasNext()) {
                Room room = rooms.next();
                if (room != null && SearchKey.of(room.name()).contains(wanted)) {
                    found.add(room);
                }
            }
        }
        return new ArrayList<>(found);
    }

    private List<Read.RoomNow> describe(List<Room> rooms, Headcount count) {
        return rooms.stream().map(room -> describe(room, count)).toList();
    }

    private Read.RoomNow describe(Room recorded, Headcount count) {
        Room room = state.fences().asHeard(recorded);
        return new Read.RoomNow(
                state.infoOf(recorded),
                new Read.Holder(room.floor().speaker(), state.infoOf(room).stage()),
                attendance.air(room),
                attendance.isUnprotected(room),
                attendance.kbitPerS(room),
                count.listeners(room),
                speakers.page(room.id(), "", SPEAKERS_SHOWN).stream()
                        .map(each -> each.getKey().participant())
                        // The record of a loss takes a moment longer than the news.
                        .filter(name -> !room.floor().isHeldBy(name) || attendance.air(room) != Read.Air.LOST)
                        .toList(),
                lostVoices(room));
    }

    private List<String> lostVoices(Room room) {
        return room.stageWithFloor().voices().stream()
                .filter(voice -> !voice.muted() && attendance.air(room, voice.participant()) == Read.Air.LOST)
                .map(Stage.Voice::participant)
                .toList();
    }
}
