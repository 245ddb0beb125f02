package com.stagecast.relay.control.registry.recovery;

import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.DenyList;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.protocol.wire.Timing;

/** The leader's part in the deny-list. */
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

    /** Whether a barrier may need a removed node's word, as a deposed broker or as a bridge's second. */
    private boolean isAwaited(String node) {
        return catalog.slots().stream().anyMatch(slot -> slot.lastHolder().equals(node))
                || catalog.cells().stream()
                        .anyMatch(cell -> cell.secondsA().contains(node)
                                || cell.secondsB().contains(node));
    }

    /** A restored catalog lacks what came after its backup, and new nodes have no other way to learn that. */
    private void republishLost(Proposer proposer) {
        own.all().stream()
                .filter(denial -> !state.isBlank() && denial.supersedes(catalog.denial(denial.kind(), denial.name())))
                .map(Command.Deny::new)
                .forEach(proposer::propose);
    }
}
