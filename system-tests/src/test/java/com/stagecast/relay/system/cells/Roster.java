package com.stagecast.relay.system.cells;

import static com.stagecast.relay.system.cells.Show.ROOM;

import com.stagecast.relay.control.ops.Read;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a backend keeps by the recipe of docs/api.md, in each of its three ways. */
final class Roster {
    private final Show show;
    private final Map<String, Read.Presence> byGeneration = new HashMap<>();
    private final Map<String, Read.Presence> byParticipant = new HashMap<>();
    private final Map<List<String>, Read.Presence> bySeat = new HashMap<>();
    private String cursor;
    private List<String> leftOut;

    /** How often it has had to start again. */
    int restarts;

    Roster(Show show) {
        this.show = show;
        start();
    }

    void poll() {
        String before;
        do {
            before = cursor;
            Read.PresencePage page = show.cluster.ok(new Read.ListPresence(ROOM, cursor));
            cursor = page.cursor();
            page.events().forEach(this::take);
            if (page.missed() || !page.silentCells().containsAll(leftOut)) {
                restarts++;
                start();
            }
        } while (!cursor.equals(before));
    }

    List<String> present() {
        return presentIn(byParticipant);
    }

    List<String> presentByGeneration() {
        return presentIn(byGeneration);
    }

    /** Each as its participant and its cell. */
    List<List<String>> seats() {
        return presentIn(bySeat);
    }

    private static <K> List<K> presentIn(Map<K, Read.Presence> events) {
        return events.keySet().stream().filter(key -> events.get(key).present()).toList();
    }

    private void start() {
        List.of(byGeneration, byParticipant, bySeat).forEach(Map::clear);
        cursor = show.cluster.ok(new Read.ListPresence(ROOM, "")).cursor();
        Read.ListenerPage list = show.cluster.ok(new Read.ListListeners(ROOM, "", 200));
        leftOut = list.silentCells();
        list.listeners()
                .forEach(each -> take(new Read.Presence(each.participant(), each.generation(), true, each.cell())));
    }

    private void take(Read.Presence event) {
        byParticipant.put(event.participant(), event);
        bySeat.put(List.of(event.participant(), event.cell()), event);
        byGeneration.merge(
                event.participant(), event, (old, next) -> next.generation() >= old.generation() ? next : old);
    }
}
