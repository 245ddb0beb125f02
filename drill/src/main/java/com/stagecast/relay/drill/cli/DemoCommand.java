package com.stagecast.relay.drill.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.play.Player;
import com.stagecast.relay.drill.report.Reports;
import com.stagecast.relay.drill.rig.Rig;
import com.stagecast.relay.drill.rig.real.LocalRig;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.drill.scenario.Scenario;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code stagecast demo}: scenarios/demo.toml on a cluster that fits a small machine. */
@Command(
        name = "demo",
        description = "Start a small cluster, kill a broker and a voice server under a live room, and show each"
                + " promise with its measured value. It leaves nothing running.")
public final class DemoCommand implements Callable<Integer> {
    @Mixin
    private ReportOptions output = new ReportOptions();

    @Override
    public Integer call() throws IOException {
        output.check();
        Scenario scenario = load("/demo.toml");
        System.out.println(scenario.about());
        System.out.println("Starting the cluster, as real processes with their own sockets and disks...");
        rehearse();
        Report report = DrillCommand.playForReal(scenario, LocalRig::startCompact);
        Reports.printPromises(report, System.out);
        return output.save(report);
    }

    /** All clients share a thread or two, which would otherwise stand still while the first loads the SDK and its ciphers. */
    private static void rehearse() throws IOException {
        Scenario rehearsal = load("/demo-rehearsal.toml");
        try (Rig rig = new SimRig(rehearsal.scale(), rehearsal.seed())) {
            var _ = Player.play(rehearsal, rig, _ -> {});
        }
    }

    private static Scenario load(String resource) throws IOException {
        try (InputStream in = Objects.requireNonNull(DemoCommand.class.getResourceAsStream(resource))) {
            return Scenario.parse(new String(in.readAllBytes(), UTF_8));
        }
    }
}
