package com.stagecast.relay.control.registry.recovery;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Takes back, from the nodes that kept running, the removals of participants that a restore or a recovery lost. A broker's
 * word is enough, and so is the registry's own seal. One cell's word is not where there are others, since it could shut people out of them.
 */
public final class LostRemovals {
    /** At any other time no cell has a reason to report. */
    private static final long CELLS_BELIEVED_NS = 600 * Timing.SECOND;

    /** More than a cell reports at a time. It goes on to the rest as these are published. */
    private static final int MAX_UNCONFIRMED_OF_CELL = 1 << 12;

    private final Env env;
    private final Keyring keys;
    private final Catalog catalog;
    private final Consumer<Command> proposer;
    private final Map<String, Set<RemovedParticipant>> unconfirmedByCell = new HashMap<>();
    private long cellsBelievedUntilNs = Long.MIN_VALUE;

    public LostRemovals(Env env, Keyring keys, Catalog catalog, Consumer<Command> proposer) {
        this.env = env;
        this.keys = keys;
        this.catalog = catalog;
        this.proposer = proposer;
    }

    public void onRecovered() {
        cellsBelievedUntilNs = env.nowNs() + CELLS_BELIEVED_NS;
    }

    public void onReport(Role from, String cell, RemovedParticipant removed) {
        if (!catalog.lacks(removed)) {
            return;
        }
        if (removed.participant().getBytes(StandardCharsets.UTF_8).length <= Names.MAX_BYTES
                && (from == Role.BROKER || isConfirmed(cell, removed))) {
            proposer.accept(new Command.Reinstate(removed));
        } else {
            env.counters().dropped("unbelieved_removal").increment();
        }
    }

    private boolean isConfirmed(String cell, RemovedParticipant removed) {
        if (env.nowNs() >= cellsBelievedUntilNs) {
            unconfirmedByCell.clear();
            return false;
        }
        if (keys.coreKeys().stream().anyMatch(key -> removed.sealUnder(key) == removed.seal())) {
            return true;
        }
        Set<RemovedParticipant> own = unconfirmedByCell.computeIfAbsent(cell, _ -> new HashSet<>());
        if (own.size() == MAX_UNCONFIRMED_OF_CELL) {
            own.clear(); // whatever is still lacking is reported again
        }
        own.add(removed);
        return catalog.cells().stream().allMatch(only -> only.name().equals(cell))
                || unconfirmedByCell.entrySet().stream()
                        .anyMatch(other ->
                                !other.getKey().equals(cell) && other.getValue().contains(removed));
    }
}
