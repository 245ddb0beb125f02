package com.stagecast.relay.control.registry.audience;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RoomRules;
import com.stagecast.relay.control.registry.watch.BrokerWatch;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Quotas;
import com.stagecast.relay.core.catalog.Quotas.Phase;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.function.Consumer;

/**
 * The leader's work on capped rooms: it gives each its {@link Quotas}, and moves those of a cell that is drained, lost or no longer
 * the room's. Every step is committed. Only the time since the last is in memory, and a new leader counts that afresh.
 */
public final class QuotaKeeper {
    /** How long a cell that is left plays on at most, and how long seats stay reserved afterwards. A client asks every 2 s. */
    private static final long LEAVING_NS = 10 * Timing.SECOND;

    private static final long RETURNING_NS = 5 * Timing.SECOND;

    /** Both get longer by a second for every 20,000 seats that move. */
    private static final long NS_PER_SEAT = Timing.SECOND / 20_000;

    /** A count is a second old, and its cell may have seated somebody before it heard of the move. */
    private static final long COUNT_LAGS_NS = 2 * Timing.SECOND;

    private static final int MOST_ROOMS_AT_ONCE = 1000;

    private final Env env;
    private final Catalog catalog;
    private final BrokerWatch brokers;
    private final Turnout turnout;
    private final CellStates cells;
    private final LongLinkedOpenHashSet unsettled = new LongLinkedOpenHashSet();
    private final Long2ObjectMap<Move> moves = new Long2ObjectOpenHashMap<>();
    private boolean mustLookAtAll = true;
    private boolean haveNodesChanged = true;

    private static final class Move {
        /** How many the room had when the move began. If that is not known, all its seats. */
        final long listeners;

        long version;
        long sinceNs;

        Move(long listeners) {
            this.listeners = listeners;
        }
    }

    public QuotaKeeper(Env env, Mesh mesh, Rolls rolls, BrokerWatch brokers, Turnout turnout) {
        this.env = env;
        catalog = mesh.catalog();
        this.brokers = brokers;
        this.turnout = turnout;
        cells = new CellStates(catalog, rolls, turnout);
        mesh.feed().watch(change -> {
            mustLookAtAll |= change.entry() == null;
            haveNodesChanged |= change.touchesNodes();
            if (change.entry() instanceof Room room && room.isCapped() && !mustLookAtAll) {
                unsettled.add(room.id());
            }
        });
    }

    /** The command that goes into the log right behind a capped room's creation. */
    public Command first(Write.CreateRoom room, int slot) {
        if (haveNodesChanged) {
            lookAtCells();
        }
        var targets = cells.targets(
                room.room(), room.cells(), room.region().isEmpty() ? regionOf(slot) : room.region(), _ -> false);
        return new Command.SetQuotas(
                room.room(),
                QuotaPlan.next(
                        Quotas.NONE,
                        room.maxListeners(),
                        targets,
                        cells::isLost,
                        RoomRules.bytesForQuotas(Stage.NONE, room.cells())));
    }

    public void tend(long nowNs, boolean leading, Consumer<Command> propose) {
        lookAtCells();
        mustLookAtAll |= !leading;
        if (!leading) {
            unsettled.clear();
            moves.clear();
            return;
        } else if (mustLookAtAll) {
            mustLookAtAll = false;
            catalog.rooms().capped().forEach(room -> unsettled.add(room.id()));
        }
        for (int left = Math.min(MOST_ROOMS_AT_ONCE, unsettled.size()); left > 0; left--) {
            long id = unsettled.removeFirstLong();
            Room room = catalog.room(id);
            if (room != null && tend(room, nowNs, propose)) {
                unsettled.add(id);
            } else {
                moves.remove(id);
            }
        }
    }

    private void lookAtCells() {
        haveNodesChanged = false;
        mustLookAtAll |= cells.update(env.nowNs());
    }

    /** Says whether there is more to do. A room leaves a cell that may be taking no joins only if it has no other. */
    private boolean tend(Room room, long nowNs, Consumer<Command> propose) {
        Quotas old = room.quotas();
        var open = cells.targets(
                room.name(),
                room.cells(),
                regionOf(room.slotA()),
                cell -> old.seatsIn(cell) > 0 && (old.cells().size() > 1 || !turnout.isSilent(cell)));
        var targets = open.stream()
                .filter(each -> old.seatsIn(each.cell()) > 0 || mayGetSeats(room, each.cell()))
                .toList();
        Quotas next = QuotaPlan.next(
                old,
                room.options().maxListeners(),
                targets,
                cells::isLost,
                RoomRules.bytesForQuotas(room.stage(), room.cells()));
        if (next.phase() != Phase.STEADY && !moves.containsKey(room.id())) {
            boolean isKnown = old.phase() == Phase.STEADY
                    && old.cells().stream().map(Quotas.Quota::cell).noneMatch(turnout::isSilent);
            moves.put(room.id(), new Move(isKnown ? seated(room) : old.seats()));
        }
        if (next.equals(old) && old.phase() != Phase.STEADY && isStepOver(room, moves.get(room.id()), nowNs)) {
            next = QuotaPlan.advance(old);
        }
        if (!next.equals(old)) {
            propose.accept(new Command.SetQuotas(room.name(), next));
        }
        // Nothing announces that a cell which was passed over has lost its last listener.
        return !next.equals(old) || old.phase() != Phase.STEADY || targets.size() < open.size();
    }

    /** A cell that had the room before may still have its listeners, who would be counted against no quota. */
    private boolean mayGetSeats(Room room, String cell) {
        Quotas quotas = room.quotas();
        return quotas.version() == 0
                || (quotas.phase().compareTo(Phase.FENCING) > 0 && turnout.listeners(room.id(), cell) == 0);
    }

    private boolean isStepOver(Room room, Move move, long nowNs) {
        Quotas quotas = room.quotas();
        if (move.version != quotas.version() || (quotas.phase() == Phase.FENCING && !hasReachedBrokers(room))) {
            move.version = quotas.version();
            move.sinceNs = nowNs;
        }
        long waitedNs = nowNs - move.sinceNs;
        long extraNs = quotas.reserved() * NS_PER_SEAT;
        return switch (quotas.phase()) {
            case LEAVING -> waitedNs >= LEAVING_NS + extraNs || (waitedNs >= COUNT_LAGS_NS && haveLeft(room));
            case FENCING -> waitedNs >= Quotas.FENCE_NS + Timing.MAX_AGE_NS;
            case RETURNING -> waitedNs >= RETURNING_NS + extraNs || seated(room) >= move.listeners;
            case STEADY -> false;
        };
    }

    /** A broker that gets a slot later has at least the version that gave it. */
    private boolean hasReachedBrokers(Room room) {
        return room.slots().stream()
                .map(catalog::slot)
                .allMatch(slot -> slot == null
                        || slot.isPast(room.quotas().version())
                        || brokers.hasReached(slot.lastHolder(), room.quotas().version()));
    }

    private boolean haveLeft(Room room) {
        return room.quotas().cells().stream()
                .allMatch(quota -> quota.seats() > 0 || turnout.isEmpty(room.id(), quota.cell()));
    }

    private long seated(Room room) {
        return room.quotas().cells().stream()
                .mapToLong(quota -> turnout.listeners(room.id(), quota.cell()))
                .sum();
    }

    private String regionOf(int slotId) {
        Slot slot = catalog.slot(slotId);
        Node broker = slot == null ? null : catalog.node(slot.broker());
        return broker == null ? "" : broker.region();
    }
}
