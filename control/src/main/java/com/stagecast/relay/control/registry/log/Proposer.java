package com.stagecast.relay.control.registry.log;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Gathers the leader's commands into log entries. It may drop any of them: whoever proposes a command proposes it
 * again until they see it applied.
 */
public final class Proposer {
    /** Each entry makes every bridge report its progress, so this also bounds what the cells send to the registry. */
    private static final long MIN_INTERVAL_NS = 2 * Timing.MS;

    /** An entry costs every member a sync, whatever it holds. So the busier the log, the longer it gathers the next. */
    private static final long GATHER_NS_PER_COMMAND = Timing.MS / 2;

    private static final long MAX_INTERVAL_NS = 8 * Timing.MS;

    private static final int MAX_WAITING = 1 << 15;
    private static final int MAX_PER_ENTRY = 512;
    private static final int MAX_ENTRIES_IN_FLIGHT = 64;

    private final Env env;
    private final ReplicatedLog log;
    private final Decider decider;
    private final SequencedSet<Command> waiting = new LinkedHashSet<>();
    private final Set<Command> inFlight = new LinkedHashSet<>();
    private int entriesInFlight;
    private long submitAtNs;
    private long announceUntilNs;

    /** Has the last word on each batch. */
    public interface Decider {
        Decided decide(List<Command> batch);
    }

    /** The commands as they are logged, and what to run once they have been applied or lost. */
    public record Decided(List<Command> commands, Runnable settle) {}

    public Proposer(Env env, ReplicatedLog log, Decider decider) {
        this.env = env;
        this.log = log;
        this.decider = decider;
    }

    /** A command that is on its way already is not added again. */
    public void propose(Command command) {
        if (waiting.size() >= MAX_WAITING) {
            env.counters().dropped("proposals_full").increment();
        } else if (!inFlight.contains(command)) {
            waiting.add(command);
        }
    }

    public boolean isOnItsWay(Command command) {
        return waiting.contains(command) || inFlight.contains(command);
    }

    /**
     * A follower is waiting to apply something. It would hear of the commit only with the next entry or heartbeat, so
     * for as long as it may wait, the last entry of each burst is followed by an empty one.
     */
    public void announceCommits(long forNs) {
        announceUntilNs = env.nowNs() + forNs;
    }

    public long onTick(long now) {
        if (!waiting.isEmpty() && !log.isLeader()) {
            waiting.clear();
            return Long.MAX_VALUE;
        }
        if (waiting.isEmpty() || entriesInFlight == MAX_ENTRIES_IN_FLIGHT) {
            return Long.MAX_VALUE;
        }
        if (now >= submitAtNs) {
            long gatherNs = waiting.size() > MAX_PER_ENTRY ? 0 : waiting.size() * GATHER_NS_PER_COMMAND;
            submitAtNs = now + Math.clamp(gatherNs, MIN_INTERVAL_NS, MAX_INTERVAL_NS);
            submit();
        }
        return submitAtNs;
    }

    private void submit() {
        List<Command> batch = new ArrayList<>();
        while (!waiting.isEmpty() && batch.size() < MAX_PER_ENTRY) {
            batch.add(waiting.removeFirst());
        }
        inFlight.addAll(batch);
        entriesInFlight++;
        env.counters().get("registry_log_entries_total").increment();
        Decided decided = decider.decide(batch);
        log.submit(Command.toLogEntry(decided.commands()), _ -> {
            decided.settle().run();
            entriesInFlight--;
            batch.forEach(inFlight::remove);
            if (entriesInFlight == 0 && waiting.isEmpty() && env.nowNs() < announceUntilNs) {
                log.submit(Command.toLogEntry(List.of()), _ -> {});
            }
        });
    }
}
