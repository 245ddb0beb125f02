package com.stagecast.relay.control.registry.watch;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.MixKind;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The stages in which somebody needs a mix, and that neither broker mixes. Brokers name them twice a second. */
public final class Unmixed {
    /** Outlasts a lost report, and the start of a mixer. */
    private static final long PATIENCE_NS = 2 * Timing.SECOND;

    private static final int MOST_EVENTS_AT_ONCE = 100;

    private final Env env;
    private final Catalog catalog;
    private final Predicate<Room> hasMixer;
    private final Map<Long, Refusal> refusals = new LinkedHashMap<>();

    private static final class Refusal {
        long sinceNs;
        long lastNs;
        boolean isAtLimit;
        boolean isAnnounced;
    }

    Unmixed(Env env, Catalog catalog, Predicate<Room> hasMixer) {
        this.env = env;
        this.catalog = catalog;
        this.hasMixer = hasMixer;
    }

    public void onMessage(Link from, Reader in) {
        if (from.role() != Role.BROKER) {
            throw new MalformedException("only brokers refuse mixes");
        }
        while (in.remaining() > 0) {
            long room = in.varint();
            boolean isAtLimit = in.bool();
            if (catalog.room(room) != null) {
                Refusal refusal = refusals.computeIfAbsent(room, _ -> new Refusal());
                refusal.sinceNs = refusal.lastNs == 0 ? env.nowNs() : refusal.sinceNs;
                refusal.lastNs = env.nowNs();
                refusal.isAtLimit = isAtLimit;
            }
        }
    }

    boolean contains(Room room) {
        Refusal refusal = refusals.get(room.id());
        return refusal != null
                && refusal.lastNs - refusal.sinceNs >= PATIENCE_NS
                && !room.stage().isEmpty()
                && !hasMixer.test(room);
    }

    /** Empty unless it {@link #contains} the room. */
    public Optional<String> whyNoMixIn(Room room) {
        return Optional.ofNullable(refusals.get(room.id()))
                .filter(_ -> contains(room))
                .map(refusal -> refusal.isAtLimit
                        ? "this room's brokers mix " + MixKind.MOST_ON_DEMAND_PER_SLOT
                                + " other stages each. Update those apps, or add brokers and create the room again"
                        : "its mixers do not run. See the logs of its brokers, whose hosts need the package libopus0");
    }

    /** A new leader announces each again, since it cannot tell whether the last one had. */
    void tend(boolean leading, long wallMs, Consumer<Command> propose) {
        refusals.values().removeIf(refusal -> env.nowNs() - refusal.lastNs > PATIENCE_NS);
        int count = 0;
        int eventsLeft = leading ? MOST_EVENTS_AT_ONCE : 0;
        for (Map.Entry<Long, Refusal> each : refusals.entrySet()) {
            Room room = catalog.room(each.getKey());
            boolean isUnmixed = room != null && contains(room);
            count += isUnmixed ? 1 : 0;
            each.getValue().isAnnounced &= isUnmixed && leading;
            if (isUnmixed && !each.getValue().isAnnounced && eventsLeft-- > 0) {
                each.getValue().isAnnounced = true;
                propose.accept(new Command.RefuseMix(each.getKey(), each.getValue().isAtLimit, wallMs));
            }
        }
        env.counters().get("unmixed_rooms").set(count);
    }
}
