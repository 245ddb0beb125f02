package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.nio.charset.StandardCharsets;

/** Takes back, from the nodes that kept running, the removals of participants that a restore or a recovery lost. */
final class LostRemovals {
    /** At any other time, a cell that was believed could shut people out of the other cells. */
    private static final long CELLS_BELIEVED_NS = 600 * Timing.SECOND;

    private final Env env;
    private final Catalog catalog;
    private final Proposer proposer;
    private long cellsBelievedUntilNs = Long.MIN_VALUE;

    LostRemovals(Env env, Catalog catalog, Proposer proposer) {
        this.env = env;
        this.catalog = catalog;
        this.proposer = proposer;
    }

    void onRecovered() {
        cellsBelievedUntilNs = env.nowNs() + CELLS_BELIEVED_NS;
    }

    void onReport(Link from, RemovedParticipant removed) {
        boolean believed = from.role() == Role.BROKER || env.nowNs() < cellsBelievedUntilNs;
        if (!believed || removed.participant().getBytes(StandardCharsets.UTF_8).length > Names.MAX_BYTES) {
            env.counters().dropped("unbelieved_removal").increment();
        } else if (catalog.lacks(removed)) {
            proposer.propose(new Command.Reinstate(removed));
        }
    }
}
