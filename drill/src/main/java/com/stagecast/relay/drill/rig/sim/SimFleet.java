package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.fault.Fleet;
import com.stagecast.relay.drill.fault.Fleet.DiskAction;
import com.stagecast.relay.drill.fault.Harness;
import com.stagecast.relay.drill.fault.Status;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.scenario.StolenTime;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The nodes of a simulated cluster, and their replica groups. */
final class SimFleet implements Fleet, SimGroup.Wiring {
    private static final long LAN_ROUND_TRIP_NS = Timing.MS / 4;
    private static final long SYNC_NS = Timing.MS;

    /** What TCP takes to notice a loss. */
    private static final long RETRANSMIT_NS = 200 * Timing.MS;

    private final World world;
    private final Homes homes;
    private final Layout layout;
    private final SimNode.Secrets secrets;
    private final Tokens tokens;
    private final Map<String, SimNode> byName = new LinkedHashMap<>();
    private final Map<String, SimGroup> groupsByCell = new HashMap<>();
    private final Map<Address, Node> ports = new HashMap<>();
    private @Nullable DtlsIdentity edgesIdentity;
    private int nextFreePort = 32_768;

    SimFleet(World world, Homes homes, Layout layout, SimNode.Secrets secrets, Tokens tokens) {
        this.world = world;
        this.homes = homes;
        this.layout = layout;
        this.secrets = secrets;
        this.tokens = tokens;
    }

    SimNode get(String name) {
        List<Node> nodes = layout.nodes();
        if (byName.size() < nodes.size()) {
            nodes.subList(byName.size(), nodes.size()).forEach(node -> byName.put(node.name(), create(node, nodes)));
            ports.putAll(Harness.ports(nodes));
            byName.values().forEach(each -> each.meet(ports));
        }
        return Objects.requireNonNull(byName.get(name), () -> "no node is named " + name);
    }

    private SimNode create(Node node, List<Node> seeds) {
        SimMember member = node.has(Role.REGISTRY) || node.has(Role.DIRECTORY)
                ? groupsByCell
                        .computeIfAbsent(node.cell(), _ -> new SimGroup(homes.of(node), this))
                        .add(node)
                : null;
        return new SimNode(node, secrets, seeds, tokens, member, layout.scale().servers());
    }

    private SimProcess spawnBeside(Node node) {
        Address address = node.address().withPort(nextFreePort++);
        ports.put(address, node);
        return world.spawn(address);
    }

    SimGroup registry() {
        return Objects.requireNonNull(groupsByCell.get(""));
    }

    boolean isNodeAt(Address address) {
        return ports.containsKey(address);
    }

    @Override
    public List<Node> nodes() {
        return layout.nodes();
    }

    @Override
    public void start(Node node) {
        SimNode simulated = get(node.name());
        if (!simulated.isAlive()) {
            simulated.start(
                    homes.of(node).spawn(node.addressOf(simulated.role())),
                    () -> spawnBeside(node),
                    peer -> distanceNs(node, peer));
            simulated.meet(ports);
            openEdge(simulated);
        }
    }

    /** From now on voice servers take browsers. */
    void openEdges(DtlsIdentity identity) {
        edgesIdentity = identity;
        byName.values().stream().filter(SimNode::isAlive).forEach(this::openEdge);
    }

    private void openEdge(SimNode simulated) {
        if (edgesIdentity != null && simulated.role() == Role.VOICE) {
            simulated.attach(new SimEdge(world, simulated, spawnBeside(simulated.node()), edgesIdentity));
        }
    }

    @Override
    public void kill(Node node) {
        get(node.name()).kill();
    }

    @Override
    public void pause(Node node) {
        get(node.name()).setPaused(true);
    }

    @Override
    public void resume(Node node) {
        get(node.name()).setPaused(false);
    }

    @Override
    public void impose(Node node, Conditions conditions) {
        get(node.name()).impose(conditions);
    }

    @Override
    public void steal(Node node, StolenTime time, int firstCore) {
        long startNs = world.nowNs();
        get(node.name()).setStalls(thread -> time.stalls(firstCore + thread).map(stall -> stall.laterBy(startNs)));
    }

    @Override
    public void disk(Node node, DiskAction action) {
        SimMember member = get(node.name()).member();
        if (member != null) {
            member.disk(action);
        }
    }

    @Override
    public Map<String, Status> status(List<Node> nodes, String room) {
        Map<String, Status> statuses = new LinkedHashMap<>();
        nodes.stream()
                .filter(this::isRunning)
                .forEach(node -> statuses.put(node.name(), get(node.name()).status(room)));
        return statuses;
    }

    @Override
    public boolean isRunning(Node node) {
        return get(node.name()).isRunning();
    }

    @Override
    public long roundTripNs(Node from, Node to) {
        if (!isRunning(from) || !isRunning(to)) {
            return SimGroup.NEVER;
        }
        if (from.name().equals(to.name())) {
            return 0;
        }
        Conditions near = get(from.name()).conditions();
        Conditions far = get(to.name()).conditions();
        if (!near.hears(to.name()) || !far.hears(from.name()) || Math.max(near.loss(), far.loss()) > 0.9) {
            return SimGroup.NEVER;
        }
        double loss = near.loss() + far.loss();
        long lostNs = loss > 0 && world.random().nextDouble() < loss ? RETRANSMIT_NS : 0;
        return LAN_ROUND_TRIP_NS + 2 * distanceNs(from, to) + near.delayNs() + far.delayNs() + lostNs;
    }

    @Override
    public long syncNs(Node node) {
        return Math.max(SYNC_NS, get(node.name()).conditions().syncNs());
    }

    private long distanceNs(Node from, Node to) {
        return layout.scale().oneWayNs(from.region(), to.region());
    }
}
