package com.stagecast.relay.raft;

import static com.stagecast.relay.raft.Internals.field;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.AwaitForSignal;
import org.apache.ratis.util.Daemon;
import org.apache.ratis.util.MemoizedSupplier;

/** Ratis waits for two of its threads as it closes, and either may never end. journal/bugs/operations/stop-hangs.md has the details. */
final class Brakes {
    private Brakes() {}

    /**
     * The log closes under its lock, and there joins the thread that trims its cache, which may be waiting for that lock. It is
     * given a stand-in to join. The real thread is still interrupted, and ends once it has had the lock.
     */
    static void detachTrimmer(RaftServer.Division division) throws IOException {
        try {
            AtomicReference<Daemon> trimmer = reference(field(division.getRaftLog(), "cacheEviction"), "daemon");
            Daemon real = trimmer.get();
            if (real != null) {
                trimmer.compareAndSet(real, standInFor(real));
            }
        } catch (ReflectiveOperationException e) {
            throw unknownVersion(e);
        }
    }

    /**
     * The thread that applies entries would go on to the last that is committed, and spins for ever if it cannot read one, as
     * after a failed write. This stops it where it is. The next life replays the rest.
     */
    static void stopApplying(RaftServer.Division division) throws IOException {
        try {
            var updater = (MemoizedSupplier<?>) field(field(division, "state"), "stateMachineUpdater");
            if (updater.isInitialized()) {
                reference(updater.get(), "stopIndex").set(Long.MIN_VALUE);
                ((AwaitForSignal) field(updater.get(), "awaitForSignal")).signal();
            }
        } catch (ReflectiveOperationException e) {
            throw unknownVersion(e);
        }
    }

    /** It is never started, so a join returns at once. */
    private static Daemon standInFor(Thread real) {
        return new Daemon(Daemon.newBuilder().setName(real.getName())) {
            @Override
            public void interrupt() {
                real.interrupt();
            }
        };
    }

    @SuppressWarnings("unchecked") // reflection knows no type arguments
    private static <T> AtomicReference<T> reference(Object owner, String name) throws ReflectiveOperationException {
        return (AtomicReference<T>) field(owner, name);
    }

    private static IOException unknownVersion(ReflectiveOperationException cause) {
        return new IOException("this version of Ratis cannot be made to stop", cause);
    }
}
