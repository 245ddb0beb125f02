package com.stagecast.relay.control.registry.fencing;

import com.stagecast.relay.control.registry.state.Fence;
import com.stagecast.relay.control.registry.watch.Voters;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Objects;
import java.util.function.Function;

/**
 * The last step of a notice whose wait is committed. A broker may have carried the holder on, under leases that lacked that
 * commit. For each lane, its broker's word says when that is over, and so do its voters' reports and its slot's barrier.
 */
final class Settlement {
    private static final long FIRST_RETRY_NS = 50 * Timing.MS;
    private static final long LONGEST_RETRY_NS = 500 * Timing.MS;
    private static final long NEVER = Long.MAX_VALUE;

    private final Catalog catalog;
    private final ToBrokers toBrokers;
    private final Fence fence;
    private final long scheduledBy;
    private final long[] overAtNsByLane = {NEVER, NEVER};

    private long askAtNs;
    private long retryNs = FIRST_RETRY_NS;

    Settlement(Catalog catalog, ToBrokers toBrokers, Fence fence) {
        this.catalog = catalog;
        this.toBrokers = toBrokers;
        this.fence = fence;
        scheduledBy = catalog.version();
    }

    /** When the last holdover ends, or {@code Long.MAX_VALUE} while that is unknown. */
    long overAtNs() {
        return Math.max(overAtNsByLane[0], overAtNsByLane[1]);
    }

    void onSettled(Link broker, FenceMessage.Settled settled, long now) {
        for (int id : fence.lanes()) {
            if (slot(id).lastHolder().equals(broker.node())) {
                endBy(slot(id), now + settled.leftNs());
            }
        }
    }

    /** Returns when to call again. */
    long advance(Function<Lane, Voters.Blocked> blocked, long now) {
        boolean isDue = now >= askAtNs;
        for (int id : fence.lanes()) {
            Slot slot = slot(id);
            if (isDue && overAtNsByLane[slot.lane().ordinal()] == NEVER) {
                toBrokers.send(
                        slot.lastHolder(),
                        new FenceMessage.Settle(fence.roomId(), fence.version(), scheduledBy, slot.lane()));
            }
            if (fence.isPast(slot)) {
                endBy(slot, now);
            } else if (blocked.apply(slot.lane()).below() >= scheduledBy) {
                endBy(slot, now + Confirmation.QUIET_NS);
            }
        }
        if (isDue) {
            askAtNs = ToBrokers.beatBy(now + retryNs);
            retryNs = Math.min(2 * retryNs, LONGEST_RETRY_NS);
        }
        return overAtNs() == NEVER ? askAtNs : NEVER;
    }

    private void endBy(Slot slot, long atNs) {
        int lane = slot.lane().ordinal();
        overAtNsByLane[lane] = Math.min(overAtNsByLane[lane], atNs);
    }

    private Slot slot(int id) {
        return Objects.requireNonNull(catalog.slot(id));
    }
}
