package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.record.Histograms;
import com.stagecast.relay.drill.record.Period;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Lays a run out by period, for the plot. A gap stands in the period in which it ended. */
final class Timeline {
    private Timeline() {}

    static List<Report.Moment> of(Evidence evidence, Silences silences) {
        Programme programme = evidence.programme;
        List<Report.Moment> moments = new ArrayList<>();
        for (int index = 0; index < programme.periods(); index++) {
            long endNs = Math.min(evidence.scenario.runNs(), (index + 1) * programme.periodNs());
            long seated = evidence.tally.seated.getOrDefault(index, 0L);
            moments.add(new Report.Moment(
                    endNs / 1e9,
                    seated,
                    evidence.tally.lagNs.getOrDefault(index, 0L) / 1e6,
                    new TreeMap<>(),
                    new TreeMap<>(),
                    new TreeMap<>(),
                    new TreeMap<>(),
                    new TreeMap<>()));
        }
        evidence.tally.cells.forEach((name, cell) -> cell.periods.forEach((index, period) -> {
            if (period.latency.getTotalCount() > 0) {
                moments.get(index).latencyP99Ms().put(name, Histograms.millisAt(period.latency, 99));
            }
            if (period.frames > 0 && period.datagrams > 0) {
                moments.get(index).framesPerDatagram().put(name, (double) period.frames / period.datagrams);
            }
        }));
        for (Period.Gap gap : silences.gaps) {
            Report.Moment moment = moments.get(programme.periodAt(gap.toNs()));
            (gap.cleanLink() ? moment.gapMs() : moment.lossyGapMs())
                    .merge(gap.who().cell(), gap.lengthNs() / 1e6, Math::max);
        }
        for (Period.Gap gap : silences.rejoins) {
            moments.get(programme.periodAt(gap.toNs()))
                    .rejoinS()
                    .merge(gap.who().cell(), gap.lengthNs() / 1e9, Math::max);
        }
        return moments;
    }
}
