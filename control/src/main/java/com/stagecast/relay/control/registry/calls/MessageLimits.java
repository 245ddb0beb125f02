package com.stagecast.relay.control.registry.calls;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.speak.MessageRate;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;

/**
 * The rates at which backends' messages get into the log: each room's, and the cluster's. Messages wait in no line, so they take no
 * hand-off's place in one. The leader applies the limits to all messages, and each member to its own, so that a flood ends where it
 * comes in. A refusal is not logged, and leaves its request id unused.
 */
public final class MessageLimits {
    /** For all main rooms together, and again for all others. */
    public static final int PER_SECOND = 1000;

    /** It holds what has gathered during an election. */
    private static final Allowance.Rate CLUSTER = new Allowance.Rate(Timing.SECOND / PER_SECOND, 2 * Timing.SECOND);

    private final Env env;
    private final RegistryState state;
    private final Pool main;
    private final Pool standard;

    /** Those that have sent lately, the least recent first. */
    private final SequencedMap<String, MessageRate> rooms = new LinkedHashMap<>();

    /** When each request id was let through, for as long as its call may be open. */
    private final SequencedMap<UUID, Long> admittedNs = new LinkedHashMap<>();

    private final class Pool {
        private final SharedRate shares = new SharedRate(env, CLUSTER.burstNs());
        private long spentUntilNs;

        boolean take(String room, long nowNs) {
            boolean fits =
                    shares.take(room, (CLUSTER.burstNs() - Math.max(0, spentUntilNs - nowNs)) / CLUSTER.costNs());
            spentUntilNs = fits ? CLUSTER.spend(spentUntilNs, nowNs) : spentUntilNs;
            return fits;
        }
    }

    public MessageLimits(Env env, RegistryState state) {
        this.env = env;
        this.state = state;
        main = new Pool();
        standard = new Pool();
    }

    /** Throws {@link RefusedException} past a limit. A retry reaches no listener, so it counts only against the cluster's. */
    public void admit(UUID id, Write.SendMessage message) {
        long nowNs = env.nowNs();
        forget(nowNs);
        boolean isRetry = admittedNs.containsKey(id) || state.wasUsed(id);
        if (!isRetry && !spend(message, nowNs)) {
            throw refusal(
                    Problem.RATE_LIMITED,
                    "room_message_rate",
                    "a room's backend may send " + MessageRate.BYTES_PER_SECOND + " bytes a second, with "
                            + MessageRate.HEAD_BYTES + " more for each message");
        }
        if (!(Admissions.hasPriority(state.catalog(), message) ? main : standard).take(message.room(), nowNs)) {
            throw refusal(
                    isRetry ? Problem.OVERLOADED : Problem.RATE_LIMITED,
                    "cluster_message_rate",
                    "the cluster takes " + PER_SECOND + " messages a second for rooms of this tier");
        }
        admittedNs.putIfAbsent(id, nowNs);
    }

    private boolean spend(Write.SendMessage message, long nowNs) {
        MessageRate rate = rooms.computeIfAbsent(message.room(), _ -> new MessageRate(MessageRate.BURST_NS));
        rooms.putLast(message.room(), rate);
        return rate.trySpend(message.bytes(), nowNs);
    }

    private void forget(long nowNs) {
        while (!rooms.isEmpty() && rooms.firstEntry().getValue().isRested(nowNs)) {
            rooms.pollFirstEntry();
        }
        while (!admittedNs.isEmpty() && nowNs - admittedNs.firstEntry().getValue() > Calls.WRITE_TIMEOUT_NS) {
            admittedNs.pollFirstEntry();
        }
    }

    private RefusedException refusal(Problem problem, String counter, String limit) {
        env.counters().dropped(counter).increment();
        return new RefusedException(problem, limit + ". Send this one again later, under the same key");
    }
}
