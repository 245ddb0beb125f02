package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.programme.Script;
import com.stagecast.relay.drill.record.CellTally;
import com.stagecast.relay.drill.record.Finding;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.record.Period;
import com.stagecast.relay.drill.record.Situation;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.record.Wait;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Sorts every time in which a listener heard nothing under the key, the cell and the incident that it belongs to. */
final class Silences {
    /** Worst values and counts, by cell and by the id of an incident. */
    private final Map<String, Tally> byCell = new HashMap<>();

    private final Map<String, Tally> byIncident = new HashMap<>();
    private final Evidence evidence;
    private final Tally tally;

    /** The longest gaps in cells that were in service, and in those that were not. */
    final List<Period.Gap> gaps = new ArrayList<>();

    final List<Period.Gap> rejoins = new ArrayList<>();

    Finding firstFrameInFaults = Finding.of(0);
    Finding cleanGapMs = Finding.of(0);

    Silences(Evidence evidence) {
        this.evidence = evidence;
        tally = evidence.tally;
        for (int fault = 0; fault < evidence.scenario.faults().size(); fault++) {
            ofIncident(Incident.idOfFault(fault)).measure(Key.CONCEALED_MS, 0, 0, "");
        }
        tally.byFault.forEach(
                (fault, worst) -> ofIncident(Incident.idOfFault(fault)).add(worst));
        for (Wait wait : tally.waits.all()) {
            long owedNs = wait.inFull() ? wait.speechNs() : evidence.owedNs(wait.room(), wait.fromNs(), wait.toNs());
            if (wait.kind() == Wait.Kind.GAP) {
                judgeLastSilence(wait, owedNs);
            } else {
                judgeFirstWait(wait, Math.max(owedNs, wait.unseatedNs()));
            }
        }
        tally.cells.values().forEach(cell -> cell.periods.values().forEach(this::judge));
    }

    Tally ofCell(String cell) {
        return byCell.computeIfAbsent(cell, _ -> new Tally());
    }

    Tally ofIncident(String id) {
        return byIncident.computeIfAbsent(id, _ -> new Tally());
    }

    /** The frames that were missed in a period go with the longest of the gaps that they count in. */
    private void judge(Period period) {
        Period.Gap handoff = period.handoff;
        if (handoff != null) {
            judgeHandoff(handoff);
        }
        long missedInFaults = period.missedInFaults;
        for (Period.Gap gap : period.gaps()) {
            long bySettled = gap.situation() == Situation.SETTLED ? period.missedBySettled : 0;
            judge(gap, gap.cleanLink() ? missedInFaults : 0, bySettled, "");
            missedInFaults = gap.cleanLink() ? 0 : missedInFaults;
        }
    }

    /** In a cell that has failed, the whole silence is a rejoin, with the part in which no frame was owed. */
    private void judgeHandoff(Period.Gap gap) {
        String cell = gap.who().cell();
        Optional<Incident> failure = evidence.failureOf(cell, gap.heardUpToNs(), gap.toNs());
        if (failure.isPresent()) {
            String what = "%s heard nothing from %.3f s, through a hand-off".formatted(gap.who(), gap.fromNs() / 1e9);
            measure(Key.REJOIN_S, gap.lengthNs() / 1e9, gap.toNs(), what, cell, failure.map(Incident::id));
        } else {
            tally.measure(Key.HANDOFF_GAP_MS, gap.lengthNs() / 1e6, gap.toNs(), gap.who());
        }
    }

    private void judge(Period.Gap gap, long missedInFaults, long missedBySettled, String until) {
        String own =
                gap.ownLinkNs() == 0 ? "" : ", of which %.0f ms were its own link's".formatted(gap.ownLinkNs() / 1e6);
        String what = "%s%s heard nothing from %.3f s%s%s"
                .formatted(gap.who(), gap.cleanLink() ? "" : " (lossy link)", gap.fromNs() / 1e9, until, own);
        String cell = gap.who().cell();
        Optional<Incident> failure = evidence.failureOf(cell, gap.heardUpToNs(), gap.toNs());
        if (failure.isPresent()) {
            measure(Key.REJOIN_S, gap.lengthNs() / 1e9, gap.toNs(), what, cell, failure.map(Incident::id));
            rejoins.add(gap);
            return;
        }
        gaps.add(gap);
        double gapMs = gap.lengthNs() / 1e6;
        if (gap.cleanLink() && gapMs > cleanGapMs.value()) {
            cleanGapMs = new Finding(gapMs, gap.toNs(), what);
        }
        Optional<String> near = evidence.near(gap.fromNs(), gap.toNs()).map(Incident::id);
        measure(Key.GAP_MS, gapMs, gap.toNs(), what, cell, near);
        partsOf(gap).forEach(key -> tally.measure(key, gapMs, gap.toNs(), what));
        for (Incident incident : evidence.incidents) {
            if (incident.noControl() && incident.overlaps(gap.fromNs(), gap.toNs())) {
                tally.measure(Key.GAP_MS_WITH_NO_CONTROL, gapMs, gap.toNs(), what);
            }
            if (incident.rollingRestart() && incident.overlaps(gap.fromNs(), gap.toNs())) {
                tally.measure(Key.ROLLING_RESTART_GAP_MS, gapMs, gap.toNs(), what);
            }
        }
        countMissed(Key.FRAMES_LOST_IN_FAULTS, missedInFaults, gap, what, near);
        countMissed(Key.SETTLED_FRAMES_LOST, missedBySettled, gap, what, near);
    }

    /** The parts of {@code gap_ms} in which a gap counts. */
    private List<Key> partsOf(Period.Gap gap) {
        boolean twice = evidence.lostTwice(gap.who().cell(), gap.fromNs(), gap.toNs());
        return switch (gap.situation()) {
            case SETTLED -> List.of(Key.ORDINARY_GAP_MS, Key.SETTLED_GAP_MS);
            case ORDINARY -> List.of(Key.ORDINARY_GAP_MS);
            case AFTER_STALL -> List.of(Key.AFTER_STALL_GAP_MS);
            case SECOND_LOSS -> List.of(twice ? Key.SECOND_LOSS_GAP_MS : Key.ORDINARY_GAP_MS);
            case SECOND_LOSS_AFTER_STALL -> List.of(twice ? Key.SECOND_LOSS_GAP_MS : Key.AFTER_STALL_GAP_MS);
        };
    }

    private void countMissed(Key key, long frames, Period.Gap gap, String what, Optional<String> incident) {
        if (frames > 0) {
            String losers = "listeners in %s missed %d frames; the longest gap then: %s"
                    .formatted(gap.who().cell(), frames, what);
            tally.count(key, frames, gap.toNs(), losers);
            incident.ifPresent(id -> ofIncident(id).count(key, frames, gap.toNs(), losers));
        }
    }

    /** Audio never resumed. Frames that might still have been on their way when the listener left are not missed. */
    private void judgeLastSilence(Wait wait, long owedNs) {
        long dueNs = wait.toNs() - Timing.MAX_AGE_NS;
        long overdueNs = wait.inFull() ? owedNs : evidence.owedNs(wait.room(), wait.fromNs(), dueNs);
        long frames = overdueNs / Script.SLOT_NS;
        if (frames <= 0) {
            return;
        }
        long inFaults = Math.min(frames, evidence.programme.faultyNs(wait.fromNs(), dueNs) / Script.SLOT_NS);
        long missed = frames - inFaults;
        boolean clean = wait.played() >= 0;
        CellTally cell = tally.cell(wait.who().cell());
        if (clean) {
            cell.missed += missed * wait.listeners();
            double share = missed == 0 ? 1 : (double) wait.played() / (wait.played() + missed);
            tally.measure(Key.DELIVERED_WORST_LISTENER, share, wait.toNs(), wait.who() + " never resumed");
        } else {
            tally.add(Tally.Sum.LOSSY_MISSED, missed * wait.listeners());
        }
        Optional<String> near =
                evidence.near(wait.fromNs(), wait.fromNs() + Timing.MAX_AGE_NS).map(Incident::id);
        measure(
                Key.CONCEALED_MS,
                overdueNs / 1e6,
                wait.toNs(),
                wait.who() + " never resumed",
                wait.who().cell(),
                near);
        tally.measure(Key.GAP_MS_AS_HEARD, owedNs / 1e6, wait.toNs(), wait.who());
        Period.Gap gap = new Period.Gap(
                owedNs, 0, wait.fromNs(), wait.fromNs(), wait.toNs(), wait.who(), wait.situation(), clean);
        long bySettled = wait.situation() == Situation.SETTLED ? frames * wait.listeners() : 0;
        judge(gap, clean ? inFaults * wait.listeners() : 0, bySettled, " to its end");
    }

    private void judgeFirstWait(Wait wait, long waitedNs) {
        String trace = wait.trace().isEmpty()
                ? ""
                : "; in ms from then: %s, without a seat until %d"
                        .formatted(wait.trace(), wait.unseatedNs() / Timing.MS);
        String what = "%s began to join at %.3f s%s%s"
                .formatted(wait.who(), wait.fromNs() / 1e9, wait.heard() ? "" : " and never heard", trace);
        double seconds = waitedNs / 1e9;
        String cell = wait.who().cell();
        switch (wait.kind()) {
            case JOIN -> measure(Key.FIRST_FRAME_S, seconds, wait.toNs(), what, cell, Optional.empty());
            case EVENT ->
                measure(Key.REJOIN_S, seconds, wait.toNs(), what, cell, Optional.of(Incident.idOfEvent(wait.event())));
            case JOIN_IN_FAULT -> {
                if (seconds > firstFrameInFaults.value()) {
                    firstFrameInFaults = new Finding(seconds, wait.toNs(), what);
                }
            }
            default -> {} // a wait for a seat is timed from when seats came free
        }
    }

    private void measure(Key key, double value, long atNs, String what, String cell, Optional<String> incident) {
        tally.measure(key, value, atNs, what);
        ofCell(cell).measure(key, value, atNs, what);
        incident.ifPresent(id -> ofIncident(id).measure(key, value, atNs, what));
    }
}
