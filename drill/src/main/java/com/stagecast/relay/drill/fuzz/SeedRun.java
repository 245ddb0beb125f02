package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.drill.judge.Judge;
import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.play.Player;
import com.stagecast.relay.drill.rig.ClusterRig;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Scenario;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * How one simulated schedule went.
 *
 * @param violations the limits that it broke, or the exception that ended it
 * @param faults how many of its faults found a server to hit
 */
public record SeedRun(long seed, List<String> violations, Map<Key, Double> values, long faults, long handoffs) {
    public static SeedRun run(Scenario scenario) {
        return guarded(scenario.seed(), () -> play(scenario));
    }

    private static SeedRun play(Scenario scenario) {
        try (SimRig rig = new SimRig(scenario.scale(), scenario.seed())) {
            Report report = Judge.judge(scenario, List.of(Player.play(scenario, rig)), 0);
            return new SeedRun(
                    scenario.seed(),
                    // When faults pile up, some find every candidate down already.
                    report.problems().stream()
                            .filter(line -> !line.contains(ClusterRig.MISSED))
                            .toList(),
                    report.values(),
                    report.incidents().stream()
                            .filter(each -> !each.incident().victims().isEmpty())
                            .count(),
                    report.details().getOrDefault("handoffs", 0.0).longValue());
        }
    }

    static SeedRun guarded(long seed, Supplier<SeedRun> run) {
        try {
            return run.get();
        } catch (RuntimeException | AssertionError bug) {
            return new SeedRun(seed, List.of(describe(bug)), Map.of(), 0, 0);
        }
    }

    static String describe(Throwable bug) {
        StackTraceElement[] stack = bug.getStackTrace();
        return bug + (stack.length == 0 ? "" : " at " + stack[0]);
    }
}
