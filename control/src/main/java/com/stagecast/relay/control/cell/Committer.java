package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.directory.Command;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Puts many commands into each entry of the log. A lone join commits at once; what gathers in the moment after it makes
 * the next entry, so a stampede commits in large ones.
 */
final class Committer {
    /** Enough to keep the log busy while the members apply what came before. */
    private static final int MAX_IN_FLIGHT = 8;

    /** No command is over 2 KiB, so an entry stays under 64. */
    private static final int FULL_ENTRY_BYTES = 62 << 10;

    /** All that 64 voice servers may have unanswered, and as many reads again. */
    private static final int MAX_QUEUED = 128 * DirectoryMessage.MOST_UNANSWERED;

    /** An entry costs the group milliseconds of CPU however small it is, which a trickle of joins must not multiply. */
    private static final long PACE_NS = 25 * Timing.MS;

    /** This many commands are worth an entry at once. */
    private static final int CROWD = 32;

    private static final long STALLED_AFTER_NS = 250 * Timing.MS;

    private final Env env;
    private final ReplicatedLog log;
    private final Deque<Queued> queue = new ArrayDeque<>();
    private int inFlight;
    private boolean isUrgent;
    private long nextEntryNs;
    private long lastCommitNs;
    private long awaitedSinceNs = Long.MAX_VALUE;

    /** Hears how a command ended. If it has not been applied, it may still be. */
    interface Done {
        void onDone(boolean applied);
    }

    private record Queued(Command command, Done done) {}

    Committer(Env env, ReplicatedLog log) {
        this.env = env;
        this.log = log;
    }

    void submit(Command command, Done done) {
        if (queue.size() < MAX_QUEUED) {
            queue.addLast(new Queued(command, done));
        } else {
            env.counters().dropped("directory_queue_full").increment();
            done.onDone(false);
        }
    }

    /** Does not wait for the pace, as a caller of the API must not, who pages through a list one command at a time. */
    void submitAtOnce(Command command, Done done) {
        isUrgent = true;
        submit(command, done);
    }

    /** For upkeep, which must not wait behind joins. The caller bounds how many it has. */
    void submitFirst(Command command, Done done) {
        queue.addFirst(new Queued(command, done));
    }

    /** Whether nothing has been applied since an entry went in, a while ago. A disk that hangs deposes no leader. */
    boolean isStalled() {
        return awaitedSinceNs < env.nowNs() - STALLED_AFTER_NS;
    }

    /** Submits what is due, and returns when to call again. */
    long flush(long nowNs) {
        while (inFlight < MAX_IN_FLIGHT && !queue.isEmpty()) {
            if (nowNs < nextEntryNs && queue.size() < CROWD && !(isUrgent && inFlight == 0)) {
                return nextEntryNs;
            }
            // On a slow disk, entries that went out together would leave a pause in which nothing can.
            nextEntryNs = nowNs + Math.max(PACE_NS, Math.min(lastCommitNs, STALLED_AFTER_NS * 2) / (MAX_IN_FLIGHT - 1));
            isUrgent = false;
            Writer entry = Command.newEntry();
            List<Done> waiting = new ArrayList<>();
            while (!queue.isEmpty() && entry.length() < FULL_ENTRY_BYTES) {
                Queued next = queue.removeFirst();
                next.command().write(entry);
                waiting.add(next.done());
            }
            inFlight++;
            awaitedSinceNs = Math.min(awaitedSinceNs, nowNs);
            log.submit(entry.toBytes(), outcome -> {
                inFlight--;
                boolean applied = outcome instanceof ReplicatedLog.Outcome.Applied;
                if (applied) {
                    lastCommitNs = env.nowNs() - nowNs;
                    awaitedSinceNs = inFlight == 0 ? Long.MAX_VALUE : env.nowNs();
                }
                env.counters()
                        .get(applied ? "directory_entries_total" : "directory_entries_failed_total")
                        .increment();
                waiting.forEach(done -> done.onDone(applied));
            });
        }
        return Long.MAX_VALUE;
    }
}
