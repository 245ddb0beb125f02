package com.stagecast.relay.recorder.spool;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.store.Store;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Runs a machine's blocking work on other threads, and remembers what fails. The simulation runs the work in place. */
public final class Errands {
    public static final long RETRY_NS = Timing.SECOND;
    /** Work that goes on failing is tried again well within this. */
    private static final long TROUBLE_LASTS_NS = 5 * RETRY_NS;
    /** A call that has gone unanswered for this long is taken to hang. */
    private static final long HUNG_AFTER_NS = 10 * Timing.SECOND;

    private final Env env;
    private final Executor threads;
    private final String subject;
    private final Counter failures;
    private String trouble = "";
    private long failedNs;
    private final Set<Errand> running = new LinkedHashSet<>();

    private static final class Errand {
        final AtomicBoolean hasProgressed = new AtomicBoolean();
        long waitsSinceNs;
    }

    /** It must touch no state of the machine. */
    public interface Work {
        void run() throws IOException;
    }

    /** The same, with the store that it must use. */
    public interface StoreWork {
        void run(Store store) throws IOException;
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
        run(new Errand(), work, done);
    }

    /** The same for work of many calls, which hangs only if one of them does. */
    public void run(Store store, StoreWork work, Done done) {
        Errand errand = new Errand();
        run(errand, () -> work.run(new WatchedStore(store, () -> errand.hasProgressed.set(true))), done);
    }

    private void run(Errand errand, Work work, Done done) {
        errand.waitsSinceNs = env.nowNs();
        running.add(errand);
        threads.execute(() -> {
            try {
                work.run();
                env.post(() -> finish(errand, null, done));
            } catch (IOException | RuntimeException e) {
                env.post(() -> finish(errand, e, done));
            }
        });
    }

    /** Counts a failure each time that it finds a call hanging, so that the alert stays on. */
    public void lookForHangs() {
        for (Errand errand : running) {
            errand.waitsSinceNs = errand.hasProgressed.getAndSet(false) ? env.nowNs() : errand.waitsSinceNs;
        }
        if (hangs()) {
            failures.increment();
        }
    }

    /** The last failure, until the work has been seen to go well. */
    public String trouble() {
        if (running.isEmpty()) {
            forgetOldTrouble();
        }
        return hangs() ? "its " + subject + " hangs" + (trouble.isEmpty() ? "" : "; " + trouble) : trouble;
    }

    boolean hangs() {
        return running.stream().anyMatch(errand -> env.nowNs() - errand.waitsSinceNs >= HUNG_AFTER_NS);
    }

    private void finish(Errand errand, @Nullable Exception failure, Done done) {
        running.remove(errand);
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
