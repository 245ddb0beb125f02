package com.stagecast.relay.control.registry.calls;

import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.registry.watch.Cells;
import com.stagecast.relay.control.registry.watch.Headcount;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Says whether a room is large. It counts the cells' listeners only when it is asked, once for all who ask together. */
public final class LargeRooms {
    static final int LEAST_LISTENERS = 1000;

    /** A room stays large through a break in its show, or while its cells do not answer. */
    private static final long LARGE_FOR_NS = 900 * Timing.SECOND;

    private static final long COUNT_AGAIN_NS = 2 * Timing.SECOND;

    private final Env env;
    private final Catalog catalog;
    private final Cells cells;
    private final Map<String, Long> largeUntilNs = new HashMap<>();
    private final List<Runnable> waiting = new ArrayList<>();
    private long countAtNs = Long.MIN_VALUE;

    public LargeRooms(Env env, Catalog catalog, Cells cells) {
        this.env = env;
        this.catalog = catalog;
        this.cells = cells;
    }

    void ask(String room, Consumer<Boolean> isLarge) {
        Runnable answer = () -> isLarge.accept(largeUntilNs.containsKey(room));
        if (largeUntilNs.containsKey(room) || env.nowNs() < countAtNs || waiting.size() == Calls.MAX_OPEN) {
            answer.run();
            return;
        }
        waiting.add(answer);
        if (waiting.size() == 1) {
            try {
                Headcount.takeWithMovers(env, catalog, cells, this::onCount);
            } catch (RefusedException _) {
                answerAll(); // too many questions are open, so the last count stands
            }
        }
    }

    private void onCount(Headcount count) {
        long nowNs = env.nowNs();
        countAtNs = nowNs + COUNT_AGAIN_NS;
        largeUntilNs.values().removeIf(untilNs -> untilNs < nowNs);
        count.rooms()
                .filter(room -> count.listeners(room) >= LEAST_LISTENERS)
                .forEach(room -> largeUntilNs.put(room.name(), nowNs + LARGE_FOR_NS));
        answerAll();
    }

    private void answerAll() {
        waiting.forEach(env::post);
        waiting.clear();
    }
}
