package com.stagecast.relay.control.registry.watch;

import com.stagecast.relay.control.uplink.CellRecords.Crowd;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The listeners of every room, as the cells count them. The work follows the rooms that have any.
 *
 * <p>Somebody who changes cells between one cell's reply and another's is in neither. Whoever had left a cell in one
 * round is in another in the next, so two rounds together miss nobody.
 */
public final class Headcount {
    /** A cell that has not come to its last page by then counts as silent. */
    private static final long PAGE_FOR_NS = Timing.SECOND;

    /** A cell counts a listener who has left it for longer than this, so a round that is no slower misses nobody. */
    private static final long QUICK_ROUND_NS = 250 * Timing.MS;

    private final Catalog catalog;
    private final Map<Long, Long> byRoom = new HashMap<>();
    private final Map<Part, Long> byPart;
    private final List<String> silentCells;

    /** One room in one cell. */
    private record Part(String cell, long room) {}

    /** Every page of each cell's count, asked for once. */
    private static final class Round {
        final Map<Part, Long> listeners = new HashMap<>();
        final Set<String> replied = new TreeSet<>();
        final SortedSet<String> silent = new TreeSet<>();
        final Env env;
        final Catalog catalog;
        final Cells cells;
        final Consumer<Round> done;
        final long startedNs;
        boolean isSlow;

        Round(Env env, Catalog catalog, Cells cells, Consumer<Round> done) {
            this.env = env;
            this.catalog = catalog;
            this.cells = cells;
            this.done = done;
            startedNs = env.nowNs();
        }

        void onPages(CellSurvey.Replies<List<Crowd>> pages) {
            isSlow |= pages.areFarApart() || (replied.size() > 1 && env.nowNs() - startedNs > QUICK_ROUND_NS);
            silent.addAll(pages.silentCells());
            replied.addAll(pages.byCell().keySet());
            Map<String, Question<List<Crowd>>> further = new TreeMap<>();
            pages.byCell().forEach((cell, page) -> {
                page.stream()
                        .filter(crowd -> catalog.room(crowd.room()) != null)
                        .forEach(crowd -> listeners.put(new Part(cell, crowd.room()), (long) crowd.listeners()));
                if (page.size() >= Question.Crowds.PAGE) {
                    further.put(cell, new Question.Crowds(page.getLast().room()));
                }
            });
            if (further.isEmpty() || env.nowNs() - startedNs >= PAGE_FOR_NS) {
                silent.addAll(further.keySet());
                done.accept(this);
            } else {
                cells.askFurther(further, this::onPages);
            }
        }

        /** A cell that misses either round is silent. */
        void repeat(Consumer<Round> then) {
            Round next = new Round(env, catalog, cells, then);
            next.silent.addAll(silent);
            Map<String, Question<List<Crowd>>> again = new TreeMap<>();
            replied.forEach(cell -> again.put(cell, new Question.Crowds(0)));
            cells.askFurther(again, next::onPages);
        }
    }

    private Headcount(Round round) {
        catalog = round.catalog;
        byPart = round.listeners;
        silentCells = List.copyOf(round.silent);
        round.listeners.forEach((part, listeners) -> byRoom.merge(part.room(), listeners, Long::sum));
    }

    /** For a decision: a room is empty only if two rounds find it so. Calls back, unless it throws as {@link Cells#ask} does. */
    public static void take(Env env, Catalog catalog, Cells cells, Consumer<Headcount> done) {
        take(env, catalog, cells, _ -> true, done);
    }

    /** For a reader: one round will do if it is quick. */
    public static void takeWithMovers(Env env, Catalog catalog, Cells cells, Consumer<Headcount> done) {
        take(env, catalog, cells, round -> round.isSlow, done);
    }

    private static void take(
            Env env, Catalog catalog, Cells cells, Predicate<Round> mayMissSome, Consumer<Headcount> done) {
        Round round = new Round(env, catalog, cells, first -> {
            if (!mayMissSome.test(first)) {
                done.accept(new Headcount(first));
                return;
            }
            first.repeat(second -> {
                if (mayMissSome.test(second)) {
                    first.listeners.forEach((part, listeners) -> second.listeners.merge(part, listeners, Math::max));
                }
                done.accept(new Headcount(second));
            });
        });
        cells.ask(_ -> new Question.Crowds(0), round::onPages);
    }

    /** The rooms that are known to have listeners. */
    public Stream<Room> rooms() {
        return byRoom.keySet().stream().flatMap(id -> Stream.ofNullable(catalog.room(id)));
    }

    public long listeners(Room room) {
        return byRoom.getOrDefault(room.id(), 0L);
    }

    public long listenersIn(Room room, String cell) {
        return byPart.getOrDefault(new Part(cell, room.id()), 0L);
    }

    /** Those whose listeners the count may lack. */
    public List<String> silentCells() {
        return silentCells;
    }
}
