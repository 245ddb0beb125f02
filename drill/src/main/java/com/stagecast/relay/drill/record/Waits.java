package com.stagecast.relay.drill.record;

import com.stagecast.relay.drill.programme.Script;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The longest waits of each kind, in bounded space. One that does not fit is charged as a longer one, in full. */
public final class Waits {
    private static final int KEPT = 100;

    private final Map<String, List<Wait>> byKind = new TreeMap<>();

    private record Alike(int room, long fromSlot, long toSlot, long unseatedSlots, boolean heard, boolean clean) {
        Alike(Wait wait) {
            this(
                    wait.room(),
                    wait.fromNs() / Script.SLOT_NS,
                    wait.toNs() / Script.SLOT_NS,
                    wait.unseatedNs() / Script.SLOT_NS,
                    wait.heard(),
                    wait.played() >= 0);
        }
    }

    public List<Wait> all() {
        return byKind.values().stream().flatMap(List::stream).toList();
    }

    void add(Wait wait) {
        String where = wait.kind() == Wait.Kind.GAP
                ? wait.who().cell() + " " + wait.situation()
                : Integer.toString(wait.event());
        List<Wait> waits = byKind.computeIfAbsent(wait.kind() + " " + where, _ -> new ArrayList<>());
        waits.add(wait);
        if (waits.size() > 2 * KEPT) {
            shrink(waits);
        }
    }

    private static void shrink(List<Wait> waits) {
        waits.sort(Comparator.comparingLong(Wait::longestNs).reversed());
        Map<Alike, Wait> distinct = new LinkedHashMap<>();
        for (Wait wait : waits) {
            distinct.merge(
                    new Alike(wait),
                    wait,
                    (longer, shorter) -> longer.standingFor(shorter.listeners(), shorter.inFull()));
        }
        waits.clear();
        for (Wait wait : distinct.values()) {
            if (waits.size() < KEPT) {
                waits.add(wait);
            } else {
                waits.add(waits.removeLast().standingFor(wait.listeners(), true));
            }
        }
    }
}
