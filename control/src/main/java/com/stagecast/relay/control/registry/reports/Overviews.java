package com.stagecast.relay.control.registry.reports;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.registry.state.ConnectedSpeakers;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.watch.Attendance;
import com.stagecast.relay.control.registry.watch.Cells;
import com.stagecast.relay.control.registry.watch.Headcount;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.env.Env;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Answers what is on air: a room's speakers, and the rooms in the order in which they matter to an operator. */
final class Overviews {
    private static final int SPEAKERS_SHOWN = 10;

    /** As in the RoomOverBitrate alert. */
    private static final int MOST_USUAL_KBIT = 48;

    private static final Set<Read.Air> DEAD_AIR = Set.of(Read.Air.LOST, Read.Air.SILENT, Read.Air.LATE);

    private final Env env;
    private final Catalog catalog;
    private final ConnectedSpeakers speakers;
    private final Attendance attendance;

    Overviews(Env env, RegistryState state, Rolls rolls) {
        this.env = env;
        this.catalog = state.catalog();
        this.speakers = state.speakers();
        this.attendance = rolls.speakers;
    }

    Read.SpeakerPage speakers(Room room, String after, int limit) {
        List<Read.Speaker> page = speakers.page(room.id(), after, limit).stream()
                .map(each -> new Read.Speaker(
                        each.getKey().participant(),
                        room.floor().isHeldBy(each.getKey().participant()),
                        each.getValue()))
                .toList();
        String next = page.size() == limit ? page.getLast().participant() : "";
        return new Read.SpeakerPage(
                page, next, attendance.air(room), attendance.isUnprotected(room), attendance.oversees(room));
    }

    void overview(Read.GetOverview asked, Cells cells, Consumer<Read.Overview> done) {
        Headcount.takeWithMovers(env, catalog, cells, count -> {
            List<Room> heard = count.rooms()
                    .sorted(Comparator.comparingLong(count::listeners)
                            .reversed()
                            .thenComparing(Room::name))
                    .toList();
            List<Room> found = find(asked.search(), heard, asked.offset() + asked.limit() + 1);
            List<Room> page =
                    found.stream().skip(asked.offset()).limit(asked.limit()).toList();
            int next = found.size() > asked.offset() + asked.limit() ? asked.offset() + asked.limit() : 0;
            List<Room> dead = heard.stream()
                    .filter(room -> DEAD_AIR.contains(attendance.air(room)))
                    .limit(asked.limit())
                    .toList();
            List<Room> unusual = Stream.<Predicate<Room>>of(
                            room -> room.floor().pending(),
                            room -> attendance.kbitPerS(room) > MOST_USUAL_KBIT,
                            attendance::isUnprotected)
                    .flatMap(kind -> heard.stream().filter(kind).limit(asked.limit()))
                    .distinct()
                    .toList();
            done.accept(new Read.Overview(
                    describe(page, count), next, describe(dead, count), describe(unusual, count), count.silentCells()));
        });
    }

    /** The room of that very name, those with listeners, those with a speaker, and then the rest by name. */
    private List<Room> find(String search, List<Room> heard, int limit) {
        String wanted = SearchKey.of(search);
        Set<Room> found = new LinkedHashSet<>();
        Stream<Room> withSpeakers = speakers.all().map(each -> catalog.room(each.room()));
        for (Iterator<Room> rooms : List.of(
                Stream.ofNullable(catalog.room(search)).iterator(),
                heard.iterator(),
                withSpeakers.iterator(),
                catalog.rooms().iterator())) {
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
        return rooms.stream()
                .map(room -> new Read.RoomNow(
                        RoomInfo.of(room),
                        attendance.air(room),
                        attendance.isUnprotected(room),
                        attendance.kbitPerS(room),
                        count.listeners(room),
                        speakers.page(room.id(), "", SPEAKERS_SHOWN).stream()
                                .map(each -> each.getKey().participant())
                                // The record of a loss takes a moment longer than the news.
                                .filter(name -> !room.floor().isHeldBy(name) || attendance.air(room) != Read.Air.LOST)
                                .toList()))
                .toList();
    }
}
