package com.stagecast.relay.system.cells;

import static com.stagecast.relay.system.cells.Show.ROOM;

import com.stagecast.relay.control.ops.Read;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a backend keeps by the recipe of docs/api.md. */
final class Roster {
    private final Show show;
    private final Map<String, Read.Presence> known = new HashMap<>();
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
        return known.values().stream()
                .filter(Read.Presence::present)
                .map(Read.Presence::participant)
                .toList();
    }

    private void start() {
        known.clear();
        cursor = show.cluster.ok(new Read.ListPresence(ROOM, "")).cursor();
        Read.ListenerPage list = show.cluster.ok(new Read.ListListeners(ROOM, "", 200));
        leftOut = list.silentCells();
        list.listeners()
                .forEach(each -> take(new Read.Presence(each.participant(), each.generation(), true, each.cell())));
    }

    private void take(Read.Presence event) {
        known.merge(event.participant(), event, (old, next) -> next.generation() >= old.generation() ? next : old);
    }
}
