package com.stagecast.relay.drill.play;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Where this host's listeners sit right now. Safe on any thread. */
final class Census {
    private record Row(String group, String server) {}

    private final Map<Row, Integer> listeners = new ConcurrentHashMap<>();

    void add(String group, String server, int change) {
        listeners.merge(new Row(group, server), change, Integer::sum);
    }

    /** Of one group, or of all if its id is empty. */
    Map<String, Integer> byServer(String group) {
        Map<String, Integer> counts = new TreeMap<>();
        listeners.forEach((row, count) -> {
            if (count > 0 && (group.isEmpty() || group.equals(row.group))) {
                counts.merge(row.server, count, Integer::sum);
            }
        });
        return counts;
    }

    int seated() {
        return listeners.values().stream().mapToInt(Integer::intValue).sum();
    }
}
