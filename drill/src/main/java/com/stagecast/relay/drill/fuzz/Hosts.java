package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** A simulated cell on the three hosts that {@code stagecast init} lays out, and the links between them. */
final class Hosts {
    static final int COUNT = 3;

    /** Stands for all clients' networks. */
    static final int OUTSIDE = COUNT;

    private static final long LAN_NS = Timing.MS / 4;

    private final SimCluster cluster;
    private final List<Node> placed = new ArrayList<>();
    private final Map<Address, Integer> byAddress = new HashMap<>();
    private final Way[][] ways = new Way[COUNT + 1][COUNT + 1];

    /** One direction of a link. */
    record Way(double loss, LongSupplier delayNs) {
        static final Way SOUND = new Way(0, () -> 0);
        static final Way CUT = new Way(1, () -> 0);
    }

    Hosts(SimCluster cluster) {
        this.cluster = cluster;
        for (Role role : Role.values()) {
            List<SimNode> nodes = cluster.nodes(role);
            for (int rank = 0; rank < nodes.size(); rank++) {
                Node node = nodes.get(rank).node();
                if (rank < COUNT || role == Role.REGISTRY) {
                    placed.add(node);
                    byAddress.put(node.address().withPort(0), rank % COUNT);
                } else {
                    cluster.fleet().kill(node); // lane B has no spare
                }
            }
        }
        heal();
        cluster.world().setNetwork(this::carry);
    }

    /** A further process on a host, such as takes an encoder in. */
    SimProcess spawnOn(int host) {
        SimProcess process = cluster.client();
        byAddress.put(process.address().withPort(0), host);
        return process;
    }

    List<Node> nodesOn(int host) {
        return placed.stream().filter(node -> hostOf(node.address()) == host).toList();
    }

    void set(int from, int to, Way way) {
        ways[from][to] = way;
        cutLogs();
    }

    void heal() {
        for (Way[] row : ways) {
            Arrays.fill(row, Way.SOUND);
        }
        cutLogs();
    }

    /** The members of a log talk over TCP, which a cut in either direction stops. */
    private void cutLogs() {
        List<Node> members = placed.stream()
                .filter(node -> node.has(Role.REGISTRY) || node.has(Role.DIRECTORY))
                .toList();
        for (Node member : members) {
            Set<String> lost = members.stream()
                    .filter(other -> other.roles().equals(member.roles()))
                    .filter(other -> way(member.address(), other.address()).equals(Way.CUT)
                            || way(other.address(), member.address()).equals(Way.CUT))
                    .map(Node::name)
                    .collect(Collectors.toSet());
            cluster.fleet().impose(member, new Conditions(0, 0, 0, false, false, false, lost, 0, 0));
        }
    }

    private void carry(Address from, Address to, byte[] datagram, LongConsumer arriveAfterNs) {
        Way way = way(from, to);
        if (way.loss() == 0 || cluster.world().random().nextDouble() >= way.loss()) {
            arriveAfterNs.accept(LAN_NS + way.delayNs().getAsLong());
        }
    }

    private Way way(Address from, Address to) {
        return ways[hostOf(from)][hostOf(to)];
    }

    private int hostOf(Address address) {
        return byAddress.getOrDefault(address.withPort(0), OUTSIDE);
    }
}
