package com.stagecast.relay.control.registry.audience;

import com.stagecast.relay.control.registry.audience.QuotaPlan.Target;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Which cells can own a capped room's seats, as far as this member can tell. A wrong verdict costs a move, and never breaks a cap. */
final class CellStates {
    /** Outlasts a restart of both bridges. */
    private static final long LOST_AFTER_NS = Timing.SECOND;

    /** A cell that comes and goes gets no seats in between. */
    private static final long BACK_AFTER_NS = 3 * Timing.SECOND;

    private final Catalog catalog;
    private final Rolls rolls;
    private final Turnout turnout;
    private final Map<String, Long> unfedSinceNs = new HashMap<>();
    private final Map<String, Long> lostUntilNs = new HashMap<>();
    private List<State> states = List.of();

    /** @param isSilent whether its directory has not answered for seconds */
    private record State(Cell cell, String region, long seats, boolean isLost, boolean isSilent) {}

    CellStates(Catalog catalog, Rolls rolls, Turnout turnout) {
        this.catalog = catalog;
        this.rolls = rolls;
        this.turnout = turnout;
    }

    /** Says whether anything has changed. */
    boolean update(long nowNs) {
        List<State> before = states;
        states = catalog.cells().stream().map(cell -> stateOf(cell, nowNs)).toList();
        unfedSinceNs.keySet().removeIf(cell -> catalog.cell(cell) == null);
        lostUntilNs.values().removeIf(untilNs -> untilNs <= nowNs);
        return !states.equals(before);
    }

    boolean isLost(String cell) {
        return catalog.cell(cell) == null || lostUntilNs.containsKey(cell);
    }

    /**
     * The cells that may have some of a room, the best first. Within a region, rooms are spread by the cells' weights.
     *
     * @param assigned the room's cells, or none for all
     * @param mustStay whether a cell is to keep its quota though it is silent, or has weight 0
     */
    List<Target> targets(String room, List<String> assigned, String region, Predicate<String> mustStay) {
        List<State> open = states.stream()
                .filter(state -> assigned.isEmpty() || assigned.contains(state.cell.name()))
                .filter(state -> state.cell.drainByMs() == 0 && state.seats > 0 && !state.isLost)
                .toList();
        boolean anyAnswers = open.stream().anyMatch(state -> !state.isSilent && state.cell.weight() > 0);
        return open.stream()
                .filter(state ->
                        !anyAnswers || (!state.isSilent && state.cell.weight() > 0) || mustStay.test(state.cell.name()))
                .sorted(Comparator.<State, Boolean>comparing(state -> !state.region.equals(region))
                        .thenComparingDouble(state -> rank(room, state.cell)))
                .map(state -> new Target(state.cell.name(), state.seats))
                .toList();
    }

    private State stateOf(Cell cell, long nowNs) {
        String name = cell.name();
        List<Node> servers = catalog.nodes(Role.VOICE, name);
        if (servers.stream().map(Node::name).anyMatch(rolls::mayBeFed)) {
            unfedSinceNs.remove(name);
        } else if (nowNs - unfedSinceNs.computeIfAbsent(name, _ -> nowNs) >= LOST_AFTER_NS) {
            lostUntilNs.put(name, nowNs + BACK_AFTER_NS);
        }
        return new State(
                cell,
                servers.isEmpty() ? "" : servers.getFirst().region(),
                servers.stream()
                        .filter(server -> server.drainByMs() == 0)
                        .mapToLong(Node::seats)
                        .sum(),
                isLost(name),
                turnout.isSilent(name));
    }

    /** Weighted rendezvous hashing. */
    private static double rank(String room, Cell cell) {
        long bits = HashCommon.murmurHash3(
                HashCommon.murmurHash3((long) room.hashCode()) + cell.name().hashCode());
        return -Math.log(((bits >>> 11) + 0.5) * 0x1p-53) / cell.weight();
    }
}
