package com.stagecast.relay.cli.admin;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.cli.admin.UpgradeOrder.Stage;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.ClusterInfo.NodeInfo;
import com.stagecast.relay.core.Build;
import com.stagecast.relay.core.level.Levels;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "upgrade",
        description = {
            "Take a running cluster to the build that runs this command, one node at a time.",
            "It checks the cells as it goes, and stops with status 1 if one gets worse. Run it again to go on."
        })
final class UpgradeCommand implements Callable<Integer>, Rollout.Hosts {
    @Mixin
    private final Api api = new Api();

    @Mixin
    private final Patience patience = new Patience();

    @Option(
            names = "--restart",
            paramLabel = "COMMAND",
            description = "A shell command that restarts the node $NODE on the host $HOST with this build.")
    private String restart = "";

    @Option(
            names = "--joined",
            paramLabel = "COMMAND",
            description = "A shell command that replaces the joined servers of the cell $CELL with ones of this build.")
    private String joined = "";

    @Option(names = "--cell", paramLabel = "CELL", description = "Only this cell.")
    private String cell = "";

    @Option(
            names = "--back",
            description = "Undo an upgrade: go in the reverse order, even if the cluster is not well.")
    private boolean back;

    @Option(names = "--dry-run", description = "Only print the order.")
    private boolean dryRun;

    record Step(String stage, String node, String host, String runs) {}

    record Outcome(String build, String next) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        patience.check();
        ClusterWatch.Source source = ClusterWatch.through(api);
        ClusterInfo cluster = source.look();
        List<Stage> wanted = stagesFor(cluster);
        List<Stage> stages = UpgradeOrder.thatFit(wanted, cluster, Levels.OWN, back);
        List<String> kept = wanted.stream()
                .filter(stage -> !stages.contains(stage))
                .map(Stage::name)
                .toList();
        kept.forEach(name -> api.note(name + " keeps its build, since its level has been raised."));
        if (dryRun) {
            List<Step> steps = stages.stream()
                    .flatMap(stage ->
                            stage.all().map(node -> new Step(stage.name(), node.name(), node.machine(), node.build())))
                    .toList();
            api.print(back ? steps.reversed() : steps);
            return 0;
        }
        for (Stage stage : stages) {
            if (!stage.nodes().isEmpty() && restart.isBlank()) {
                throw new IllegalArgumentException(
                        "say how to restart a node, as in --restart 'ssh root@$HOST systemctl restart stagecast@$NODE'");
            } else if (!stage.joined().isEmpty() && joined.isBlank()) {
                throw new IllegalArgumentException(
                        stage.cell() + " has joined servers, so say with --joined how to replace them");
            }
        }
        Rollout rollout = new Rollout(source, this, Build.VERSION, patience);
        if (back) {
            rollout.back(stages);
        } else if (!stages.isEmpty()) {
            rollout.forward(stages);
        }
        api.note("Every " + (kept.isEmpty() ? "" : "other ") + "node" + (cell.isEmpty() ? "" : " of " + cell) + " runs "
                + Build.VERSION + ".");
        api.print(new Outcome(Build.VERSION, source.look().upgrade().advice()));
        return 0;
    }

    private List<Stage> stagesFor(ClusterInfo cluster) {
        if (!cell.isEmpty()) {
            CellCheck.find(cluster, cell);
        }
        return UpgradeOrder.of(cluster, Build.VERSION).stream()
                .filter(stage -> cell.isEmpty() || stage.cell().equals(cell))
                .toList();
    }

    @Override
    public void restart(NodeInfo node) throws IOException, InterruptedException {
        run("--restart", restart, node.name(), Map.of("HOST", node.machine(), "NODE", node.name()));
    }

    @Override
    public boolean canReplaceJoinedServers() {
        return !joined.isBlank();
    }

    @Override
    public void replaceJoinedServers(String name) throws IOException, InterruptedException {
        run("--joined", joined, name, Map.of("CELL", name));
    }

    private static void run(String option, String command, String subject, Map<String, String> variables)
            throws IOException, InterruptedException {
        // Standard output is for this command's own answer.
        ProcessBuilder shell = new ProcessBuilder("sh", "-c", "exec >&2\n" + command).inheritIO();
        shell.environment().putAll(variables);
        int status = shell.start().waitFor();
        if (status != 0) {
            throw new Failure("the " + option + " command ended with status " + status + " for " + subject);
        }
    }
}
