package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.record.Reigns;
import com.stagecast.relay.drill.record.Reigns.Reign;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Judges, across all listeners of a room, that nothing was played after its successor, and how long hand-offs took. */
final class Fencing {
    /** If a new speaker's first second found no listener, the hand-off was not heard. Any that missed it had a gap. */
    private static final long UNHEARD_NS = Timing.SECOND;

    /** One that has not ended says nothing until it has taken longer than this. */
    private static final long OVERDUE_NS = Timing.SECOND;

    private static final long STUCK_NS = 5 * Timing.SECOND;

    /** Hand-offs that left a room silent for seconds, with no fault to account for it. */
    final List<Timed> stuck = new ArrayList<>();

    final List<Timed> handoffs = new ArrayList<>();

    private final Evidence evidence;

    /** One hand-off, from its request to its first played frame. */
    record Timed(long tookNs, long requestedNs, String what, boolean calm) {}

    Fencing(Evidence evidence) {
        this.evidence = evidence;
        evidence.tally.reignsByRoom.forEach((number, reigns) -> {
            RoomPlan room = evidence.programme.room(number);
            // A room with the fast hand-off promises the order of speakers only to each listener, who checks it.
            if (!room.group().turns().fast()) {
                check(room, "grant", reigns.grants);
            }
            check(room, "lane A's broker epoch", reigns.laneA);
            check(room, "lane B's broker epoch", reigns.laneB);
        });
        evidence.tally.handoffs.forEach(this::time);
        handoffs.sort(Comparator.comparingLong(Timed::tookNs));
        List<Timed> calm = handoffs.stream().filter(Timed::calm).toList();
        if (!calm.isEmpty()) {
            Timed p99 = calm.get(Math.ceilDiv(99 * calm.size(), 100) - 1);
            evidence.tally.measure(Key.HANDOFF_P99_MS, p99.tookNs / 1e6, p99.requestedNs, p99.what);
        }
    }

    private void check(RoomPlan room, String kind, Reigns.Succession succession) {
        long successorNs = Long.MAX_VALUE;
        long successor = 0;
        for (Map.Entry<Long, Reign> entry : succession.byEpoch.descendingMap().entrySet()) {
            Reign reign = entry.getValue();
            if (reign.fenced > 0 || reign.lastNs + evidence.clockErrorNs > successorNs) {
                String what = "listener %d in %s played %s %d %.1f ms after %d was first played"
                        .formatted(
                                reign.lastListener,
                                room.name(),
                                kind,
                                entry.getKey(),
                                (reign.lastNs - successorNs) / 1e6,
                                successor);
                evidence.tally.count(Key.FENCED_FRAMES, Math.max(1, reign.fenced), reign.lastNs, what);
            }
            if (reign.firstNs < successorNs) {
                successorNs = reign.firstNs;
                successor = entry.getKey();
            }
        }
    }

    /** Of all hand-offs, in faults too, but for those that the end of the run or of their room cut short. */
    double shareDoneInTime() {
        long done = 0;
        long late = 0;
        for (Tally.Handoff each : evidence.tally.handoffs) {
            boolean isLate = each.onAirNs() - each.requestedNs() >= STUCK_NS;
            late += isLate ? 1 : 0;
            done += !isLate && each.grant() != 0 ? 1 : 0;
        }
        return (double) done / Math.max(1, done + late);
    }

    private void time(Tally.Handoff handoff) {
        String what =
                "the hand-off in " + evidence.programme.room(handoff.room()).name();
        if (handoff.grant() == 0) {
            if (handoff.onAirNs() - handoff.requestedNs() > OVERDUE_NS) {
                add(handoff, handoff.onAirNs(), what + ", whose speaker never spoke");
            }
            return;
        }
        Reigns reigns = evidence.tally.reignsByRoom.get(handoff.room());
        Reign reign = reigns == null ? null : reigns.grants.byEpoch.get(handoff.grant());
        if (reign != null && reign.firstNs - handoff.onAirNs() < UNHEARD_NS) {
            add(handoff, reign.firstNs + evidence.clockErrorNs, what);
        }
    }

    private void add(Tally.Handoff handoff, long endNs, String what) {
        long faultyNs = evidence.programme.faultyNs(handoff.requestedNs(), endNs);
        Timed timed = new Timed(endNs - handoff.requestedNs(), handoff.requestedNs(), what, faultyNs == 0);
        handoffs.add(timed);
        // A grant rightly stays pending for as long as the registry or enough cells are out of reach.
        boolean barred = evidence.incidents.stream()
                .filter(incident ->
                        incident.noControl() || !incident.failedCells().isEmpty())
                .anyMatch(incident -> incident.overlaps(handoff.requestedNs(), endNs));
        if (timed.tookNs - faultyNs >= STUCK_NS && !barred) {
            stuck.add(timed);
        }
    }
}
