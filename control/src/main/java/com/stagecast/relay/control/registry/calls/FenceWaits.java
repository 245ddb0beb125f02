package com.stagecast.relay.control.registry.calls;

import com.stagecast.relay.control.registry.state.Fences;
import com.stagecast.relay.core.catalog.Room;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/** Holds the answers to changes of rooms until the fences that they must wait for have passed. */
final class FenceWaits {
    private final Fences fences;
    private final Map<String, Set<Wait>> byRoom = new HashMap<>();
    private final SequencedSet<String> changedRooms = new LinkedHashSet<>();

    /** For the fences of a room, and of earlier ones of its name, up to a version. */
    record Wait(Room room, long upTo, Runnable passed) {}

    FenceWaits(Fences fences) {
        this.fences = fences;
        fences.watch(fence -> {
            if (byRoom.containsKey(fence.room())) {
                changedRooms.add(fence.room());
            }
        });
    }

    /** Returns what cancels it. */
    Runnable add(Wait wait) {
        String name = wait.room().name();
        byRoom.computeIfAbsent(name, _ -> new LinkedHashSet<>(2)).add(wait);
        changedRooms.add(name);
        return () -> remove(wait);
    }

    /** Call it between log entries, when the fences are whole. */
    void check() {
        while (!changedRooms.isEmpty()) {
            for (Wait wait : List.copyOf(byRoom.getOrDefault(changedRooms.removeFirst(), Set.of()))) {
                if (!fences.holdUp(wait.room(), wait.upTo())) {
                    remove(wait);
                    wait.passed().run();
                }
            }
        }
    }

    private void remove(Wait wait) {
        byRoom.computeIfPresent(wait.room().name(), (_, all) -> all.remove(wait) && all.isEmpty() ? null : all);
    }
}
