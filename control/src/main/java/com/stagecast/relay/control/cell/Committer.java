package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.directory.Command;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Puts many commands into each entry of the log. It waits for no timer: what gathers while earlier entries are being
 * synced makes the next one, so a lone join commits at once and a stampede in large entries.
 */
final class Committer {
    /** Enough to keep the log busy while the members apply what came before. */
    private static final int MAX_IN_FLIGHT = 8;

    /** No command is over 2 KiB, so an entry stays under 64. */
    private static final int FULL_ENTRY_BYTES = 62 << 10;

    /** The whole windows of 64 voice servers, and as many reads again. */
    private static final int MAX_QUEUED = 2048;

    private final Env env;
    private final ReplicatedLog log;
    private final Deque<Queued> queue = new ArrayDeque<>();
    private int inFlight;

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

    /** For upkeep, which must not wait behind joins. The caller has one at a time. */
    void submitFirst(Command command, Done done) {
        queue.addFirst(new Queued(command, done));
    }

    void flush() {
        while (inFlight < MAX_IN_FLIGHT && !queue.isEmpty()) {
            Writer entry = Command.newEntry();
            List<Done> waiting = new ArrayList<>();
            while (!queue.isEmpty() && entry.length() < FULL_ENTRY_BYTES) {
                Queued next = queue.removeFirst();
                next.command().write(entry);
                waiting.add(next.done());
            }
            inFlight++;
            log.submit(entry.toBytes(), outcome -> {
                inFlight--;
                boolean applied = outcome instanceof ReplicatedLog.Outcome.Applied;
                env.counters()
                        .get(applied ? "directory_entries_total" : "directory_entries_failed_total")
                        .increment();
                waiting.forEach(done -> done.onDone(applied));
            });
        }
    }
}
