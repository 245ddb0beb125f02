package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.drill.hosts.HostMeter.Sample;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;

/** What the hosts' own logs add to a report: the rig's cost, the trunks and the stalls. None of it decides anything. */
final class RigFigures {
    private final Map<String, Double> figures = new LinkedHashMap<>();
    private final List<HostLog> logs;

    private RigFigures(Collection<HostLog> all) {
        logs = all.stream().filter(log -> log.samples().size() > 1).toList();
    }

    static Map<String, Double> of(Collection<HostLog> logs) {
        RigFigures rig = new RigFigures(logs);
        if (!rig.logs.isEmpty()) {
            rig.addHosts();
            rig.addTrunks();
        }
        return rig.figures;
    }

    private void addHosts() {
        figures.put("busiest_host_percent", 100 * periods(Sample::busy).max().orElseThrow());
        figures.put("longest_stall_ms", periods(Sample::lateNs).max().orElseThrow() / 1e6);
        figures.put("client_us_per_datagram", rise(Sample::clientsNs) / 1e3 / Math.max(1, rise(Sample::datagrams)));
    }

    private void addTrunks() {
        // Those that were on their way at the start stand for those that are at the end.
        double packed = rise(sample -> sample.traffic().packed());
        if (packed == 0) {
            return;
        }
        double[] delaysNs =
                periods(Sample::trunkDelayNs).filter(ns -> ns > 0).sorted().toArray();
        figures.put("datagrams_in_trunks", packed);
        figures.put(
                "datagrams_per_trunk", packed / rise(sample -> sample.traffic().packets()));
        figures.put(
                "lost_in_trunks",
                Math.max(0, 1 - rise(sample -> sample.traffic().unpacked()) / packed));
        figures.put("trunk_us_per_datagram", rise(Sample::trunksNs) / 1e3 / packed);
        if (delaysNs.length > 0) {
            figures.put("trunk_delay_ms_in_median_period", delaysNs[delaysNs.length / 2] / 1e6);
            figures.put("trunk_delay_ms", delaysNs[delaysNs.length - 1] / 1e6);
        }
    }

    private DoubleStream periods(ToDoubleFunction<Sample> value) {
        return logs.stream().flatMap(log -> log.periods().stream()).mapToDouble(value);
    }

    private double rise(ToLongFunction<Sample> total) {
        return (double) logs.stream()
                .mapToLong(log -> total.applyAsLong(log.samples().getLast())
                        - total.applyAsLong(log.samples().getFirst()))
                .sum();
    }
}
