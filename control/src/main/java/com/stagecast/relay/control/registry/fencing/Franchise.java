package com.stagecast.relay.control.registry.fencing;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.watch.BrokerWatch;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.control.registry.watch.Voters;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Electorate;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Decides who votes. A change holds up every barrier of its lane until it is confirmed, so none is begun that cannot be. */
public final class Franchise {
    /** Longer than a voter takes to restart. */
    private static final long REPLACE_AFTER_NS = 10 * Timing.SECOND;

    private static final int SECONDS = 2;

    private final RegistryState state;
    private final Catalog catalog;
    private final Voters voters;
    private final BrokerWatch brokers;
    private final Rolls rolls;

    public Franchise(RegistryState state, Voters voters, BrokerWatch brokers, Rolls rolls) {
        this.state = state;
        this.catalog = state.catalog();
        this.voters = voters;
        this.brokers = brokers;
        this.rolls = rolls;
    }

    /** For the leader: finishes changes of voters, and gives votes to those who can cast them. */
    public void tend(Proposer proposer) {
        state.formerVoters().stream()
                .filter(voters::isRetired)
                .forEach(former -> proposer.propose(new Command.Retire(former.lane(), former.until())));
        for (Node bridge : catalog.nodes(Role.BRIDGE)) {
            Cell cell = catalog.cell(bridge.cell());
            String voter = cell == null ? bridge.name() : cell.voter(bridge.lane());
            boolean needed = voter.isEmpty() || voters.silentNs(voter) > REPLACE_AFTER_NS;
            if (needed && voters.isHeard(bridge.name()) && canConfirm(bridge.lane())) {
                proposer.propose(new Command.Enlist(bridge.name()));
            }
        }
        for (Lane lane : Lane.values()) {
            boolean alone = catalog.voters(lane).size() == 1;
            for (Cell cell : catalog.cells()) {
                List<String> seconds = alone ? secondsFor(cell, lane) : List.of();
                if (!seconds.equals(cell.seconds(lane)) && canConfirm(lane)) {
                    proposer.propose(new Command.Appoint(cell.name(), lane, seconds));
                }
            }
        }
    }

    /** Refuses to remove a voter unless those who stay are enough without it, since it may never be heard again. */
    public void check(Write<?> write) {
        Predicate<String> goes = voter -> switch (write) {
            case Write.RemoveNode removal -> removal.name().equals(voter);
            case Write.RemoveCell removal -> {
                Node bridge = catalog.node(voter);
                yield bridge != null && bridge.cell().equals(removal.name());
            }
            default -> false;
        };
        for (Lane lane : Lane.values()) {
            List<String> before = catalog.voters(lane);
            List<String> after = before.stream().filter(goes.negate()).toList();
            List<String> silent =
                    after.stream().filter(voter -> !voters.isHeard(voter)).toList();
            if (after.size() < before.size()
                    && !silent.isEmpty()
                    && after.size() - silent.size() < Voters.blockingSetSize(before)) {
                throw new RefusedException(
                        Problem.CONFLICT,
                        "too few of lane " + lane + "'s other voting bridges are heard to confirm this, so no floor"
                                + " could change. " + remedy(before));
            }
        }
    }

    /** Where too few are heard in all, the removal of any other would be refused too. */
    private String remedy(List<String> all) {
        List<String> silent =
                all.stream().filter(voter -> !voters.isHeard(voter)).toList();
        return all.size() - silent.size() >= Voters.blockingSetSize(all)
                ? "Repair or remove " + silent.getFirst() + " first"
                : "These are silent: " + String.join(", ", silent) + ". Repair them; or if they are gone for good, take"
                        + " them out of cluster.toml and run 'records recover' for the registry (docs/storage.md)";
    }

    /** A lone voter's change can be confirmed by the lane's brokers instead. */
    private boolean canConfirm(Lane lane) {
        return voters.areInTouch(lane)
                || (Electorate.of(catalog, lane).size() == 1
                        && voters.lastHolders(lane).allMatch(brokers::isAnswering));
    }

    /** Each on a machine of its own, or none. It keeps those that it has, and otherwise avoids the other lane's. */
    private List<String> secondsFor(Cell cell, Lane lane) {
        Node bridge = catalog.node(cell.voter(lane));
        if (bridge == null) {
            return List.of();
        }
        List<String> present = cell.seconds(lane);
        // Both lanes get theirs in the same turn, so the catalog does not have lane A's yet.
        List<String> others = lane == Lane.A ? cell.seconds(Lane.B) : secondsFor(cell, Lane.A);
        Set<String> machines = new HashSet<>(Set.of(bridge.machine()));
        List<String> picked = catalog.nodes(Role.VOICE, cell.name()).stream()
                .filter(server -> !Joined.isName(server.name())) // They may all leave at once.
                .filter(server -> server.drainByMs() == 0 && isAlive(server, present))
                .sorted(Comparator.<Node, Boolean>comparing(server -> !present.contains(server.name()))
                        .thenComparing(server -> others.contains(server.name())))
                .filter(server -> machines.add(server.machine()))
                .limit(SECONDS)
                .map(Node::name)
                .sorted()
                .toList();
        return picked.size() == SECONDS ? picked : List.of();
    }

    private boolean isAlive(Node server, List<String> seconds) {
        return rolls.hears(server.name())
                || (seconds.contains(server.name())
                        && voters.silentNs(Electorate.second(server.name())) <= REPLACE_AFTER_NS);
    }
}
