package com.stagecast.relay.control.registry.fencing;

import com.stagecast.relay.control.registry.state.Fence;
import com.stagecast.relay.control.registry.watch.Voters;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The barrier of one {@link Fence} that cuts at once. For each of its slots:
 *
 * <ol>
 *   <li>enough voters to block any majority reach the fence, so that every later lease carries it;
 *   <li>only then the broker confirms it, or the last lease without it is waited out;
 *   <li>the last frame that the broker admitted grows too old to be played.
 * </ol>
 *
 * <p>A lone voter need not reach the fence if the broker confirms it, so a cluster of one cell can lose a bridge.
 */
public final class Confirmation {
    private static final long LEASE_WAIT_NS =
            Timing.BROKER_LEASE_NS + Timing.BROKER_LEASE_NS / Timing.DRIFT_DIVISOR + Timing.CLOCK_MARGIN_NS;
    public static final long QUIET_NS = Timing.MAX_AGE_NS + Timing.CLOCK_MARGIN_NS;
    private static final long FIRST_RETRY_NS = 25 * Timing.MS;
    private static final long LONGEST_RETRY_NS = 500 * Timing.MS;
    private static final long NEVER = Long.MAX_VALUE;

    private final Catalog catalog;
    private final ToBrokers toBrokers;
    private final Fence fence;
    private final List<Watch> watches;
    private long silentAtNs = NEVER;

    /** What is known of one slot. */
    private static final class Watch {
        final int slot;
        long silentAtNs = NEVER;
        long queryAtNs = NEVER;
        long retryNs = FIRST_RETRY_NS;
        String asked = "";
        boolean hasAnswered;

        Watch(int slot) {
            this.slot = slot;
        }
    }

    Confirmation(Catalog catalog, ToBrokers toBrokers, Fence fence) {
        this.catalog = catalog;
        this.toBrokers = toBrokers;
        this.fence = fence;
        watches = fence.slots().stream().map(Watch::new).toList();
    }

    /** From when nothing that is fenced can be played, or {@code Long.MAX_VALUE} while that is unknown. */
    long silentAtNs() {
        return silentAtNs;
    }

    /** Whether {@link #silentAtNs} waits out a lease, which an answer would cut short. */
    boolean awaitsAnswer() {
        return watches.stream()
                .anyMatch(
                        watch -> !watch.hasAnswered && !fence.isPast(Objects.requireNonNull(catalog.slot(watch.slot))));
    }

    void onAck(Link broker, FenceMessage.Ack ack, long now) {
        for (Watch watch : watches) {
            if (ack.room() == fence.roomId() && watch.asked.equals(broker.node())) {
                watch.silentAtNs =
                        Math.min(watch.silentAtNs, now + (fence.fast() ? 0 : Math.max(0, QUIET_NS - ack.quietNs())));
                watch.queryAtNs = NEVER;
                watch.hasAnswered = true;
            }
        }
    }

    /** Returns when to call again. */
    long advance(Map<Lane, Voters.Blocked> byLane, long now) {
        long againNs = NEVER;
        silentAtNs = 0;
        for (Watch watch : watches) {
            Slot slot = Objects.requireNonNull(catalog.slot(watch.slot));
            if (!fence.isPast(slot)) {
                if (watch.silentAtNs == NEVER) {
                    begin(watch, Objects.requireNonNull(byLane.get(slot.lane())), now);
                }
                if (now >= watch.queryAtNs) {
                    query(slot, watch, now);
                }
                againNs = Math.min(againNs, watch.queryAtNs);
                silentAtNs = Math.max(silentAtNs, watch.silentAtNs);
            }
        }
        return againNs;
    }

    private void begin(Watch watch, Voters.Blocked blocked, long now) {
        if (blocked.below() >= fence.version()) {
            watch.silentAtNs = now + LEASE_WAIT_NS + quietWaitNs();
            watch.queryAtNs = now;
            watch.retryNs = FIRST_RETRY_NS;
        } else if (watch.asked.isEmpty() && blocked.bindsWordOn(fence)) {
            watch.queryAtNs = now;
        }
    }

    private void query(Slot slot, Watch watch, long now) {
        watch.asked = slot.lastHolder();
        watch.queryAtNs = now + watch.retryNs < watch.silentAtNs ? now + watch.retryNs : NEVER;
        watch.retryNs = Math.min(watch.retryNs * 3 / 2, LONGEST_RETRY_NS);
        toBrokers.send(watch.asked, new FenceMessage.Query(fence.roomId(), fence.version()));
    }

    private long quietWaitNs() {
        return fence.fast() ? 0 : QUIET_NS;
    }
}
