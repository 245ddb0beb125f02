package com.stagecast.relay.control.registry.fencing;

import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.placement.Warden;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.Fence;
import com.stagecast.relay.control.registry.watch.BrokerWatch;
import com.stagecast.relay.control.registry.watch.Voters;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Notice;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The barrier of one hand-off under {@link Notice}, during which the holder talks on.
 *
 * <ol>
 *   <li>Nothing is asked until the cells have the notice and both brokers answer, so a barrier that cannot finish cuts
 *       nobody.
 *   <li>Each broker promises a deadline, past which nothing of the holder's can be played.
 *   <li>While one promise is missing, the other lane's deadline is moved on and the missing broker is deposed.
 *   <li>The later deadline goes into the catalog, so that the successor starts on time with or without the registry.
 * </ol>
 */
final class Changeover {
    private static final long ROUND_NS = ToBrokers.BEAT_NS;

    /** Patience is counted in rounds, of which a leader that is not listening has none. */
    private static final long ROUNDS_BEFORE_DEPOSING = BrokerWatch.SILENT_AFTER_NS / ROUND_NS;

    /** A broker that keeps making other promises is only behind. To replace it would take seconds, and load its successor more. */
    private static final long ROUNDS_BEFORE_DEPOSING_THE_BUSY = 5 * Timing.SECOND / ROUND_NS;

    /** A log that is slow must not get more work for it. */
    private static final long LONGEST_REPEAT_NS = 4 * ROUND_NS;

    /** Promises are asked for this long before a cue, which leaves a frame's life after the slowest round trips. */
    private static final long CUE_LEAD_NS = Timing.SECOND;

    private static final long NEVER = Long.MAX_VALUE;

    private final Env env;
    private final Catalog catalog;
    private final ToBrokers toBrokers;
    private final BrokerWatch brokers;
    private final Warden warden;
    private final Proposer proposer;
    private final Fence fence;
    private final List<Side> sides;
    private final Confirmation slotLeft;
    private final long asker;
    private final long startedNs;
    private long askedNs = NEVER;
    private long roundAtNs;
    private long silentAtNs = NEVER;
    private boolean scheduled;
    private long scheduleAgainNs = ROUND_NS;
    private @Nullable Command proposed;

    /** What is known of one slot. */
    private final class Side {
        final int id;
        String asked = "";
        int roundsUnanswered;
        long silentAtNs = NEVER;
        long slackNs;
        long answeredNs;
        long noHoldoverBeforeNs;
        FenceMessage.@Nullable Promise promise;

        Side(int id) {
            this.id = id;
        }

        Slot slot() {
            return Objects.requireNonNull(catalog.slot(id));
        }

        boolean isPast() {
            return fence.isPast(slot());
        }
    }

    Changeover(
            Env env,
            Catalog catalog,
            ToBrokers toBrokers,
            BrokerWatch brokers,
            Warden warden,
            Proposer proposer,
            Fence fence) {
        this.env = env;
        this.catalog = catalog;
        this.toBrokers = toBrokers;
        this.brokers = brokers;
        this.warden = warden;
        this.proposer = proposer;
        this.fence = fence;
        sides = fence.lanes().stream().map(Side::new).toList();
        slotLeft = new Confirmation(catalog, toBrokers, fence.ofSlotLeft());
        asker = env.random().nextLong();
        startedNs = env.nowNs();
        sides.forEach(side -> toBrokers.probe(side.slot().lastHolder()));
    }

    /** From when nothing of the holder's can be played, or {@code Long.MAX_VALUE} while that is unknown. */
    long silentAtNs() {
        return scheduled ? silentAtNs : NEVER; // until then the notice may be given again
    }

    /** Whether the lane's broker has promised to take no holdover under any lease that it has asked for so far. */
    boolean isTooSoonToHoldOver(Lane lane) {
        return any(
                side -> side.slot().lane() == lane && env.nowNs() + Timing.CLOCK_MARGIN_NS < side.noHoldoverBeforeNs);
    }

    /** A broker that must show a sign of life before anything is asked, or the empty name. */
    String awaitedBroker() {
        for (Side side : sides) {
            if (askedNs == NEVER && silentAtNs == NEVER && !side.isPast() && !answers(side)) {
                return side.slot().lastHolder();
            }
        }
        return "";
    }

    /** Whether it is still open, and one of the room's brokers is not carrying the holder for having come too late. */
    boolean lacksALane() {
        return silentAtNs == NEVER && any(this::cameTooLate);
    }

    /** A slot that changes hands was what the hand-off waited for, so the other broker first gets its time to promise. */
    private boolean cameTooLate(Side side) {
        Slot slot = side.slot();
        if (!slot.deposed().isEmpty() || !brokers.isAnswering(slot.broker())) {
            return false;
        }
        return side.isPast()
                ? side.silentAtNs <= env.nowNs() - BrokerWatch.SILENT_AFTER_NS
                : brokers.hasMissed(slot.broker(), fence.version());
    }

    void onPromise(Link broker, FenceMessage.Promise promise) {
        long now = env.nowNs();
        for (Side side : sides) {
            if (promise.asker() == asker && side.asked.equals(broker.node())) {
                if (side.silentAtNs == NEVER) {
                    side.silentAtNs = now + promise.leftNs();
                    side.slackNs = Math.min(now - askedNs, Timing.MAX_AGE_NS) + 2 * ROUND_NS;
                }
                side.noHoldoverBeforeNs = Math.max(side.noHoldoverBeforeNs, askedNs + promise.holdoverInNs());
                side.promise = promise;
                side.answeredNs = now;
            }
        }
    }

    void onAck(Link broker, FenceMessage.Ack ack) {
        slotLeft.onAck(broker, ack, env.nowNs());
    }

    /** Returns when to call again. */
    long advance(Notice notice, long untilCueNs, Map<Lane, Voters.Blocked> blocked, long now) {
        if (notice.isScheduled()) {
            scheduled = true;
            silentAtNs = Math.min(silentAtNs, now + notice.opensAfterNs());
            return NEVER;
        }
        Function<Slot, Voters.Blocked> voters = slot -> Objects.requireNonNull(blocked.get(slot.lane()));
        long askAtNs = slotLeft.advance(blocked, now);
        return Math.min(
                askAtNs,
                gatherPromises(
                        untilCueNs,
                        slot -> voters.apply(slot).bindsWordOn(fence),
                        slot -> voters.apply(slot).below() >= fence.version(),
                        now));
    }

    /**
     * @param bound whether a slot's broker would keep a promise across a restart
     * @param deposable whether a slot's cells have the notice
     */
    private long gatherPromises(long untilCueNs, Predicate<Slot> bound, Predicate<Slot> deposable, long now) {
        for (Side side : sides) {
            side.silentAtNs = side.isPast() ? Math.min(side.silentAtNs, now) : side.silentAtNs;
        }
        if (askedNs == NEVER && untilCueNs > CUE_LEAD_NS) {
            // Until it is scheduled, a notice can be given again to a broker that has restarted, or lose its cue.
            return now + Math.min(untilCueNs - CUE_LEAD_NS, BrokerWatch.PROBE_INTERVAL_NS);
        }
        boolean awaitsSlotLeft =
                slotLeft.awaitsAnswer() && (askedNs == NEVER || now - askedNs < BrokerWatch.SILENT_AFTER_NS);
        if (silentAtNs == NEVER && !awaitsSlotLeft) {
            silentAtNs =
                    Math.max(slotLeft.silentAtNs(), Math.max(sides.getFirst().silentAtNs, sides.getLast().silentAtNs));
            roundAtNs = silentAtNs == NEVER ? roundAtNs : now;
        }
        if (silentAtNs != NEVER) {
            return schedule(now);
        }
        if (!all(side -> side.isPast() || bound.test(side.slot()))) {
            return now + BrokerWatch.PROBE_INTERVAL_NS; // it may come to lack a lane meanwhile
        }
        if (askedNs == NEVER && all(side -> side.isPast() || answers(side))) {
            askedNs = now;
            roundAtNs = now;
        }
        if (now >= roundAtNs) {
            roundAtNs = ToBrokers.beatBy(now + ROUND_NS);
            if (askedNs != NEVER) {
                sides.stream().filter(side -> !side.isPast()).forEach(this::ask);
            }
            giveUpOnTheSilent(deposable);
        }
        return roundAtNs;
    }

    private long schedule(long now) {
        if (now >= roundAtNs) {
            roundAtNs = ToBrokers.beatBy(now + scheduleAgainNs);
            scheduleAgainNs = Math.min(scheduleAgainNs * 3 / 2, LONGEST_REPEAT_NS);
            // A wait of 0 ends the notice at once, with no Settlement.
            boolean mayHoldOver = any(side -> side.promise != null && side.promise.mayHoldOver());
            long leftNs = Math.max(mayHoldOver ? 1 : 0, silentAtNs - now);
            sides.forEach(this::level);
            sides.forEach(side ->
                    toBrokers.send(side.asked, new FenceMessage.Countdown(fence.roomId(), fence.version(), leftNs)));
            if (proposed == null || !proposer.isOnItsWay(proposed)) {
                proposed = new Command.Schedule(fence.version(), leftNs);
                proposer.propose(proposed);
            }
        }
        return roundAtNs;
    }

    /** The successor waits for the later deadline, so the lane with the earlier one may as well carry on until then. */
    private void level(Side side) {
        if (side.promise != null && side.silentAtNs + ROUND_NS < silentAtNs) {
            long untilNs = side.promise.clockNs() + silentAtNs - side.answeredNs - Timing.CLOCK_MARGIN_NS;
            toBrokers.send(
                    side.asked, new FenceMessage.Close(fence.roomId(), fence.version(), asker, Math.max(0, untilNs)));
        }
    }

    private boolean all(Predicate<Side> test) {
        return test.test(sides.getFirst()) && test.test(sides.getLast());
    }

    private boolean any(Predicate<Side> test) {
        return test.test(sides.getFirst()) || test.test(sides.getLast());
    }

    private boolean answers(Side side) {
        String broker = side.slot().lastHolder();
        return brokers.hasAnsweredSince(broker, startedNs) && brokers.isAnswering(broker);
    }

    private void ask(Side side) {
        long untilNs = 0;
        if (side.promise == null) {
            side.roundsUnanswered += brokers.isListening() ? 1 : 0;
        } else if (side.promise.talkingOn()) {
            // Its clock read this before its answer came, so the new deadline is bounded even if we never hear again.
            long forNs = side.slackNs + (fence.fast() ? 0 : Timing.MAX_AGE_NS);
            untilNs = side.promise.clockNs() + forNs;
            side.silentAtNs = Math.max(side.silentAtNs, side.answeredNs + forNs + Timing.CLOCK_MARGIN_NS);
        }
        side.asked = side.slot().lastHolder();
        toBrokers.send(side.asked, new FenceMessage.Close(fence.roomId(), fence.version(), asker, untilNs));
    }

    /** Only while the other lane carries the holder: if neither answers, the fault may be ours. */
    private void giveUpOnTheSilent(Predicate<Slot> deposable) {
        boolean carried = any(side -> !side.isPast()
                && brokers.isAnswering(side.slot().broker())
                && (askedNs == NEVER || side.promise != null));
        for (Side side : sides) {
            Slot slot = side.slot();
            boolean isAtWork = brokers.hasPromisedSince(slot.broker(), env.nowNs() - BrokerWatch.SILENT_AFTER_NS);
            boolean overdue =
                    side.roundsUnanswered > (isAtWork ? ROUNDS_BEFORE_DEPOSING_THE_BUSY : ROUNDS_BEFORE_DEPOSING)
                            || brokers.silentNs(slot.broker()) >= BrokerWatch.SILENT_AFTER_NS;
            if (carried && overdue && side.silentAtNs == NEVER && !slot.broker().isEmpty() && deposable.test(slot)) {
                warden.deposeUnlessNeeded(slot, Warden.Reason.NO_PROMISE);
            }
        }
    }
}
