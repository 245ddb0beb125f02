package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.protocol.env.Env;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Lets drains and removals into the leader's log one at a time, and each only if the member that judged it had seen all
 * earlier ones. Otherwise two could each count on the server that the other takes away. It drops the rest, which their
 * members judge and offer again.
 */
final class Turnstile {
    private static final int MAX_WAITING = 256;

    private final Env env;
    private final RegistryState state;
    private final Proposer proposer;
    private final SequencedMap<Long, Judged> byMark = new LinkedHashMap<>();

    private record Judged(Command command, long atVersion) {}

    Turnstile(Env env, RegistryState state, Proposer proposer) {
        this.env = env;
        this.state = state;
        this.proposer = proposer;
    }

    /** A mark goes first: once that is applied, so is whatever this leader or an earlier one let in before. */
    void admit(Command command, long judgedAtVersion) {
        long mark = env.random().nextLong();
        byMark.put(mark, new Judged(command, judgedAtVersion));
        proposer.propose(new Command.Mark(mark));
        if (byMark.size() > MAX_WAITING) {
            byMark.pollFirstEntry();
        }
    }

    void onMark(long mark) {
        Judged next = byMark.remove(mark);
        if (next != null && next.atVersion() >= state.lastWithdrawal()) {
            proposer.propose(next.command());
            reset(); // The others' marks are ahead of it in the log.
        }
    }

    void reset() {
        byMark.clear();
    }
}
