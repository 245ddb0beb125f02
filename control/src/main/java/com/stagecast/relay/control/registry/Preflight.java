package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Holds a hand-off back until both of the room's brokers have answered. A fence stops the holder at once, so with one
 * broker silent the room would be quiet for its whole lease. Instead the holder talks on over the other lane while the
 * silent broker is deposed.
 */
final class Preflight {
    /** Noticing the silence, waiting out the lease and the frames, and time for the round trips and commits. */
    static final long MAX_HOLD_NS =
            BrokerWatch.SILENT_AFTER_NS + Timing.BROKER_LEASE_NS + Timing.MAX_AGE_NS + 500 * Timing.MS;

    private static final long PROBE_AGAIN_NS = 25 * Timing.MS;
    private static final int MAX_HELD = 1 << 14;

    private final Env env;
    private final Catalog catalog;
    private final BrokerWatch brokers;
    private final Proposer proposer;
    private final Map<Command, Held> held = new LinkedHashMap<>();
    private final Set<String> awaited = new LinkedHashSet<>();
    private boolean changed;
    private long probeAtNs;

    private record Held(List<Integer> slots, long sinceNs) {}

    Preflight(Env env, Catalog catalog, BrokerWatch brokers, Proposer proposer) {
        this.env = env;
        this.catalog = catalog;
        this.brokers = brokers;
        this.proposer = proposer;
    }

    /** Proposes a caller's command, now or when its room is ready for it. */
    void admit(Command command) {
        Room room = null;
        if (command instanceof Command.Call call && call.write() instanceof Write.GrantFloor grant) {
            room = catalog.room(grant.room());
        }
        if (room == null || !room.floor().isHeldBy(room.floor().speaker()) || held.size() >= MAX_HELD) {
            proposer.propose(command);
        } else if (held.putIfAbsent(command, new Held(List.of(room.slotA(), room.slotB()), env.nowNs())) == null) {
            probeAtNs = 0;
        }
    }

    boolean isWaitingFor(String broker) {
        return awaited.contains(broker);
    }

    /** A broker has answered, or a slot may have changed. */
    void wake() {
        changed = true;
    }

    void reset() {
        held.clear();
        awaited.clear();
    }

    long onTick(long now) {
        if (!held.isEmpty() && (changed || now >= probeAtNs)) {
            changed = false;
            awaited.clear();
            held.entrySet().removeIf(each -> release(each.getKey(), each.getValue(), now));
            if (now >= probeAtNs) {
                probeAtNs = now + PROBE_AGAIN_NS;
                awaited.forEach(brokers::probe);
            }
        }
        return held.isEmpty() ? Long.MAX_VALUE : probeAtNs;
    }

    private boolean release(Command command, Held hold, long now) {
        boolean ready = true;
        boolean carried = false;
        for (int id : hold.slots()) {
            Slot slot = Objects.requireNonNull(catalog.slot(id));
            boolean unconfirmed = !slot.broker().isEmpty() && !brokers.hasAnsweredSince(slot.broker(), hold.sinceNs());
            if (unconfirmed) {
                awaited.add(slot.broker());
            }
            ready &= !unconfirmed && slot.deposed().isEmpty();
            carried |= brokers.isAnswering(slot.broker());
        }
        if (ready || !carried || now - hold.sinceNs() > MAX_HOLD_NS) {
            proposer.propose(command);
            return true;
        }
        return false;
    }
}
