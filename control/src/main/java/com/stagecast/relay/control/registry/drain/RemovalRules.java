package com.stagecast.relay.control.registry.drain;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.placement.Warden;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.control.registry.watch.ServerReports;
import com.stagecast.relay.control.registry.watch.Voters;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to remove nodes that are still needed. Unlike a drain, a removal takes every role of a node, and at once. Like
 * {@link DrainRules}, this is judged before the log.
 */
public final class RemovalRules {
    private static final int MIN_MEMBERS = 3;

    private final Mesh mesh;
    private final Catalog catalog;
    private final Voters voters;
    private final Rolls rolls;
    private final Warden warden;

    public RemovalRules(Mesh mesh, Voters voters, Rolls rolls, Warden warden) {
        this.mesh = mesh;
        this.catalog = mesh.catalog();
        this.voters = voters;
        this.rolls = rolls;
        this.warden = warden;
    }

    /**
     * Throws {@link RefusedException}.
     *
     * @param groups the members of each directory that has said who they are, by cell
     */
    void check(Write<?> write, ServerReports reports, Map<String, List<String>> groups) {
        List<Node> going = catalog.nodes().stream()
                .filter(node -> switch (write) {
                    case Write.RemoveNode removal -> node.name().equals(removal.name());
                    case Write.RemoveCell removal -> node.cell().equals(removal.name());
                    default -> false;
                })
                .toList();
        for (Node node : going) {
            for (Role role : node.roles()) {
                switch (role) {
                    case REGISTRY -> checkMember(node, going);
                    case BROKER -> checkBroker(node, going);
                    case BRIDGE -> checkBridge(node, going);
                    case VOICE -> checkServer(node, reports);
                    case RECORDER -> checkRecorder(node);
                    case DIRECTORY -> checkDirectory(node, going, groups.get(node.cell()));
                }
            }
        }
    }

    /** One that is down may go, which gives up what only its disk has. */
    private void checkRecorder(Node recorder) {
        Link link = mesh.link(recorder.name(), Role.RECORDER);
        boolean owes = catalog.recordings().values().stream()
                .anyMatch(each -> each.recorders().contains(recorder.name())
                        && !each.handedIn().contains(recorder.name()));
        if (owes && link != null && link.isUp()) {
            throw conflict("node \"" + recorder.name()
                    + "\" is recording. Drain it, and remove it when its recordings have finished");
        }
        if (owes && rolls.mayBeFed(recorder.name())) {
            throw unknown(recorder.name() + " may be recording, though this member does not hear it", "stop it");
        }
    }

    /** The log judges one member at a time, so of several it would refuse the last when the first were gone. */
    private void checkMember(Node member, List<Node> going) {
        long staying = catalog.nodes(Role.REGISTRY).stream()
                .filter(each -> !going.contains(each))
                .count();
        if (going.size() > 1 && staying < MIN_MEMBERS) {
            throw conflict("node \"" + member.name() + "\" is a member of the registry: add its successor first");
        }
    }

    private void checkBroker(Node broker, List<Node> going) {
        for (Slot slot : catalog.slots()) {
            if (slot.broker().equals(broker.name()) && warden.isNeeded(slot, broker, going)) {
                throw conflict(broker.name() + " may be carrying rooms that the other lane is not known to carry."
                        + " Repair that lane first, and repair or drain any cell whose directory is down");
            }
        }
    }

    private void checkBridge(Node bridge, List<Node> going) {
        List<Node> others = catalog.nodes(Role.BRIDGE, bridge.cell()).stream()
                .filter(other -> !going.contains(other) && isHeard(other))
                .toList();
        boolean isLast = others.isEmpty();
        if (keepsOpenServer(bridge.cell(), going) && isHeard(bridge) && (isLast || warden.isNeeded(bridge, others))) {
            throw conflict(bridge.name() + " is the last bridge of its cell that is known to work."
                    + " Repair another, its lane or the cell's directory, or drain the cell first");
        }
        if (keepsOpenServer(bridge.cell(), going) && isLast && rolls.mayBeFed(bridge.name())) {
            throw unknown(bridge.name() + " may be the last bridge of its cell that works", "drain the cell");
        }
    }

    private void checkDirectory(Node member, List<Node> going, @Nullable List<String> group) {
        List<Node> working = catalog.nodes(Role.DIRECTORY, member.cell()).stream()
                .filter(each -> group == null || group.contains(each.name()))
                .filter(this::runsDirectory)
                .toList();
        if (keepsOpenServer(member.cell(), going) && working.equals(List.of(member))) {
            throw conflict(
                    member.name() + " is the last member of its cell's directory that works."
                            + " Repair another, make its successor a member with `stagecast records set-members`, or drain the cell first");
        }
        if (group != null && group.contains(member.name())) {
            throw conflict(whyStillAMember(member.name(), "its cell's directory"));
        }
        if (working.isEmpty() && openServers(member.cell(), going).anyMatch(server -> rolls.mayBeFed(server.name()))) {
            throw unknown(
                    member.name() + " may be the last member of its cell's directory that works", "drain the cell");
        }
    }

    public static String whyStillAMember(String node, String group) {
        return node + " is still a member of " + group
                + ". Take it out of cluster.toml, and run `stagecast records set-members` first";
    }

    private boolean runsDirectory(Node node) {
        Link link = mesh.link(node.name(), Role.DIRECTORY);
        return link != null && link.isUp();
    }

    private boolean keepsOpenServer(String cell, List<Node> going) {
        return openServers(cell, going).findAny().isPresent();
    }

    private Stream<Node> openServers(String cell, List<Node> going) {
        return catalog.nodes(Role.VOICE, cell).stream()
                .filter(server -> !going.contains(server) && DrainRules.isOpen(catalog, server));
    }

    private void checkServer(Node server, ServerReports reports) {
        if (reports.isOnAir(server)) {
            throw conflict(DrainRules.whyOnAir(server) + ", or stop this one");
        }
        // A speaker who is on air through it needs only the brokers, and is heard on until the node is stopped.
        if (reports.mayRunUnseen(server) && DrainRules.isOpen(catalog, server)) {
            throw unknown(
                    server.name() + " may be running, and its cell's directory does not say who is on it", "drain it");
        }
    }

    private boolean isHeard(Node bridge) {
        return voters.isHeard(bridge.name()) || rolls.hears(bridge.name());
    }

    /** What this member does not hear may be running beyond a cut. */
    private static RefusedException unknown(String doubt, String remedy) {
        return new RefusedException(
                Problem.UNAVAILABLE,
                doubt + ". Try again, here or at another member of the registry, or " + remedy + " first");
    }

    private static RefusedException conflict(String message) {
        return new RefusedException(Problem.CONFLICT, message);
    }
}
