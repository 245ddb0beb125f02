package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.programme.Script;
import com.stagecast.relay.drill.record.CellTally;
import com.stagecast.relay.drill.record.Finding;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.record.Period;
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

    private void judge(Period period) {
        if (period.cleanGap != null) {
            judge(period.cleanGap, period.missedInFaults, "");
        }
        if (period.lossyGap != null) {
            judge(period.lossyGap, 0, "");
        }
    }

    private void judge(Period.Gap gap, long missedInFaults, String until) {
        String what = "%s%s heard nothing from %.3f s%s"
                .formatted(gap.who(), gap.cleanLink() ? "" : " (lossy link)", gap.fromNs() / 1e9, until);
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
        for (Incident incident : evidence.incidents) {
            if (incident.noControl() && incident.overlaps(gap.fromNs(), gap.toNs())) {
                tally.measure(Key.GAP_MS_WITH_NO_CONTROL, gapMs, gap.toNs(), what);
            }
            if (incident.rollingRestart() && incident.overlaps(gap.fromNs(), gap.toNs())) {
                tally.measure(Key.ROLLING_RESTART_GAP_MS, gapMs, gap.toNs(), what);
            }
        }
        if (missedInFaults > 0) {
            String losers =
                    "listeners in " + cell + " missed " + missedInFaults + " frames; the longest gap then: " + what;
            tally.count(Key.FRAMES_LOST_IN_FAULTS, missedInFaults, gap.toNs(), losers);
            near.ifPresent(id -> ofIncident(id).count(Key.FRAMES_LOST_IN_FAULTS, missedInFaults, gap.toNs(), losers));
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
        Period.Gap gap = new Period.Gap(owedNs, wait.fromNs(), wait.fromNs(), wait.toNs(), wait.who(), clean);
        judge(gap, clean ? inFaults * wait.listeners() : 0, " to its end");
    }

    private void judgeFirstWait(Wait wait, long waitedNs) {
        String what = "%s began to join at %.3f s%s"
                .formatted(wait.who(), wait.fromNs() / 1e9, wait.heard() ? "" : " and never heard");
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
