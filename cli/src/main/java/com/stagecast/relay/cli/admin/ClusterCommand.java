package com.stagecast.relay.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.cli.cluster.KeysCommand;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Upgrade;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Machines;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.NodeConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "cluster",
        description = "See and change a running cluster's cells and nodes.",
        subcommands = {UpgradeCommand.class, CheckCommand.class})
public final class ClusterCommand {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    /** The directory takes a few seconds to see that the last listeners have gone. */
    private static final Duration GRACE = Duration.ofSeconds(15);

    static final class Drained {
        @Option(names = "--cell", required = true, description = "A cell.")
        String cell = "";

        @Option(names = "--node", required = true, description = "A voice server or a broker.")
        String node = "";

        Write.Target target() {
            return cell.isEmpty() ? Write.Target.NODE : Write.Target.CELL;
        }

        String name() {
            return cell + node;
        }
    }

    /** What a drain has yet to move. The listeners of a cell that does not answer are not known. */
    record Progress(long listeners, long slots, long speakers, boolean known) {
        /** No drain moves a speaker, so one that was forced does not wait for any. */
        boolean isDone(boolean forced) {
            return known && listeners == 0 && slots == 0 && (forced || speakers == 0);
        }

        @Override
        public String toString() {
            String onAir = speakers == 0 ? "" : "; " + speakers + " on air through it, whom a restart would cut off";
            return known
                    ? listeners + " listeners and " + slots + " slots left" + onAir
                    : "its cell does not say who is left";
        }
    }

    @Command(description = "Show the cells, the broker slots and the nodes.")
    void status(@Mixin Api api) throws IOException {
        ClusterInfo cluster = api.call(new Read.GetCluster());
        api.print(cluster, ClusterCommand::blankWhatDoesNotApply);
        if (cluster.upgrade().next() != Upgrade.Step.NONE) {
            api.note(cluster.upgrade().advice());
        }
        for (Lane lane : Lane.values()) {
            if (cluster.nodes().stream()
                            .filter(node -> node.roles().contains(Role.BROKER) && node.lane() == lane)
                            .count()
                    == 1) {
                api.note("Lane " + lane + " has no spare broker, so rooms run on one lane while its broker is down.");
            }
        }
        for (ClusterInfo.CellInfo cell : cluster.cells()) {
            if (cell.health() == ClusterInfo.Health.DOWN) {
                api.note("warning: the directory of " + cell.name()
                        + " does not answer, so its listeners and its servers' figures are not known, and read as 0.");
            } else if (cell.health() == ClusterInfo.Health.UNKNOWN) {
                api.note(
                        "warning: the directory of " + cell.name()
                                + " does not hear the servers whose health is unknown. Their figures are old, and a speaker may be on air through them.");
            }
            long machines = cluster.nodes().stream()
                    .filter(node ->
                            node.cell().equals(cell.name()) && node.roles().contains(Role.VOICE))
                    .map(ClusterInfo.NodeInfo::machine)
                    .distinct()
                    .count();
            if (machines < Machines.FEWEST_FOR_A_RESERVE) {
                api.note(
                        "warning: %s keeps no room for the loss of a machine. That takes voice servers on %d, and it has them on %d."
                                .formatted(cell.name(), Machines.FEWEST_FOR_A_RESERVE, machines));
            }
        }
    }

    @Command(
            description = "Begin a new cluster's catalog from the cluster file. Run it once, after starting the nodes.")
    void found(@Mixin Api api) throws IOException {
        api.run(new Write.FoundCluster());
    }

    @Command(
            description = {
                "Have a restore or a recovery stop waiting for brokers.",
                "It is your word that they are stopped, and never start again on their old disks."
            })
    void fence(@Mixin Api api, @Parameters(arity = "1..*", paramLabel = "BROKER") List<String> names)
            throws IOException {
        for (String name : names) {
            api.run(new Write.FenceBroker(name));
        }
    }

    @Command(
            name = "raise-level",
            description = {
                "Put a new build's behaviour in force, once every node has it.",
                "Afterwards no host can go back to a build without that level."
            })
    void raiseLevel(
            @Mixin Api api,
            @Option(
                            names = "--cell",
                            defaultValue = "",
                            paramLabel = "CELL",
                            description = "Only what stays inside this cell.")
                    String cell,
            @Option(
                            names = "--level",
                            paramLabel = "N",
                            description = "Default: the target_level that 'cluster status' shows.")
                    Optional<Integer> level)
            throws IOException {
        int wanted = level.isPresent()
                ? level.get()
                : api.call(new Read.GetCluster()).upgrade().targetLevel();
        api.run(new Write.RaiseLevel(cell, wanted));
        api.note("Level " + wanted + " is in force in " + (cell.isEmpty() ? "the whole cluster" : cell) + ".");
    }

    @Command(name = "add-node", description = "Add nodes as the cluster file describes them, or update them from it.")
    void addNode(@Mixin Api api, @Parameters(arity = "1..*", paramLabel = "NODE") List<String> names)
            throws IOException {
        ClusterFile file = api.dir().read();
        List<NodeConfig> added = names.stream().map(file::node).toList();
        for (NodeConfig config : added) {
            api.run(new Write.PutNode(config.node()));
        }
    }

    @Command(name = "remove-node", description = "Remove a node. Drain it first.")
    void removeNode(@Mixin Api api, @Parameters(paramLabel = "NODE") String node) throws IOException {
        api.run(new Write.RemoveNode(node));
        if (Joined.isName(node) && api.dir().secrets().exist()) {
            KeysCommand.revokeIn(api.dir(), node);
            api.note("Its identity is revoked. Clients refuse it once they have this URL: "
                    + api.dir().relayUrl());
        } else if (Joined.isName(node)) {
            api.note("Clients still trust it. Run 'stagecast keys revoke " + node
                    + "' where the cluster's secrets are.");
        }
    }

    @Command(name = "set-cell", description = "Add a cell, or set its share of new listeners.")
    void setCell(
            @Mixin Api api,
            @Parameters(paramLabel = "CELL") String cell,
            @Option(
                            names = "--weight",
                            defaultValue = "" + Cell.DEFAULT_WEIGHT,
                            paramLabel = "N",
                            description = "Relative to other cells (default: ${DEFAULT-VALUE}).")
                    int weight)
            throws IOException {
        boolean isNew = api.call(new Read.GetCluster()).cells().stream()
                .noneMatch(known -> known.name().equals(cell));
        api.run(new Write.PutCell(cell, weight));
        if (isNew) {
            api.note("Created the cell " + cell + ", which has no nodes yet. 'stagecast cluster remove-cell " + cell
                    + "' removes it.");
        }
    }

    @Command(name = "remove-cell", description = "Remove a cell and its nodes. Drain it first.")
    void removeCell(@Mixin Api api, @Parameters(paramLabel = "CELL") String cell) throws IOException {
        api.run(new Write.RemoveCell(cell));
    }

    @Command(
            description = {
                "Move the listeners of a cell or a server, or a broker's slots, elsewhere.",
                "A --node with no other role exits at the deadline, or once no speaker is on air through it."
            })
    void drain(
            @Mixin Api api,
            @ArgGroup(multiplicity = "1") Drained drained,
            @Option(
                            names = "--within-s",
                            defaultValue = "60",
                            paramLabel = "SECONDS",
                            description = "The deadline (default: ${DEFAULT-VALUE}).")
                    int withinS,
            @Option(names = "--wait", description = "Show progress, and return when nothing is left.") boolean wait,
            @Option(
                            names = "--force",
                            description = "Even if listeners have nowhere to go, or a speaker is on air through it.")
                    boolean force)
            throws IOException, InterruptedException {
        api.run(new Write.Drain(drained.target(), drained.name(), withinS * 1000L, force));
        if (wait) {
            await(api, drained, Duration.ofSeconds(withinS).plus(GRACE), force);
        }
    }

    @Command(description = "End a drain, so that the cell or node takes work again.")
    void undrain(@Mixin Api api, @ArgGroup(multiplicity = "1") Drained drained) throws IOException {
        api.run(new Write.CancelDrain(drained.target(), drained.name()));
    }

    private static void await(Api api, Drained drained, Duration limit, boolean forced)
            throws IOException, InterruptedException {
        long untilNs = System.nanoTime() + limit.toNanos();
        while (true) {
            Progress left = progress(api.call(new Read.GetCluster()), drained.target(), drained.name());
            api.note(left.toString());
            if (left.isDone(forced)) {
                return;
            }
            if (System.nanoTime() - untilNs > 0) {
                throw new Failure(drained.name() + " is not seen to be empty, and its deadline has passed");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    static Progress progress(ClusterInfo cluster, Write.Target target, String name) {
        List<ClusterInfo.NodeInfo> nodes = cluster.nodes().stream()
                .filter(node -> name.equals(target == Write.Target.CELL ? node.cell() : node.name()))
                .toList();
        return new Progress(
                nodes.stream().mapToLong(ClusterInfo.NodeInfo::listeners).sum(),
                cluster.slots().stream()
                        .filter(slot -> target == Write.Target.NODE
                                && List.of(slot.broker(), slot.deposed()).contains(name))
                        .count(),
                nodes.stream().mapToLong(node -> node.vitals().onAir()).sum(),
                nodes.stream()
                        .filter(node -> node.roles().contains(Role.VOICE))
                        .allMatch(node -> isKnown(node, cluster)));
    }

    private static boolean isKnown(ClusterInfo.NodeInfo server, ClusterInfo cluster) {
        return server.health() != ClusterInfo.Health.UNKNOWN
                && cluster.cells().stream()
                        .noneMatch(
                                cell -> cell.name().equals(server.cell()) && cell.health() == ClusterInfo.Health.DOWN);
    }

    /** The API gives every node a lane and vitals, whatever its roles. */
    static void blankWhatDoesNotApply(JsonNode cluster) {
        if (cluster.path("upgrade") instanceof ObjectNode upgrade) {
            upgrade.remove(List.of("advice", "waiting_for"));
        }
        for (JsonNode node : cluster.path("nodes")) {
            List<String> roles =
                    node.path("roles").valueStream().map(JsonNode::asText).toList();
            if (!roles.contains("broker") && !roles.contains("bridge")) {
                ((ObjectNode) node).put("lane", "");
            }
            if (node.path("highest_level").asInt() == 0) {
                ((ObjectNode) node).put("lowest_level", "").put("highest_level", "");
            }
            if (!roles.contains("voice")) {
                node.path("vitals").properties().forEach(field -> field.setValue(TextNode.valueOf("")));
            }
        }
    }
}
