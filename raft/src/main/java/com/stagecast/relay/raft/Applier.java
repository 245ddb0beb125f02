package com.stagecast.relay.raft;

import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.raft.store.DataDirectory;
import com.stagecast.relay.raft.store.Snapshots;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** The state machine that Ratis drives: it passes entries and snapshots on to the {@link Replica}, and compacts. */
final class Applier extends BaseStateMachine {
    /** So that a state which has shrunk leaves a quiet disk too. */
    private static final Duration SNAPSHOT_EVERY = Duration.ofMinutes(1);

    /** A member that starts replays about 5,000 entries a second, and no write is taken until it has. */
    private static final int SHORT_REPLAY = 500;

    /** Writing this much of a snapshot costs about what one entry does, so snapshots at most double the log's work. */
    private static final int SNAPSHOT_BYTES_PER_ENTRY = 2 << 10;

    private final Setup setup;
    private final DataDirectory directory;
    private final Replica replica;
    private final Proposals proposals;
    private final Consumer<Throwable> onFault;
    private final AtomicLong bytesSinceSnapshot = new AtomicLong();
    private volatile @Nullable SingleFileSnapshotInfo latest;
    private volatile LogEntryProto configuration = LogEntryProto.getDefaultInstance();
    private volatile long historyStart;
    private volatile long snapshotBytes;
    private volatile long snapshotNs = System.nanoTime();
    private volatile boolean snapshotIsUsed;
    private volatile boolean paused;
    private volatile long readyTerm = -1;

    Applier(Setup setup, DataDirectory directory, Replica replica, Proposals proposals, Consumer<Throwable> onFault) {
        this.setup = setup;
        this.directory = directory;
        this.replica = replica;
        this.proposals = proposals;
        this.onFault = onFault;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        reinitialize();
    }

    @Override
    public void pause() {
        paused = true;
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
    }

    /** Loads the newest snapshot: at the start, and when a leader has sent one. */
    @Override
    public void reinitialize() throws IOException {
        boolean sent = paused;
        paused = false;
        List<SingleFileSnapshotInfo> snapshots = directory.snapshots().newestFirst();
        if (!snapshots.isEmpty()) {
            SingleFileSnapshotInfo snapshot = snapshots.getFirst();
            if (sent) {
                directory.beforeCut(snapshot.getIndex()); // it may replace a longer log that was never committed
            }
            Arena arena = Arena.ofShared();
            Archive archive;
            try {
                archive = Snapshots.read(snapshot, arena);
                noteConfiguration(LogEntryProto.parseFrom(archive.configuration()));
            } catch (IOException e) {
                arena.close();
                throw e;
            }
            adopt(snapshot, archive);
            replica.restore(snapshot.getTermIndex(), archive);
            replica.post(arena::close);
            setLastAppliedTermIndex(snapshot.getTermIndex());
        }
    }

    private synchronized void adopt(SingleFileSnapshotInfo snapshot, Archive archive) {
        if (snapshot.getIndex() > snapshotIndex()) {
            historyStart = archive.origin().historyStart();
            latest = snapshot;
            snapshotNs = System.nanoTime();
            snapshotBytes = archive.state().size();
            snapshotIsUsed = archive.entries().isEmpty();
        }
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        StateMachineLogEntryProto command = entry.getStateMachineLogEntry();
        replica.apply(
                TermIndex.valueOf(entry),
                command.getLogData().toByteArray(),
                outcome -> proposals.settle(ClientId.valueOf(command.getClientId()), command.getCallId(), outcome));
        bytesSinceSnapshot.addAndGet(entry.getSerializedSize());
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    boolean wantsCompaction() {
        long bytes = bytesSinceSnapshot.get();
        long entries = getLastAppliedTermIndex().getIndex() - snapshotIndex();
        return bytes > Math.max(setup.tuning().snapshotEveryBytes(), snapshotBytes)
                || entries > Math.max(SHORT_REPLAY, snapshotBytes / SNAPSHOT_BYTES_PER_ENTRY)
                || (bytes > 0 && System.nanoTime() - snapshotNs > SNAPSHOT_EVERY.toNanos());
    }

    /**
     * Writes a snapshot while entries go on being applied, which Ratis's own snapshots would stop. The log is kept back to
     * the snapshot before, so that a follower who is a little behind needs none.
     */
    void compact(Replica.Capture capture, RaftLog log) throws IOException {
        long previous = snapshotIndex();
        TermIndex end = capture.last();
        long last = end.getIndex();
        // After a restart of the engine, the state is ahead of the log's replay.
        if (last <= previous || last > getLastAppliedTermIndex().getIndex()) {
            return;
        }
        bytesSinceSnapshot.set(0);
        setup.impairment().beforeSnapshot();
        directory.stamp(capture.level());
        Archive archive = new Archive(
                setup.group().name(),
                capture.level(),
                Archive.Origin.ofHistory(historyStart),
                configuration.toByteArray(),
                // A leader's snapshot makes this one useless, and its load needs the heap that the capture holds.
                capture.state(() -> last > snapshotIndex()),
                List.of());
        adopt(directory.snapshots().write(end, archive), archive);
        directory.snapshots().prune();
        // Not awaited: a snapshot that arrives meanwhile empties the queue of disk tasks without finishing them.
        var _ = log.purge(previous);
        setup.counters().get("log_snapshots_total").increment();
    }

    private long snapshotIndex() {
        SingleFileSnapshotInfo snapshot = latest;
        return snapshot == null ? -1 : snapshot.getIndex();
    }

    @Override
    public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
        return latest;
    }

    /** The index at which a restore or a recovery began this member's history, or 0. */
    long historyStart() {
        return historyStart;
    }

    /** Whether the snapshot holds commands that this group took, and not only what an operator put there. */
    boolean snapshotIsUsed() {
        return snapshotIsUsed;
    }

    /** The last term in which this member led, and its machine had been handed all that earlier leaders committed. */
    long readyTerm() {
        return readyTerm;
    }

    @Override
    public void notifyLeaderReady() {
        long term = configuration.getTerm();
        replica.post(() -> readyTerm = term);
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leader) {
        setup.counters().get("log_leader_changes_total").increment();
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
        noteConfiguration(LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setConfigurationEntry(members)
                .build());
    }

    private synchronized void noteConfiguration(LogEntryProto entry) {
        if (TermIndex.valueOf(entry).compareTo(TermIndex.valueOf(configuration)) > 0) {
            configuration = entry;
        }
    }

    /**
     * Ratis calls this on the log's thread before each sync. After the sync it gets the result, and only then acknowledges. That is its
     * only call between the two, so the result does its work when it is asked for.
     */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            setup.impairment().beforeSync();
            directory.beforeSync();
        } catch (IOException e) {
            onFault.accept(e);
            return CompletableFuture.failedFuture(e);
        }
        return new CompletableFuture<>() {
            @Override
            public Void get() throws InterruptedException, ExecutionException {
                try {
                    directory.afterSync(index);
                    complete(null);
                } catch (IOException e) {
                    onFault.accept(e);
                    completeExceptionally(e);
                }
                return super.get();
            }
        };
    }

    /** Ratis calls this before it drops the entries from this one on. */
    @Override
    public CompletableFuture<Void> truncate(long index) {
        try {
            directory.beforeCut(index - 1);
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            onFault.accept(e);
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        onFault.accept(cause);
    }
}
