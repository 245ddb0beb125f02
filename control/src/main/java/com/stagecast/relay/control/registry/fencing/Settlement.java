package com.stagecast.relay.control.registry.fencing;

import com.stagecast.relay.control.registry.state.Fence;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The last step of a notice whose wait is committed. The brokers may have let each other carry the holder on while they waited
 * for that commit. They need each other for it, so either one's word says when it is over, and so does either slot's barrier.
 */
final class Settlement {
    private static final long FIRST_RETRY_NS = 50 * Timing.MS;
    private static final long LONGEST_RETRY_NS = 500 * Timing.MS;
    private static final long NEVER = Long.MAX_VALUE;

    private final Catalog catalog;
    private final ToBrokers toBrokers;
    private final Fence fence;
    private final FenceMessage.Settle question;
    private long overAtNs = NEVER;
    private long askAtNs;
    private long retryNs = FIRST_RETRY_NS;

    Settlement(Catalog catalog, ToBrokers toBrokers, Fence fence) {
        this.catalog = catalog;
        this.toBrokers = toBrokers;
        this.fence = fence;
        question = new FenceMessage.Settle(fence.roomId(), fence.version(), catalog.version());
    }

    /** When the last holdover ends, or {@code Long.MAX_VALUE} while that is unknown. */
    long overAtNs() {
        return overAtNs;
    }

    void onSettled(Link broker, FenceMessage.Settled settled, long now) {
        if (anySlot(slot -> slot.lastHolder().equals(broker.node()))) {
            overAtNs = Math.min(overAtNs, now + settled.leftNs());
        }
    }

    /** Returns when to call again. */
    long advance(long now) {
        if (overAtNs == NEVER && anySlot(fence::isPast)) {
            overAtNs = now;
        }
        if (overAtNs != NEVER) {
            return NEVER;
        }
        if (now >= askAtNs) {
            askAtNs = ToBrokers.beatBy(now + retryNs);
            retryNs = Math.min(2 * retryNs, LONGEST_RETRY_NS);
            fence.slots().forEach(id -> toBrokers.send(slot(id).lastHolder(), question));
        }
        return askAtNs;
    }

    private boolean anySlot(Predicate<Slot> test) {
        return test.test(slot(fence.slots().getFirst()))
                || test.test(slot(fence.slots().getLast()));
    }

    private Slot slot(int id) {
        return Objects.requireNonNull(catalog.slot(id));
    }
}
