package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.record.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A part of a run: the arrivals, the calm after them, or a fault or an event up to the next.
 *
 * @param from its first period
 * @param to the period after its last
 * @param victims the nodes that its fault hit
 */
record Phase(String name, String what, int from, int to, List<String> victims) {
    static List<Phase> of(Report report, Tally tally, Programme programme) {
        List<Incident> incidents =
                report.incidents().stream().map(Report.Aftermath::incident).toList();
        int[] starts = IntStream.concat(
                        incidents.stream().mapToInt(incident -> programme.periodAt(incident.startNs())),
                        IntStream.of(programme.periods()))
                .toArray();
        int arrived = 0;
        for (int period = 0; period < starts[0]; period++) {
            boolean isFuller = tally.present.getOrDefault(period, 0L) > tally.present.getOrDefault(arrived - 1, 0L);
            arrived = isFuller ? period + 1 : arrived;
        }
        List<Phase> phases = new ArrayList<>();
        phases.add(new Phase("arrivals", "the listeners arrive", 0, arrived, List.of()));
        phases.add(new Phase("calm", "no fault", arrived, starts[0], List.of()));
        for (int i = 0; i < incidents.size(); i++) {
            Incident incident = incidents.get(i);
            phases.add(new Phase(incident.id(), incident.description(), starts[i], starts[i + 1], incident.victims()));
        }
        return phases.stream().filter(phase -> phase.from < phase.to).toList();
    }

    boolean has(int period) {
        return period >= from && period < to;
    }
}
