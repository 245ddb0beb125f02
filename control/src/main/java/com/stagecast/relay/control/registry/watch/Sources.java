package com.stagecast.relay.control.registry.watch;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.core.census.Census;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the brokers' reports of one speaker say together about that speaker's sources. */
final class Sources {
    private Sources() {}

    /** The reports are in the order of their coming. A source is as the last that names it says. */
    static List<Read.Source> of(List<Census.Present> reports) {
        Map<String, Read.Source> sources = new TreeMap<>();
        for (Census.Present report : reports) {
            if (report.sources().stream().anyMatch(Census.Source::live)) {
                sources.replaceAll((_, earlier) -> new Read.Source(earlier.node(), Read.Source.State.WAITING));
            }
            for (Census.Source each : report.sources()) {
                sources.put(
                        each.node() + " " + each.id(),
                        new Read.Source(each.node(), each.live() ? Read.Source.State.LIVE : Read.Source.State.WAITING));
            }
        }
        return sources.isEmpty() && !reports.isEmpty()
                ? List.of(new Read.Source("", Read.Source.State.LIVE))
                : sources.values().stream()
                        .sorted(Comparator.comparing(Read.Source::state))
                        .toList();
    }

    /** The source that is live because it took over, or 0. The one on record stands while any broker has it live. */
    static long backupOnAir(List<Census.Present> reports, long onRecord) {
        long backup = reports.isEmpty() ? onRecord : 0;
        for (Census.Present report : reports) {
            for (Census.Source each : report.sources()) {
                if (each.live() && each.id() == onRecord) {
                    return onRecord;
                }
                backup = each.tookOver() ? each.id() : backup;
            }
        }
        return backup;
    }
}
