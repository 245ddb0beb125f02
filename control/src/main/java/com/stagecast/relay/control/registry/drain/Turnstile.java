package com.stagecast.relay.control.registry.drain;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.protocol.env.Env;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Lets a drain, a removal or an assignment into the leader's log only if the member that judged it had seen all earlier
 * ones that bear on it. Otherwise two could each count on the server that the other takes away. It drops the rest, which
 * their members judge and offer again. Assignments do not bear on each other, so any number pass together. So do
 * forced drains, which count on nothing.
 */
public final class Turnstile {
    /** In place of a version, for a write that is made whatever came before it. */
    public static final long UNJUDGED = Long.MAX_VALUE;

    private static final int MAX_WAITING = 16_384;

    private final Env env;
    private final RegistryState state;
    private final Proposer proposer;
    private final SequencedMap<Long, Judged> withdrawalsByMark = new LinkedHashMap<>();
    private final SequencedMap<Long, Judged> assignmentsByMark = new LinkedHashMap<>();

    private record Judged(Command.Call call, long atVersion) {}

    public Turnstile(Env env, RegistryState state, Proposer proposer) {
        this.env = env;
        this.state = state;
        this.proposer = proposer;
    }

    public static boolean guards(Write<?> write) {
        return write.withdraws() || write instanceof Write.AssignCells;
    }

    /** A mark goes first: once that is applied, so is whatever this leader or an earlier one let in before. */
    public void admit(Command.Call call, long judgedAtVersion) {
        SequencedMap<Long, Judged> waiting = call.write().withdraws() ? withdrawalsByMark : assignmentsByMark;
        long mark = env.random().nextLong();
        waiting.put(mark, new Judged(call, judgedAtVersion));
        proposer.propose(new Command.Mark(mark));
        if (waiting.size() > MAX_WAITING) {
            waiting.pollFirstEntry();
        }
    }

    /** Those who wait have their marks ahead of the one that is let in, so they go if it bears on them. */
    public void onMark(long mark) {
        Judged withdrawal = withdrawalsByMark.remove(mark);
        if (withdrawal != null && !DrainRules.isOvertaken(state, withdrawal.call.write(), withdrawal.atVersion)) {
            proposer.propose(withdrawal.call);
            withdrawalsByMark.values().removeIf(each -> each.atVersion != UNJUDGED);
            assignmentsByMark.clear();
        }
        Judged assignment = assignmentsByMark.remove(mark);
        if (assignment != null
                && assignment.call.write() instanceof Write.AssignCells write
                && assignment.atVersion >= state.lastWithdrawal()) {
            proposer.propose(assignment.call);
            withdrawalsByMark
                    .values()
                    .removeIf(each -> each.atVersion != UNJUDGED
                            && DrainRules.shutsOut(state.catalog(), each.call.write(), write.cells()));
        }
    }

    public void reset() {
        withdrawalsByMark.clear();
        assignmentsByMark.clear();
    }
}
