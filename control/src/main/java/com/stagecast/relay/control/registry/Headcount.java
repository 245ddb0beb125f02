package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.uplink.CellRecords.Crowd;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The listeners of every room, as the cells count them. The work follows the rooms that have any. */
final class Headcount {
    /** A cell that has not come to its last page by then counts as silent. */
    private static final long PAGE_FOR_NS = Timing.SECOND;

    private final Map<Long, Long> byRoom = new HashMap<>();
    private final SortedSet<String> silent = new TreeSet<>();
    private final Env env;
    private final Catalog catalog;
    private final Cells survey;
    private final Consumer<Headcount> done;
    private final long startedNs;

    private Headcount(Env env, Catalog catalog, Cells survey, Consumer<Headcount> done) {
        this.env = env;
        this.catalog = catalog;
        this.survey = survey;
        this.done = done;
        startedNs = env.nowNs();
    }

    /** Calls back, unless it throws as {@link Cells#ask} does. */
    static void take(Env env, Catalog catalog, Cells survey, Consumer<Headcount> done) {
        survey.ask(_ -> new Question.Crowds(0), new Headcount(env, catalog, survey, done)::onPages);
    }

    /** The same with a {@link SecondLook}, unless a cell has further pages, which need the time. */
    static void takeWithMovers(Env env, Catalog catalog, Cells survey, Consumer<Headcount> done) {
        Headcount count = new Headcount(env, catalog, survey, done);
        Question<List<Crowd>> question = new Question.Crowds(0);
        survey.ask(_ -> question, first -> {
            if (first.byCell().values().stream().anyMatch(page -> page.size() >= Question.Crowds.PAGE)) {
                count.onPages(first);
            } else {
                SecondLook.takeIfNeeded(survey, question, first, Headcount::larger, count::onPages);
            }
        });
    }

    private static List<Crowd> larger(List<Crowd> later, List<Crowd> earlier) {
        Map<Long, Crowd> byId = new TreeMap<>();
        BinaryOperator<Crowd> larger = BinaryOperator.maxBy(Comparator.comparingLong(Crowd::listeners));
        Stream.concat(later.stream(), earlier.stream()).forEach(crowd -> byId.merge(crowd.room(), crowd, larger));
        return byId.values().stream().limit(Question.Crowds.PAGE).toList();
    }

    /** The rooms that are known to have listeners. */
    Stream<Room> rooms() {
        return byRoom.keySet().stream().flatMap(id -> Stream.ofNullable(catalog.room(id)));
    }

    long listeners(Room room) {
        return byRoom.getOrDefault(room.id(), 0L);
    }

    List<String> silentCells() {
        return List.copyOf(silent);
    }

    private void onPages(CellSurvey.Replies<List<Crowd>> pages) {
        silent.addAll(pages.silentCells());
        Map<String, Question<List<Crowd>>> further = new TreeMap<>();
        pages.byCell().forEach((cell, page) -> {
            page.stream()
                    .filter(crowd -> catalog.room(crowd.room()) != null)
                    .forEach(crowd -> byRoom.merge(crowd.room(), crowd.listeners(), Long::sum));
            if (page.size() >= Question.Crowds.PAGE) {
                further.put(cell, new Question.Crowds(page.getLast().room()));
            }
        });
        if (further.isEmpty() || env.nowNs() - startedNs >= PAGE_FOR_NS) {
            silent.addAll(further.keySet());
            done.accept(this);
        } else {
            survey.askFurther(further, this::onPages);
        }
    }
}
