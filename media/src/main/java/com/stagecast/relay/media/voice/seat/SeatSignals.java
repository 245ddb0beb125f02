package com.stagecast.relay.media.voice.seat;

import com.stagecast.relay.core.catalog.LoweredHands;
import com.stagecast.relay.core.directory.Generations;
import com.stagecast.relay.core.directory.Hand;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.reactions.ServerReactions;
import com.stagecast.relay.media.roster.Claim;
import com.stagecast.relay.media.roster.Roster;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Signals;
import com.stagecast.relay.protocol.wire.Timing;

/** Takes seated listeners' reactions and hands. A standby takes neither. */
public final class SeatSignals {
    /** A seat earns five reactions a second from its first signals on, so a new seat is no way to more. */
    private static final long REACTION_COST_NS = 200 * Timing.MS;
    /** Those of two pings. */
    private static final long MOST_SAVED_NS = 30 * REACTION_COST_NS;
    /**
     * A ticket can take a seat on every server of its cell, and the directory ends all but the last after 10 to 11 s. So a seat that
     * was taken by one earns nothing for this many rounds, which are 12 s.
     */
    static final byte ROUNDS_UNPROVEN = 24;
    /** Between a hand's movements, each of which is an event. */
    private static final long TURN_COST_NS = 200 * Timing.MS;
    /** The pings that come early for their signals are at most 500 a second, and from 1,500 listeners on there are none. */
    private static final int WAIT_MS_A_LISTENER = 2;

    private static final int LEAST_WAIT_MS = 250;
    private static final int WAIT_MS_FOR_CREDIT = 1000;

    public final ServerReactions reactions;
    private final Env env;
    private final Mesh mesh;
    private final Roster roster;
    private final SeatTable table;

    public SeatSignals(Env env, Mesh mesh, Roster roster, SeatTable table, ServerReactions reactions) {
        this.env = env;
        this.mesh = mesh;
        this.roster = roster;
        this.table = table;
        this.reactions = reactions;
        mesh.feed().watch(change -> {
            Seat seat =
                    change.entry() instanceof LoweredHands word ? table.find(word.room(), word.participant()) : null;
            if (seat != null && seat.claim != null) {
                setHand(seat, seat.claim, seat.claim.hand());
            }
        });
    }

    /** The same signals may come again, and earlier ones may come late. */
    public Signals.Answer take(Seat seat, Signals signals) {
        long nowMs = mesh.clock().checkedWallMs();
        Claim claim = seat.claim;
        if (seat.state() != Seat.State.SEATED || claim == null) {
            return new Signals.Answer(0, 0, 0, nowMs, LEAST_WAIT_MS);
        }
        if (!mesh.catalog().hasLevel(Levels.MESSAGES)) { // Reactions are dropped, and a hand waits for the raise.
            return new Signals.Answer(signals.batch(), 0, 0, nowMs, Signals.LONGEST_WAIT_MS);
        }
        SignalAccount account = seat.account == null ? new SignalAccount() : seat.account;
        seat.account = account;
        boolean isCounted = count(seat, account, signals, env.nowNs());
        Hand hand = claim.hand();
        if (signals.turn() > hand.turn() && env.nowNs() >= account.turnAtNs) {
            account.turnAtNs = env.nowNs() + TURN_COST_NS;
            hand = new Hand(signals.turn(), raisedAtMs(seat, signals, nowMs));
        }
        setHand(seat, claim, hand);
        int waitMs = Math.clamp(
                (long) WAIT_MS_A_LISTENER * table.count(Seat.State.SEATED),
                isCounted ? LEAST_WAIT_MS : WAIT_MS_FOR_CREDIT,
                Signals.LONGEST_WAIT_MS);
        return new Signals.Answer(
                account.batch, claim.hand().turn(), claim.hand().raisedAtMs(), nowMs, waitMs);
    }

    /** Says whether it is done with the batch. */
    private boolean count(Seat seat, SignalAccount account, Signals signals, long nowNs) {
        if (seat.roundsUnproven == 0) {
            account.spentUntilNs = Math.clamp(account.spentUntilNs, nowNs - MOST_SAVED_NS, nowNs);
        }
        if (signals.batch() <= account.batch) {
            return true;
        }
        long count =
                signals.reactions().stream().mapToLong(Signals.Count::count).sum();
        if (count > Signals.MOST_IN_BATCH) {
            env.counters().dropped("too_many_reactions").increment();
        } else if (count > 0 && account.spentUntilNs > nowNs - count * REACTION_COST_NS) {
            return false;
        } else {
            account.spentUntilNs += count * REACTION_COST_NS;
            signals.reactions().stream()
                    .filter(reaction -> reaction.count() > 0)
                    .forEach(reaction -> reactions.add(seat.audience.room, reaction));
        }
        account.batch = signals.batch();
        return true;
    }

    /** 0 for a hand that is down. None is dated before its device joined, or in the future. */
    private long raisedAtMs(Seat seat, Signals signals, long nowMs) {
        long statedMs = signals.raisedAtMs() != 0 ? signals.raisedAtMs() : nowMs - signals.ageMs();
        boolean hasLapsed = signals.raisedAtMs() != 0 && nowMs - signals.confirmedAtMs() > LoweredHands.HAND_LASTS_MS;
        if (signals.turn() % 2 == 0 || hasLapsed || isLowered(seat, Math.max(1, statedMs))) {
            return 0;
        }
        long latestMs = nowMs + 2 * Timing.WALL_SKEW_NS / Timing.MS;
        return Math.min(Math.max(statedMs, Generations.firstJoinedMs(seat.generation)), latestMs);
    }

    private void setHand(Seat seat, Claim claim, Hand hand) {
        roster.setHand(claim, hand.isUp() && isLowered(seat, hand.raisedAtMs()) ? new Hand(hand.turn(), 0) : hand);
    }

    private boolean isLowered(Seat seat, long raisedAtMs) {
        return raisedAtMs <= mesh.catalog().signals().loweredAtMs(seat.audience.room, seat.participant);
    }
}
