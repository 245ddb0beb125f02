package com.stagecast.relay.recorder.spool;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs a machine's blocking work on other threads, and remembers what fails. The simulation runs the work in place. */
public final class Errands {
    public static final long RETRY_NS = Timing.SECOND;
    /** Work that goes on failing is tried again well within this. */
    private static final long TROUBLE_LASTS_NS = 5 * RETRY_NS;

    private final Env env;
    private final Executor threads;
    private final String subject;
    private final Counter failures;
    private String trouble = "";
    private long failedNs;
    /** When each errand that is running began, oldest first. */
    private final Deque<Long> runningSinceNs = new ArrayDeque<>();

    /** It must touch no state of the machine. */
    public interface Work {
        void run() throws IOException;
    }

    /** Called on the machine's thread. */
    public interface Done {
        void onDone(boolean succeeded);
    }

    /** The subject is what the work uses, as one word. */
    public Errands(Env env, Executor threads, String subject) {
        this.env = env;
        this.threads = threads;
        this.subject = subject;
        failures = env.counters().get("recording_failures_total:" + subject);
    }

    /** The caller bounds how many run at once. */
    public void run(Work work, Done done) {
        Long sinceNs = env.nowNs();
        runningSinceNs.add(sinceNs);
        threads.execute(() -> {
            try {
                work.run();
                env.post(() -> finish(sinceNs, null, done));
            } catch (IOException | RuntimeException e) {
                env.post(() -> finish(sinceNs, e, done));
            }
        });
    }

    /** The last failure, until the work has been seen to go well. */
    public String trouble() {
        if (runningSinceNs.isEmpty()) {
            forgetOldTrouble();
        }
        return trouble;
    }

    /** For how long the oldest errand has been running. */
    long longestWaitNs() {
        return runningSinceNs.isEmpty() ? 0 : env.nowNs() - runningSinceNs.getFirst();
    }

    private void finish(Long sinceNs, @Nullable Exception failure, Done done) {
        runningSinceNs.remove(sinceNs);
        if (failure != null) {
            failures.increment();
            failedNs = env.nowNs();
            trouble = "its " + subject + " fails: "
                    + (failure.getClass() == IOException.class ? failure.getMessage() : failure.toString());
        }
        forgetOldTrouble();
        done.onDone(failure == null);
        if (failure instanceof RuntimeException bug) {
            throw bug;
        }
    }

    private void forgetOldTrouble() {
        trouble = env.nowNs() - failedNs < TROUBLE_LASTS_NS ? trouble : "";
    }
}
