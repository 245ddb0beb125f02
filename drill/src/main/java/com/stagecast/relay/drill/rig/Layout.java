package com.stagecast.relay.drill.rig;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Turns a {@link Scale} into nodes of one role each, so that a fault can hit a role alone, and keeps them. */
public final class Layout {
    private static final int REGISTRY_MEMBERS = 5;
    private static final int DIRECTORY_MEMBERS = 3;

    private final Scale scale;
    private final Placement placement;
    private volatile List<Node> nodes = List.of();
    private int cells;

    /** Finds each node a home. */
    public interface Placement {
        /**
         * Places a node.
         *
         * @param rank its place among the nodes of its role in its cell, or outside cells, from 0
         */
        Site place(Role role, String cell, int rank, String region);
    }

    /** Where a node runs. */
    public record Site(String machine, String region, Address address) {
        /** As in a small cluster, where the first node of each role shares a machine, then the second, and so on. */
        public static Site shared(String cell, int rank, String region, Address address) {
            return new Site((cell.isEmpty() ? "core" : cell) + "-machine-" + (rank + 1), region, address);
        }
    }

    public Layout(Scale scale, Placement placement) {
        this.scale = scale;
        this.placement = placement;
        for (int rank = 0; rank < REGISTRY_MEMBERS; rank++) {
            add(Role.REGISTRY, "", rank, region(rank), false);
        }
        int working = Lane.values().length * scale.brokersPerLane();
        for (int rank = 0; rank < working + 2 * scale.sparesPerLane(); rank++) {
            add(
                    Role.BROKER,
                    "",
                    rank,
                    region(scale.pools().bothLanesInEachRegion() ? rank / 2 : rank),
                    rank >= working);
        }
        for (int i = 0; i < scale.cells(); i++) {
            addCell();
        }
    }

    /** Nodes that were laid out elsewhere, to which none can be added. */
    public Layout(Scale scale, List<Node> given) {
        this.scale = scale;
        nodes = List.copyOf(given);
        placement = (_, _, _, _) -> {
            throw new IllegalStateException("this cluster cannot grow");
        };
    }

    public Scale scale() {
        return scale;
    }

    /** Every node so far. Any thread. */
    public List<Node> nodes() {
        return nodes;
    }

    public List<Node> nodes(Role role, String cell) {
        return nodes.stream()
                .filter(node -> node.has(role) && node.cell().equals(cell))
                .toList();
    }

    /** The name of the cell with this number, from 0. */
    public static String cellName(int number) {
        return "cell-" + (number + 1);
    }

    /** Returns the nodes of a new cell. */
    public List<Node> addCell() {
        String cell = cellName(cells);
        String region = region(cells++);
        int before = nodes.size();
        for (int rank = 0; rank < DIRECTORY_MEMBERS; rank++) {
            add(Role.DIRECTORY, cell, rank, region, false);
        }
        for (int rank = 0; rank < Lane.values().length * scale.bridgesPerLane(); rank++) {
            add(Role.BRIDGE, cell, rank, region, false);
        }
        for (int rank = 0; rank < scale.voiceServersPerCell(); rank++) {
            add(Role.VOICE, cell, rank, region, false);
        }
        return nodes.subList(before, nodes.size());
    }

    public Node addVoiceServer(String cell) {
        List<Node> others = nodes(Role.VOICE, cell);
        return add(Role.VOICE, cell, others.size(), others.getFirst().region(), false);
    }

    /** Adds a node that was laid out elsewhere, as a joined server is. */
    public Node adopt(Node node) {
        List<Node> more = new ArrayList<>(nodes);
        more.add(node);
        nodes = List.copyOf(more);
        return node;
    }

    public Node addRecorder(String cell) {
        return add(
                Role.RECORDER,
                cell,
                nodes(Role.RECORDER, cell).size(),
                nodes(Role.BRIDGE, cell).getFirst().region(),
                false);
    }

    public Node addBridge(String cell, Lane lane) {
        List<Node> others = nodes(Role.BRIDGE, cell).stream()
                .filter(bridge -> bridge.lane() == lane)
                .toList();
        return add(
                Role.BRIDGE,
                cell,
                2 * others.size() + lane.ordinal(),
                others.getFirst().region(),
                false);
    }

    /** Every voice server, as the names in a relay's URL would resolve. */
    public List<Address> doors() {
        return nodes.stream()
                .filter(node -> node.has(Role.VOICE))
                .map(node -> node.addressOf(Role.VOICE))
                .toList();
    }

    private Node add(Role role, String cell, int rank, String region, boolean spare) {
        Lane lane = Lane.values()[rank % 2];
        Site site = placement.place(role, cell, rank, region);
        String number = role == Role.BROKER || role == Role.BRIDGE ? lane + "" + (rank / 2 + 1) : "" + (rank + 1);
        Node node = new Node(
                ((cell.isEmpty() ? "" : cell + "-") + role + "-" + number).toLowerCase(Locale.ROOT),
                List.of(role),
                cell,
                lane,
                spare,
                site.region(),
                site.machine(),
                site.address(),
                role == Role.VOICE ? scale.seatsPerServer() : 0,
                0);
        return adopt(node);
    }

    private String region(int number) {
        return scale.regions().get(number % scale.regions().size());
    }
}
