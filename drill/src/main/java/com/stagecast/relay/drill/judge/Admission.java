package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.scenario.Event;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;

/** Judges who got a seat, and who lost one that no fault had touched. */
final class Admission {
    /** A server that has had a fault may go on shedding listeners while their leases run out. */
    private static final long AFTER_FAULT_NS = 10 * Timing.SECOND;

    private Admission() {}

    static void judge(Evidence evidence) {
        Tally tally = evidence.tally;
        tally.counts.put(Key.LISTENERS_PEAK, tally.seated.values().stream().reduce(0L, Math::max));
        tally.moves.values().forEach(move -> judge(evidence, move));
        List<Event> events = evidence.scenario.events();
        events.stream().filter(Event::isOverload).findFirst().ifPresent(overload -> judgeOverload(evidence, overload));
    }

    private static void judge(Evidence evidence, Tally.Move move) {
        if (evidence.incidents.stream().noneMatch(incident -> explains(incident, move))) {
            String what = "%s and %d more %s"
                    .formatted(
                            move.who(), move.listeners() - 1, move.evicted() ? "lost their seats" : "changed server");
            Key key = move.evicted() ? Key.SEATED_EVICTED : Key.BYSTANDERS_MOVED;
            evidence.tally.count(key, move.listeners(), move.atNs(), what);
        }
    }

    private static boolean explains(Incident incident, Tally.Move move) {
        boolean hit = incident.victims().contains(move.who().server())
                || incident.failedCells().contains(move.who().cell());
        return hit && incident.overlaps(move.atNs() - AFTER_FAULT_NS, move.atNs() + Timing.SECOND);
    }

    private static void judgeOverload(Evidence evidence, Event overload) {
        Tally tally = evidence.tally;
        List<Event> reliefs = evidence.scenario.events().stream()
                .filter(event -> event.atNs() > overload.atNs())
                .filter(Event::isRelief)
                .toList();
        // With nobody leaving, it is the rate of joins that is too much, and that ends with the arrivals.
        Event last = reliefs.isEmpty() ? overload : reliefs.getLast();
        long clearedNs = Math.max(0, tally.overloadEndedNs - (last.atNs() + last.overNs()));
        tally.measure(Key.OVERLOAD_CLEARED_S, clearedNs / 1e9, tally.overloadEndedNs, "the last to wait for a seat");
        long fullestNs = reliefs.isEmpty()
                ? evidence.scenario.runNs()
                : reliefs.getFirst().atNs();
        long seated = tally.seated.getOrDefault((int) (fullestNs / evidence.programme.periodNs()) - 1, 0L);
        tally.measure(Key.SEATS_FILLED_UNDER_OVERLOAD, (double) seated / seats(evidence), 0, "");
    }

    static long seats(Evidence evidence) {
        return (long) evidence.scenario.scale().cells()
                * evidence.scenario.scale().voiceServersPerCell()
                * evidence.scenario.scale().seatsPerServer();
    }
}
