package com.stagecast.relay.control.registry.reports;

import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.ClusterInfo.Health;
import com.stagecast.relay.control.registry.placement.Coverage;
import com.stagecast.relay.control.registry.recording.Recorders;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.upgrade.Builds;
import com.stagecast.relay.control.registry.watch.BrokerWatch;
import com.stagecast.relay.control.registry.watch.CellSurvey;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.control.registry.watch.ServerReports;
import com.stagecast.relay.control.registry.watch.Voters;
import com.stagecast.relay.control.uplink.CellRecords.Server;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.level.NodeBuild;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Puts the catalog together with what this member hears of each node, for operators. */
public final class ClusterView {
    private final String self;
    private final Mesh mesh;
    private final RegistryState state;
    private final Catalog catalog;
    private final BrokerWatch brokers;
    private final Voters voters;
    private final Rolls rolls;
    private final Coverage coverage;
    private final Recorders recorders;

    public ClusterView(
            String self,
            Mesh mesh,
            RegistryState state,
            BrokerWatch brokers,
            Voters voters,
            Rolls rolls,
            Coverage coverage,
            Recorders recorders) {
        this.coverage = coverage;
        this.recorders = recorders;
        this.rolls = rolls;
        this.self = self;
        this.mesh = mesh;
        this.state = state;
        this.catalog = state.catalog();
        this.brokers = brokers;
        this.voters = voters;
    }

    ClusterInfo describe(
            String leader, CellSurvey.Replies<List<Server>> replies, Map<String, Map<String, NodeBuild>> buildsByCell) {
        Builds builds = new Builds(mesh, self, buildsByCell);
        Set<String> bridged = catalog.nodes(Role.BRIDGE).stream()
                .filter(bridge -> rolls.hears(bridge.name()))
                .map(Node::cell)
                .collect(Collectors.toSet());
        ServerReports reports = new ServerReports(catalog, voters, rolls, replies);
        Map<String, Integer> unprotected = rolls.speakers.unprotectedByNode();
        List<ClusterInfo.NodeInfo> nodes = catalog.nodes().stream()
                .map(node -> describe(
                        node, replies, reports, bridged, builds.of(node), unprotected.getOrDefault(node.name(), 0)))
                .toList();
        Map<String, List<ClusterInfo.NodeInfo>> servers = nodes.stream()
                .filter(node -> node.roles().contains(Role.VOICE))
                .collect(Collectors.groupingBy(ClusterInfo.NodeInfo::cell));
        return new ClusterInfo(
                catalog.version(),
                leader,
                catalog.rooms().size(),
                state.fences().all().size(),
                state.drainRevision(),
                builds.upgrade(),
                catalog.cells().stream()
                        .map(cell -> describe(
                                cell,
                                builds.levelOf(cell.name()),
                                servers.getOrDefault(cell.name(), List.of()),
                                replies))
                        .toList(),
                catalog.slots().stream()
                        .map(slot -> new ClusterInfo.SlotInfo(
                                slot.id(),
                                slot.lane(),
                                slot.broker(),
                                slot.epoch(),
                                slot.deposed(),
                                state.placement().rooms(slot),
                                slot.tier()))
                        .toList(),
                nodes);
    }

    private static ClusterInfo.CellInfo describe(
            Cell cell, int level, List<ClusterInfo.NodeInfo> servers, CellSurvey.Replies<?> replies) {
        Health ifItAnswers =
                servers.stream().anyMatch(server -> server.health() == Health.UNKNOWN) ? Health.UNKNOWN : Health.UP;
        return new ClusterInfo.CellInfo(
                cell.name(),
                replies.byCell().containsKey(cell.name()) ? ifItAnswers : Health.DOWN,
                servers.stream()
                        .map(server -> server.vitals().canary())
                        .max(Comparator.naturalOrder())
                        .orElse(CanaryState.NONE),
                level,
                cell.weight(),
                cell.drainByMs(),
                servers.stream().mapToLong(ClusterInfo.NodeInfo::listeners).sum(),
                servers.stream()
                        .filter(server ->
                                cell.drainByMs() == 0 && server.drainByMs() == 0 && server.health() != Health.DOWN)
                        .mapToLong(ClusterInfo.NodeInfo::seats)
                        .sum(),
                Stream.of(cell.voterA(), cell.voterB())
                        .filter(voter -> !voter.isEmpty())
                        .toList());
    }

    private ClusterInfo.NodeInfo describe(
            Node node,
            CellSurvey.Replies<List<Server>> replies,
            ServerReports reports,
            Set<String> bridged,
            NodeBuild build,
            int unprotectedSpeakers) {
        Optional<Server> server = reports.of(node);
        Health health = switch (node.roles().getFirst()) {
            case VOICE ->
                replies.byCell().containsKey(node.cell()) ? health(reports.isSeen(node)) : byBridges(node, bridged);
            case BRIDGE -> health(voters.isHeard(node.name()) || rolls.hears(node.name()));
            case BROKER -> health(brokers.isAnswering(node.name()));
            case REGISTRY, DIRECTORY, RECORDER -> {
                Link link = mesh.link(node.name(), node.roles().getFirst());
                yield health(node.name().equals(self) || (link != null && link.isUp()));
            }
        };
        boolean isOutOfReach =
                node.has(Role.VOICE) && replies.byCell().containsKey(node.cell()) && reports.runsUnseen(node);
        Link directory = mesh.link(node.name(), Role.DIRECTORY);
        boolean lacksDirectory =
                health == Health.UP && node.has(Role.DIRECTORY) && (directory == null || !directory.isUp());
        return new ClusterInfo.NodeInfo(
                node.name(),
                isOutOfReach || lacksDirectory ? Health.UNKNOWN : health,
                build.version(),
                build.levels().lowest(),
                build.levels().highest(),
                build.fit(),
                node.roles(),
                node.cell(),
                node.lane(),
                node.spare(),
                node.region(),
                node.machine(),
                node.address().toString(),
                node.seats(),
                server.map(Server::listeners).orElse(0L),
                server.map(Server::vitals).orElse(Vitals.UNKNOWN),
                node.drainByMs(),
                unprotectedSpeakers,
                Stream.of(Role.REGISTRY, Role.DIRECTORY).anyMatch(role -> mesh.isOutOfGroup(node.name(), role)),
                troubleOf(node, health));
    }

    private String troubleOf(Node node, Health health) {
        List<String> troubles = new ArrayList<>();
        if (node.has(Role.BRIDGE) && health == Health.UP) {
            catalog.slots().stream()
                    .filter(slot -> slot.lane() == node.lane() && brokers.isAnswering(slot.broker()))
                    .flatMap(slot -> Stream.ofNullable(catalog.node(slot.broker())))
                    .distinct()
                    .filter(broker -> !coverage.mayReach(broker, List.of(node)))
                    .forEach(broker -> troubles.add(node.name() + " gets no audio from " + broker.name()));
        }
        if (node.has(Role.VOICE) && health == Health.UP) {
            Stream.of(Lane.values())
                    .filter(lane -> rolls.isMissedOn(lane, node.name()))
                    .forEach(lane -> troubles.add(node.name() + " is out of the reach of lane " + lane));
        }
        if (node.has(Role.RECORDER) && recorders.letsDownARecording(node.name())) {
            troubles.add(recorders.troubleOf(node.name()));
        }
        return String.join(". ", troubles);
    }

    /** For a cell whose directory does not answer. */
    private Health byBridges(Node server, Set<String> bridged) {
        return bridged.contains(server.cell()) ? health(rolls.hears(server.name())) : Health.UNKNOWN;
    }

    private static Health health(boolean up) {
        return up ? Health.UP : Health.DOWN;
    }
}
