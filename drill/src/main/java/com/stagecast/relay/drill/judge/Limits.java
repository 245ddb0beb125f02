package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.record.Finding;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.record.Tally.Sum;
import com.stagecast.relay.drill.scenario.Event;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Holds the measured values against the scenario's limits, and decides whether the run counts at all. */
final class Limits {
    /** Clients that run this far behind use up half of a frame's life themselves. */
    private static final long MOST_LAG_NS = Timing.MAX_AGE_NS / 2;

    /** The relay is charged with this wait, but a longer one would also thin out the rush that it has to meet. */
    private static final long MOST_KEY_EXCHANGE_WAIT_NS = Timing.SECOND / 2;

    private static final double MOST_EXCUSED = 0.05;
    private static final double LEAST_LOAD = 0.98;

    /** A limit on one of these is meant to bite, so a run that gave it nothing to measure proves nothing. */
    private static final Set<Key> NEED_MEASURING = Set.of(
            Key.GAP_MS,
            Key.SETTLED_GAP_MS,
            Key.DELIVERED_UNDER_OVERLOAD,
            Key.DELIVERED_IN_DIPS,
            Key.SHARED_LINK_OVERRUN_S,
            Key.LATENCY_P99_MS,
            Key.MESSAGE_LATENCY_P99_MS,
            Key.CAPTION_ERROR_MS,
            Key.RETAINED_WAIT_MS,
            Key.DELIVERED_REACTIONS,
            Key.DELIVERED,
            Key.DELIVERED_WORST_LISTENER);

    private final Evidence evidence;
    private final List<String> broken = new ArrayList<>();
    private final List<String> spoiled = new ArrayList<>();
    private final List<String> unproved = new ArrayList<>();
    private boolean unsafe;

    Limits(
            Evidence evidence,
            Silences silences,
            Fencing fencing,
            Map<Key, Double> values,
            Map<Key, List<String>> witnesses) {
        this.evidence = evidence;
        broken.addAll(evidence.crashes);
        unsafe = !evidence.crashes.isEmpty();
        evidence.scenario.limits().forEach((key, limit) -> check(key, limit, values, witnesses));
        evidence.incidents.forEach(incident -> checkRejoin(incident, silences.ofIncident(incident.id())));
        evidence.tally.servingNsByEvent.forEach(this::checkServing);
        long neverHeard = evidence.tally.get(Sum.NEVER_HEARD);
        if (neverHeard > 0) {
            broken.add(neverHeard
                    + " listeners waited through 5 s of speech or more, outside faults, and never heard any: "
                    + evidence.describe(evidence.tally.neverHeard));
        }
        fencing.stuck.stream().findFirst().ifPresent(first -> {
            Finding finding = new Finding(0, first.requestedNs(), first.what());
            broken.add(
                    fencing.stuck.size() + " hand-offs took 5 s or more outside faults: " + evidence.describe(finding));
        });
        checkRig();
        checkLoad();
    }

    /**
     * A rig that misbehaved can break a limit on time, but cannot make the relay reorder, forget or crash. A load
     * that fell short voids a pass, and does not excuse a failure.
     */
    Verdict verdict() {
        if (unsafe || (spoiled.isEmpty() && !broken.isEmpty())) {
            return Verdict.FAILED;
        }
        return spoiled.isEmpty() && unproved.isEmpty() ? Verdict.PASSED : Verdict.VOID;
    }

    List<String> problems() {
        List<String> problems = new ArrayList<>(broken);
        spoiled.stream().distinct().forEach(problems::add);
        problems.addAll(unproved);
        return problems;
    }

    private void check(Key key, double limit, Map<Key, Double> values, Map<Key, List<String>> witnesses) {
        Double value = values.get(key);
        if (value == null && NEED_MEASURING.contains(key)) {
            unproved.add(key.word() + " has a limit, but nothing measured it");
        } else if (value != null && Report.breaks(key, value, limit)) {
            unsafe |= key.isViolation() && key != Key.PLAYED_LATE && key != Key.HALF_JOINS;
            String witness = witnesses.getOrDefault(key, List.of()).stream()
                    .findFirst()
                    .map(text -> ": " + text)
                    .orElse("");
            String side = key.isLowerLimit() ? "under" : "over";
            broken.add("%s is %s, %s its limit of %s%s"
                    .formatted(key.word(), Report.show(value), side, Report.show(limit), witness));
        }
    }

    private void checkRejoin(Incident incident, Tally near) {
        Finding worst = near.worst.get(Key.REJOIN_S);
        double limitS = incident.rejoinLimitNs() / 1e9;
        if (worst != null && limitS > 0 && worst.value() > limitS) {
            broken.add("rejoin_s of %s is %s, over its limit of %s: %s"
                    .formatted(
                            incident.id(), Report.show(worst.value()), Report.show(limitS), evidence.describe(worst)));
        }
    }

    private void checkServing(int event, long tookNs) {
        if (evidence.scenario.events().get(event).action() instanceof Event.AddCell(long limitNs)
                && limitNs > 0
                && tookNs > limitNs) {
            broken.add("the cell of %s served nobody for %s s, over its limit of %s"
                    .formatted(Incident.idOfEvent(event), Report.show(tookNs / 1e9), Report.show(limitNs / 1e9)));
        }
    }

    private void checkRig() {
        spoiled.addAll(evidence.troubles);
        if (evidence.lag.value() > MOST_LAG_NS) {
            spoiled.add("simulated clients fell %.0f ms behind in the period before %.0f s"
                    .formatted(evidence.lag.value() / 1e6, evidence.lag.atNs() / 1e9));
        }
        if (evidence.tally.keyExchangeWaitNs > MOST_KEY_EXCHANGE_WAIT_NS) {
            spoiled.add("a simulated client waited %.0f ms for its turn to exchange keys"
                    .formatted(evidence.tally.keyExchangeWaitNs / 1e6));
        }
        if (evidence.tally.excusedShare() > MOST_EXCUSED) {
            spoiled.add("the clients' hosts stood still for %.1f%% of the listeners' time, and %.0f%% may be excused"
                    .formatted(100 * evidence.tally.excusedShare(), 100 * MOST_EXCUSED));
        }
        long places = evidence.scenario.places();
        if (evidence.tally.get(Sum.PLACES) != places) {
            spoiled.add("the records cover %d listeners, not the scenario's %d"
                    .formatted(evidence.tally.get(Sum.PLACES), places));
        }
    }

    private void checkLoad() {
        long present = evidence.tally.present.values().stream().reduce(0L, Math::max);
        long wanted = Math.min(present, Admission.seats(evidence));
        long seated = evidence.tally.counts.getOrDefault(Key.LISTENERS_PEAK, 0L);
        boolean overload = evidence.scenario.events().stream().anyMatch(Event::isOverload);
        // Under overload, how many found a seat is a result. Otherwise a few are always in the middle of joining.
        if (!overload && seated < (long) (LEAST_LOAD * wanted) - 2) {
            unproved.add("the load fell short: at most %d of %d listeners had a seat".formatted(seated, wanted));
        }
        if (evidence.tally.counts.getOrDefault(Key.DELIVERIES, 0L) == 0) {
            unproved.add("the load fell short: no frame was played");
        }
    }
}
