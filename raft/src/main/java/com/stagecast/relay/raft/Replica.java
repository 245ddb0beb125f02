package com.stagecast.relay.raft;

import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.level.TooOldException;
import com.stagecast.relay.core.log.ReplicatedLog.Outcome;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.raft.store.Entry;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands committed entries from Ratis's threads to the state on its machine's thread. It outlives restarts of the {@link
 * Engine} and skips what they replay, so the state never goes back.
 */
final class Replica {
    /** A machine that falls behind holds Ratis up, rather than filling its own queue of tasks. */
    private static final int MAX_QUEUED = 64;

    private static final long SALVAGE_LIMIT_S = 60;
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

    final Fingerprints fingerprints;

    private final Env env;
    private final ReplicatedState state;
    private final CompletableFuture<Throwable> failure;
    private final Semaphore room = new Semaphore(MAX_QUEUED);
    private @Nullable ByteString initialState;
    private volatile boolean closed;
    private volatile int level = Levels.FIRST;
    private volatile int unreadableLevel;
    private volatile TermIndex applied = TermIndex.valueOf(0, -1);

    /** The state as it was after an entry. */
    record Capture(TermIndex last, int level, ReplicatedState.Snapshot snapshot) {
        ByteString state() throws IOException {
            return state(() -> true);
        }

        /** Throws {@link CancellationException} as soon as it is no longer wanted. */
        ByteString state(BooleanSupplier isWanted) throws IOException {
            // It fills pieces and never joins them. A buffer that doubles would need up to three times the state's
            // size.
            ByteString.Output out = ByteString.newOutput();
            snapshot.writeTo(new FilterOutputStream(out) {
                @Override
                public void write(byte[] bytes, int from, int length) throws IOException {
                    if (!isWanted.getAsBoolean()) {
                        throw new CancellationException();
                    }
                    out.write(bytes, from, length);
                }
            });
            return out.toByteString();
        }
    }

    /** A state that throws completes {@code failure}. An error then ends its machine's thread, so that nothing is answered from it. */
    Replica(Env env, ReplicatedState state, CompletableFuture<Throwable> failure) {
        this.env = env;
        this.state = state;
        this.failure = failure;
        fingerprints = new Fingerprints(failure::complete);
    }

    void apply(TermIndex at, byte[] entry, Consumer<Outcome> done) {
        post(() -> {
            if (at.getIndex() > applied.getIndex()) {
                initialState();
                byte[] result = Entry.apply(entry, state);
                if (Entry.kindOf(entry) == Entry.COMPARISON) {
                    fingerprints.take(at.getIndex(), state.summary());
                }
                applied = at;
                done.accept(new Outcome.Applied(result));
            }
        });
    }

    void restore(TermIndex at, Archive archive) {
        post(() -> {
            if (at.getIndex() > applied.getIndex()) {
                load(archive, state);
                fingerprints.forgetUpTo(at.getIndex());
                applied = at;
            }
        });
    }

    private void load(Archive archive, ReplicatedState into) throws IOException {
        ByteString initial = initialState();
        into.restore((archive.state().isEmpty() ? initial : archive.state()).newInput());
        archive.entries().forEach(entry -> Entry.apply(entry.toByteArray(), into));
    }

    /** See {@link ReplicatedState#salvage}. The records may be what is wrong, so what cannot be replayed is passed over. */
    List<byte[]> salvage(Archive replaced, List<String> fenced) throws IOException, InterruptedException {
        CompletableFuture<List<byte[]>> commands = CompletableFuture.supplyAsync(
                () -> state.salvage(
                        blank -> {
                            try {
                                load(replaced, blank);
                            } catch (IOException | RuntimeException e) {
                                LOG.warn("the records that a restore replaces could be read only in part", e);
                            }
                        },
                        fenced),
                env::post);
        try {
            return commands.get(SALVAGE_LIMIT_S, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("cannot read the records that a restore replaces", e);
        }
    }

    /** Taken before the first change, for an archive that starts from nothing. */
    private ByteString initialState() throws IOException {
        if (initialState == null) {
            initialState = new Capture(applied, state.level(), state.snapshot()).state();
        }
        return initialState;
    }

    CompletableFuture<Capture> capture() {
        CompletableFuture<Capture> capture = new CompletableFuture<>();
        env.post(() -> {
            if (unreadableLevel > 0) {
                capture.completeExceptionally(new IOException("this build is too old for the records"));
            } else {
                capture.complete(new Capture(applied, state.level(), state.snapshot()));
            }
        });
        return capture;
    }

    /** On the machine's thread. */
    boolean isBlank() {
        return state.isBlank();
    }

    /** On the machine's thread, as is the test. */
    Supplier<ReplicatedState.Testimony> testForLoss() {
        return state.testForLoss();
    }

    int level() {
        return level;
    }

    /** The level at which it has stopped for good, or 0. */
    int unreadableLevel() {
        return unreadableLevel;
    }

    /** Stops it for good unless its build can read records of this level. */
    boolean admits(int recordsLevel) {
        if (recordsLevel > state.levels().highest()) {
            stopAt(recordsLevel);
        }
        return unreadableLevel == 0;
    }

    private void stopAt(int recordsLevel) {
        unreadableLevel = recordsLevel;
        close();
    }

    long appliedIndex() {
        return applied.getIndex();
    }

    /** Runs a task on the machine's thread, after all that was handed over before it. */
    void post(Task task) {
        if (awaitRoom()) {
            env.post(() -> {
                room.release();
                try {
                    if (!closed) {
                        task.run();
                        level = state.level();
                    }
                } catch (TooOldException e) {
                    stopAt(e.level());
                } catch (IOException | RuntimeException e) {
                    closed = true;
                    failure.complete(e);
                    throw new AssertionError("the records may have been only half changed", e);
                }
            });
        }
    }

    /** Uninterruptible, since dropping one entry and applying the next would corrupt the state. */
    private boolean awaitRoom() {
        room.acquireUninterruptibly();
        if (closed) {
            room.release();
        }
        return !closed;
    }

    /** Frees Ratis's threads from waiting for a machine that may have stopped. */
    void close() {
        closed = true;
        room.release();
    }

    interface Task {
        void run() throws IOException;
    }
}
