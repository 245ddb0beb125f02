package com.stagecast.relay.control.registry.recovery;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.DenyList;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Denial;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Comparator;

/** The registry's part in the deny-list. */
public final class Denials {
    private static final long COMPARE_EVERY_NS = Timing.SECOND;

    private final RegistryState state;
    private final Catalog catalog;
    private final DenyList own;
    private long compareAtNs;

    public Denials(RegistryState state, DenyList own) {
        this.state = state;
        this.catalog = state.catalog();
        this.own = own;
    }

    public void tend(long nowNs, Proposer proposer) {
        if (state.formerVoters().isEmpty()) {
            state.denials().leaving().stream()
                    .filter(denial -> !isAwaited(denial.name()))
                    .map(Command.Deny::new)
                    .forEach(proposer::propose);
        }
        if (nowNs >= compareAtNs) {
            compareAtNs = nowNs + COMPARE_EVERY_NS;
            republishLost(proposer);
        }
    }

    /** A restored member has only its backup's list until a broker has handed back the rest. */
    public void requireWhole(boolean hasHeardABroker) {
        if (!hasHeardABroker && !state.restoreBarrier().awaited().isEmpty()) {
            throw new RefusedException(
                    Problem.UNAVAILABLE,
                    "the restored registry accepts no token until a broker has told it which keys are retired. Start or reconnect one of "
                            + String.join(", ", state.restoreBarrier().awaited())
                            + ". If all are gone for good, start a new one");
        }
    }

    /** Whether a barrier may need a removed node's word, as a deposed broker or as a bridge's second. */
    private boolean isAwaited(String node) {
        return catalog.slots().stream().anyMatch(slot -> slot.lastHolder().equals(node))
                || catalog.cells().stream()
                        .anyMatch(cell -> cell.secondsA().contains(node)
                                || cell.secondsB().contains(node));
    }

    /** A restored catalog lacks what came after its backup, and new nodes have no other way to learn that. */
    public void republishLost(Proposer proposer) {
        own.all().stream()
                .filter(denial -> !state.isBlank() && denial.supersedes(catalog.denial(denial.kind(), denial.name())))
                .sorted(Comparator.comparing(this::isOfABridge))
                .map(Command.Deny::new)
                .forEach(proposer::propose);
    }

    /** A voice server must learn of its own removal first. If it shut out its bridges, nobody could tell it that they are back. */
    private boolean isOfABridge(Denial denial) {
        Node node = catalog.node(denial.name());
        return node != null && node.has(Role.BRIDGE);
    }
}
