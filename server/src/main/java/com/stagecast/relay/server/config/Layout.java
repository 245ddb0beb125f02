package com.stagecast.relay.server.config;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Builds a list of nodes, giving each the next free ports of its host. */
public final class Layout {
    private final List<Node> nodes = new ArrayList<>();
    private final Map<InetAddress, Integer> nodesOnHost = new HashMap<>();
    private final int firstPort;
    private int seats;

    public Layout(int firstPort, int seats) {
        this.firstPort = firstPort;
        this.seats = seats;
    }

    /**
     * A cluster for one machine, in as few processes as still let any one of them die without a gap: three hold the
     * registry and the brokers, and the first two voice servers of a cell hold its bridges. A cell with three or more
     * voice servers has a directory of three members, and a smaller one of one.
     */
    public static List<Node> compact(int cells, int voiceServersPerCell, int seats, int firstPort) {
        return compact(cells, voiceServersPerCell, seats, firstPort, 0);
    }

    /**
     * The same, but up to two members of the registry move in with a cell's directory. That gives up the cells' isolation,
     * and saves loading the log's libraries in two more processes, which is a fifth of a start on two cores.
     */
    public static List<Node> quickToStart(int cells, int voiceServersPerCell, int seats, int firstPort) {
        return compact(cells, voiceServersPerCell, seats, firstPort, Math.min(2, cells));
    }

    private static List<Node> compact(
            int cells, int voiceServersPerCell, int seats, int firstPort, int membersInCells) {
        InetAddress host = InetAddress.getLoopbackAddress();
        Layout layout = new Layout(firstPort, seats);
        for (int i = 0; i < 3; i++) {
            layout.add(
                    "core-" + (i + 1),
                    host,
                    "",
                    lane(i),
                    i == 2,
                    i < membersInCells ? List.of(Role.BROKER) : List.of(Role.BROKER, Role.REGISTRY));
        }
        for (int cell = 1; cell <= cells; cell++) {
            for (int i = 0; i < voiceServersPerCell; i++) {
                List<Role> roles = new ArrayList<>(List.of(Role.VOICE));
                if (i < 2) {
                    roles.add(Role.BRIDGE);
                }
                if (i == 0 && cell <= membersInCells) {
                    roles.add(Role.REGISTRY);
                }
                if (i < (voiceServersPerCell < 3 ? 1 : 3)) {
                    roles.add(Role.DIRECTORY);
                }
                layout.add("cell-" + cell + "-" + (i + 1), host, "cell-" + cell, lane(i), false, roles);
            }
        }
        return layout.nodes();
    }

    /** A cluster for one machine, and after its nodes some recorders, which are dealt round its cells. */
    public static List<Node> withRecorders(List<Node> cluster, int recorders) {
        List<String> cells = cluster.stream()
                .map(Node::cell)
                .filter(cell -> !cell.isEmpty())
                .distinct()
                .toList();
        Layout more = new Layout(cluster.getLast().address().port() + NodeConfig.PORTS, 0);
        for (int i = 0; i < recorders; i++) {
            more.add(
                    "recorder-" + (i + 1),
                    InetAddress.getLoopbackAddress(),
                    cells.get(i % cells.size()),
                    Lane.A,
                    false,
                    List.of(Role.RECORDER));
        }
        return Stream.concat(cluster.stream(), more.nodes.stream()).toList();
    }

    public static Lane lane(int index) {
        return index % 2 == 0 ? Lane.A : Lane.B;
    }

    /** Sets the seats of the voice servers that are added from now on. */
    public Layout withSeats(int newSeats) {
        seats = newSeats;
        return this;
    }

    /** On loopback each node counts as a machine of its own, so that it can be another's standby. */
    public Layout add(String name, InetAddress host, String cell, Lane lane, boolean spare, List<Role> roles) {
        int port = firstPort + NodeConfig.PORTS * (nodesOnHost.merge(host, 1, Integer::sum) - 1);
        nodes.add(new Node(
                name,
                List.copyOf(roles),
                cell,
                lane,
                spare,
                ClusterFile.DEFAULT_REGION,
                host.isLoopbackAddress() ? name : host.getHostAddress(),
                Address.of(new InetSocketAddress(host, port)),
                roles.contains(Role.VOICE) ? seats : 0,
                0));
        return this;
    }

    public List<Node> nodes() {
        return List.copyOf(nodes);
    }
}
