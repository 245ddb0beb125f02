package com.stagecast.relay.server.node;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.wire.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Says when a drained node's process should end. A process that was started into a drain stays, idle, so that it can be
 * restarted first and undrained afterwards.
 */
final class Departure {
    private static final long UNKNOWN = -1;

    /** A voice server takes this long after its deadline to tell every listener who is left. */
    static final long GOODBYES_MS = 600;

    private final String name;
    private final LongSupplier startedMs;
    private final Counter onAir;

    /** Those that it was started into, or that were called off or moved. A restore can bring them back. */
    private final Set<Long> voidDeadlinesMs = new HashSet<>();

    private long deadlineMs = UNKNOWN;

    /** Its times are those of the cluster's clock, which a process has yet to learn when it starts. */
    Departure(String name, LongSupplier startedMs, Counter onAir) {
        this.onAir = onAir;
        this.startedMs = startedMs;
        this.name = name;
    }

    /** A drain moves only listeners and slots, so a node with any other role is still needed after it. */
    static boolean isPossibleFor(Node node) {
        return List.of(Role.VOICE, Role.BROKER).containsAll(node.roles());
    }

    /** To be asked often, from the node's start on, and on the catalog's thread. */
    boolean isDue(Catalog catalog, long nowMs) {
        Node self = catalog.node(name);
        if (!catalog.hasCaughtUp() || self == null) {
            return false;
        }
        if (deadlineMs != self.drainByMs()) {
            voidDeadlinesMs.add(deadlineMs == UNKNOWN ? self.drainByMs() : deadlineMs);
            deadlineMs = self.drainByMs();
        }
        // The first catalog may be a stale one, after which a drain from long ago would look new.
        return self.drainByMs() > startedMs.getAsLong()
                && !voidDeadlinesMs.contains(self.drainByMs())
                && nowMs >= self.drainByMs() + GOODBYES_MS
                // A speaker may have come in, or been given the floor, after the drain was accepted.
                && onAir.value() == 0
                // With no other broker to take its slot, leaving would cost a lane.
                && catalog.slots().stream()
                        .noneMatch(slot ->
                                slot.broker().equals(name) || slot.deposed().equals(name));
    }
}
