package com.stagecast.relay.drill.fault;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Fault.Pick;
import com.stagecast.relay.drill.fault.Fault.Target;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Resolves one fault's pick. A candidate is what fails together: a node, or the nodes of a machine, a cell or a region. */
final class Picker {
    private final Fault fault;
    private final Fleet fleet;
    private final Set<String> ailing;
    private final List<Node> nodes;
    private final RandomGenerator random;
    private final Lane drawnLane;
    private final Map<String, Integer> listeners;
    private final String room;

    /**
     * Prepares a pick.
     *
     * @param ailing the nodes that are in another fault or destroyed, which are passed over
     */
    Picker(Fault fault, Fleet fleet, Audience audience, Set<String> ailing, RandomGenerator random) {
        this.fault = fault;
        this.fleet = fleet;
        this.ailing = ailing;
        this.random = random;
        drawnLane = random.nextBoolean() ? Lane.A : Lane.B;
        nodes = new ArrayList<>(fleet.nodes());
        Collections.shuffle(nodes, random); // Whoever comes first wins a tie.
        listeners = fleet.isSpread() ? Map.of() : audience.listenersByServer(fault.group());
        room = fault.group().isEmpty() ? "" : audience.room(fault.group());
    }

    /** The victims, or none if nobody fits. */
    List<Node> pick() {
        if (fault.target() != Target.CONTROL) {
            return pick(fault.target());
        }
        if (fault.pick() == Pick.ALL || fault.pick() == Pick.LARGEST_MINORITY) {
            return Stream.concat(pick(Target.REGISTRY).stream(), pick(Target.DIRECTORY).stream())
                    .distinct()
                    .toList();
        }
        boolean registry = fault.pick() != Pick.ONE_CELL && random.nextBoolean();
        return pick(registry ? Target.REGISTRY : Target.DIRECTORY);
    }

    private List<Node> pick(Target target) {
        List<List<Node>> all = candidates(target);
        List<List<Node>> spare =
                all.stream().filter(each -> sparesMajorities(target, each)).toList();
        return switch (fault.pick()) {
            case ALL -> flatten(all);
            case RANDOM -> best(spare, _ -> 0);
            case SICK -> best(all, _ -> 0);
            case MOST_ROLES -> best(spare, node -> node.roles().size());
            case MOST_ROOMS -> target == Target.BROKER ? busiestBroker(spare) : mostRooms(spare);
            case BUSIEST, CARRYING, LEADER -> carrying(target, spare);
            case CARRYING_SPEAKER -> nearSpeaker(target, spare, true);
            case NOT_CARRYING_SPEAKER -> nearSpeaker(target, spare, false);
            case ONE_CELL -> oneCell(target, all);
            case LARGEST_MINORITY -> largestMinority(target, all);
        };
    }

    /** A cell that fails whole takes its directory along. */
    private boolean sparesMajorities(Target target, List<Node> victims) {
        boolean wholeCells = target == Target.CELL || target == Target.REGION;
        return Quorums.survive(
                nodes,
                ailing,
                victims.stream()
                        .filter(node -> !wholeCells || node.cell().isEmpty())
                        .toList());
    }

    private List<List<Node>> candidates(Target target) {
        List<Node> eligible = nodes.stream()
                .filter(node -> ailing.contains(node.name()) == (fault.pick() == Pick.SICK))
                .toList();
        return switch (target) {
            case MACHINE -> groupBy(eligible, Node::machine);
            case REGION -> groupBy(eligible, Node::region);
            case CELL ->
                groupBy(eligible.stream().filter(node -> !node.cell().isEmpty()).toList(), Node::cell);
            case VOICE, BRIDGE, BROKER, REGISTRY, DIRECTORY ->
                eligible.stream()
                        .filter(node -> node.has(Role.valueOf(target.name())))
                        .map(List::of)
                        .toList();
            case LANE_A, LANE_B ->
                List.of(eligible.stream()
                        .filter(node -> node.has(Role.BROKER) || node.has(Role.BRIDGE))
                        .filter(node -> node.lane() == (target == Target.LANE_A ? Lane.A : Lane.B))
                        .toList());
            case CONTROL, SPEAKER -> List.of();
        };
    }

    private List<Node> carrying(Target target, List<List<Node>> candidates) {
        return switch (target) {
            case REGISTRY -> leader(Role.REGISTRY, candidates);
            case DIRECTORY -> leader(Role.DIRECTORY, inBusiestCell(candidates));
            case BROKER -> room.isEmpty() ? busiestBroker(candidates) : roomBroker(candidates);
            case BRIDGE -> {
                List<List<Node>> bridges = inBusiestCell(candidates);
                Lane first = firstLane(node -> flatten(bridges).stream().anyMatch(bridge -> sameCell(bridge, node)));
                yield best(bridges, node -> node.lane() == first ? 1 : 0);
            }
            case LANE_A, LANE_B -> flatten(candidates);
            case REGION ->
                fault.pick() == Pick.LEADER ? withRegistryLeader(candidates) : carrying(Target.CELL, candidates);
            case VOICE, MACHINE, CELL, CONTROL, SPEAKER ->
                best(having(candidates, node -> node.has(Role.VOICE)), this::listeners);
        };
    }

    private List<Node> leader(Role role, List<List<Node>> candidates) {
        Map<String, Status> status = status(candidates);
        List<List<Node>> leaders =
                having(candidates, node -> of(status, node).leads().contains(role));
        // Between two leaders any member will do, but a host cannot tell that from a leader on another host.
        return best(leaders.isEmpty() && !fleet.isSpread() ? candidates : leaders, _ -> 0);
    }

    /** Of many hosts only the leader's own knows it, so all take the region that the seed gives. */
    private List<Node> withRegistryLeader(List<List<Node>> regions) {
        List<Node> leader = fleet.isSpread() ? List.of() : leader(Role.REGISTRY, candidates(Target.REGISTRY));
        return best(regions, node -> leader.contains(node) ? 1 : 0);
    }

    private List<Node> roomBroker(List<List<Node>> candidates) {
        Lane first = firstLane(_ -> true);
        List<List<Node>> brokers =
                having(candidates, node -> node.has(Role.BROKER) && (node.lane() == first || !fleet.isSpread()));
        Map<String, Status> status = status(brokers);
        return best(having(brokers, node -> of(status, node).carries()), node -> node.lane() == first ? 1 : 0);
    }

    private List<Node> busiestBroker(List<List<Node>> candidates) {
        return fleet.isSpread() ? best(candidates, node -> node.spare() ? 0 : 1) : mostRooms(candidates);
    }

    private List<Node> mostRooms(List<List<Node>> candidates) {
        Map<String, Status> status = fleet.isSpread() ? Map.of() : status(candidates);
        return best(candidates, node -> of(status, node).rooms());
    }

    /** A speaker sends to brokers, which are in no cell, so the cell that is nearest to them stands for its own. */
    private List<Node> nearSpeaker(Target target, List<List<Node>> candidates, boolean near) {
        if (near && (target == Target.BROKER || target == Target.MACHINE)) {
            return roomBroker(candidates);
        }
        Map<String, Status> status = fleet.isSpread() ? Map.of() : status(candidates(Target.BROKER));
        List<Node> brokers =
                nodes.stream().filter(node -> of(status, node).carries()).toList();
        if (target == Target.BROKER || target == Target.MACHINE) {
            return best(candidates, node -> brokers.contains(node) ? -1 : node.spare() && fleet.isSpread() ? 1 : 0);
        }
        String home = fleet.nodes().stream()
                .filter(node -> !node.cell().isEmpty())
                .max(Comparator.comparing(node ->
                        brokers.stream().anyMatch(broker -> broker.region().equals(node.region()))))
                .map(Node::cell)
                .orElse("");
        return best(having(candidates, node -> node.cell().equals(home) == near), this::listeners);
    }

    private List<Node> oneCell(Target target, List<List<Node>> candidates) {
        return asManyAsSurvive(target, inBusiestCell(candidates));
    }

    private List<Node> largestMinority(Target target, List<List<Node>> candidates) {
        if (target == Target.REGISTRY || target == Target.DIRECTORY) {
            Map<String, Status> status = fleet.isSpread() ? Map.of() : status(candidates);
            return asManyAsSurvive(
                    target,
                    candidates.stream()
                            .sorted(Comparator.comparing(
                                    each -> of(status, each.getFirst()).leads().isEmpty()))
                            .toList());
        }
        List<List<Node>> minority = candidates.subList(0, Math.max(0, candidates.size() - 1) / 2);
        return asManyAsSurvive(target, minority);
    }

    private List<Node> asManyAsSurvive(Target target, List<List<Node>> candidates) {
        List<Node> victims = List.of();
        for (List<Node> candidate : candidates) {
            List<Node> more = flatten(List.of(victims, candidate));
            victims = sparesMajorities(target, more) ? more : victims;
        }
        return victims;
    }

    /** The lane whose copy has come first more often at some voice servers. */
    private Lane firstLane(Predicate<Node> servers) {
        List<Node> asked = nodes.stream()
                .filter(node -> !fleet.isSpread() && node.has(Role.VOICE) && servers.test(node))
                .toList();
        long lead = fleet.status(asked, "").values().stream()
                .map(Status::counters)
                .mapToLong(counters -> counters.getOrDefault("voice.lane_first_total:a", 0L)
                        - counters.getOrDefault("voice.lane_first_total:b", 0L))
                .sum();
        return lead == 0 ? drawnLane : lead > 0 ? Lane.A : Lane.B;
    }

    private List<List<Node>> inBusiestCell(List<List<Node>> candidates) {
        return flatten(candidates).stream()
                .filter(node -> !node.cell().isEmpty())
                .max(Comparator.comparingLong(node -> nodes.stream()
                        .filter(other -> sameCell(node, other))
                        .mapToLong(this::listeners)
                        .sum()))
                .map(busiest -> having(candidates, node -> sameCell(node, busiest)))
                .orElse(List.of());
    }

    private long listeners(Node node) {
        return listeners.getOrDefault(node.name(), 0);
    }

    private Map<String, Status> status(List<List<Node>> candidates) {
        return fleet.status(flatten(candidates), room);
    }

    private static Status of(Map<String, Status> status, Node node) {
        return status.getOrDefault(node.name(), Status.UNKNOWN);
    }

    private static boolean sameCell(Node one, Node other) {
        return one.cell().equals(other.cell());
    }

    private static List<Node> best(List<List<Node>> candidates, ToLongFunction<Node> score) {
        return candidates.stream()
                .max(Comparator.comparingLong(
                        each -> each.stream().mapToLong(score).sum()))
                .orElse(List.of());
    }

    private static List<List<Node>> having(List<List<Node>> candidates, Predicate<Node> test) {
        return candidates.stream().filter(each -> each.stream().anyMatch(test)).toList();
    }

    private static List<List<Node>> groupBy(List<Node> nodes, Function<Node, String> key) {
        return List.copyOf(nodes.stream()
                .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
                .values());
    }

    private static List<Node> flatten(List<List<Node>> candidates) {
        return candidates.stream().flatMap(List::stream).toList();
    }
}
