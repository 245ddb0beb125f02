package com.stagecast.relay.control.registry.calls;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.state.SpentKeys;
import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * Every request id is remembered for 15 minutes, so a member takes new writes only as fast as it has memory for their ids. The last
 * part of that memory is for main rooms and for changes to the cluster. A refusal is not logged, and leaves its id unused.
 */
public final class KeyBudget {
    /** What a registry's least heap sets aside. */
    private static final long LEAST_KEYS = 2_200_000;

    /** Enough for 10,000 writes a second, a burst and the reserve. */
    private static final long MOST_KEYS = 11_000_000;

    /** Eight bytes, and twice as many while a snapshot is written. */
    private static final long KEY_BYTES = 24;

    private static final long RESERVED_KEYS = 500_000;

    /** Ids are given out over a little more than their life and a burst. So a flood is thinned, and never shuts others out for minutes. */
    private static final long SPREAD_OVER_NS = 1000 * Timing.SECOND;

    private static final long BURST_NS = 60 * Timing.SECOND;

    /** A main room has this much of the burst however little is left: over 100 writes a second at each member. */
    private static final long MAIN_ROOMS_PART_NS = BURST_NS / 32;

    private final Env env;
    private final RegistryState state;
    private final SpentKeys keys;
    private final LongSupplier spareHeapBytes;
    private final SharedRate shares;
    private long spentUntilNs;
    private long seenTick = -1;
    private long tickAtNs;

    public KeyBudget(Env env, RegistryState state, LongSupplier spareHeapBytes) {
        this.env = env;
        this.state = state;
        this.keys = state.spentKeys();
        this.spareHeapBytes = spareHeapBytes;
        shares = new SharedRate(env, BURST_NS);
    }

    /** Throws {@link RefusedException} if there is no memory for a new id. */
    public void admit(UUID id, Write<?> write) {
        if (!state.wasUsed(id) && !fits(write)) {
            env.counters().dropped("too_many_request_ids").increment();
            throw new RefusedException(
                    write instanceof Write.SendMessage ? Problem.RATE_LIMITED : Problem.OVERLOADED,
                    "the registry can remember the keys of " + Timing.SECOND / pace().costNs()
                            + " writes a second, and more have come. Nothing was done: send it again later");
        }
    }

    private boolean fits(Write<?> write) {
        boolean hasPriority = Admissions.hasPriority(state.catalog(), write);
        if (keys.young() >= unreserved() + (hasPriority ? RESERVED_KEYS : 0)) {
            return false;
        }
        long leftNs = BURST_NS - Math.max(0, spentUntilNs - env.nowNs());
        long leastNs = hasPriority ? MAIN_ROOMS_PART_NS : 0;
        return switch (write) {
            case Write.OfRoom ofRoom -> shares.take(ofRoom.room(), Math.max(leftNs, leastNs) / pace().costNs());
            // Messages leave half of the burst to other writes, and so get only the ids that those do not need.
            case Write.SendMessage message ->
                shares.take(message.room(), Math.max(leftNs - BURST_NS / 2, leastNs) / pace().costNs());
            default -> true;
        };
    }

    /** A write has been applied, whichever member took it. Replaying a long log runs up no debt. */
    public void onApplied() {
        Allowance.Rate pace = pace();
        if (keys.young() > 0 && !pace.isSpent(spentUntilNs - Timing.SECOND, env.nowNs())) {
            spentUntilNs = pace.spend(spentUntilNs, env.nowNs());
        }
    }

    /** The leader counts a tick's length from when it saw the last applied, so ticks are never closer, whoever leads. */
    public void tend(long nowNs, boolean leading, Proposer proposer) {
        env.counters().get("request_ids_young").set(keys.young());
        if (seenTick != keys.tick()) {
            seenTick = keys.tick();
            tickAtNs = nowNs + SpentKeys.TICK_NS + SpentKeys.TICK_NS / Timing.DRIFT_DIVISOR;
        }
        if (leading && nowNs >= tickAtNs && keys.needsTicks()) {
            proposer.propose(new Command.AgeKeys(seenTick + 1));
        }
    }

    private long unreserved() {
        return Math.min(MOST_KEYS, LEAST_KEYS + spareHeapBytes.getAsLong() / KEY_BYTES) - RESERVED_KEYS;
    }

    private Allowance.Rate pace() {
        return new Allowance.Rate(SPREAD_OVER_NS / unreserved(), BURST_NS);
    }
}
