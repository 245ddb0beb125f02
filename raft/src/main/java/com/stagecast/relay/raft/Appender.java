package com.stagecast.relay.raft;

import com.stagecast.relay.raft.net.Impairment;
import com.stagecast.relay.raft.store.Snapshots;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/** What a leader sends to one follower, where that differs from Ratis. On that follower's own thread. */
abstract class Appender extends GrpcLogAppender {
    private static final Duration CUT_LINK_PAUSE = Duration.ofMillis(20);
    private static final Duration SYNC_POLL = Duration.ofMillis(1);

    /** Ratis keeps up to 8 MiB of a transfer that failed for 24 s, so at this pace a follower holds at most 64 MiB. */
    private static final Duration SNAPSHOT_RETRY = Duration.ofSeconds(3);

    private final Impairment impairment;
    private final Consumer<Throwable> onFault;
    private long offeredIndex = Long.MIN_VALUE;
    private long offeredNs;
    private boolean owesSnapshot;

    Appender(
            RaftServer.Division server,
            LeaderState leader,
            FollowerInfo follower,
            Impairment impairment,
            Consumer<Throwable> onFault) {
        super(server, leader, follower);
        this.impairment = impairment;
        this.onFault = onFault;
    }

    /** Ratis never believes that a follower has less than it once acknowledged, and so would never refill it. */
    @Override
    protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
        if (replyNextIndex <= getFollower().getMatchIndex()) {
            getFollower().setSnapshotIndex(-1); // The only call that lowers the match index.
        }
        return super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
    }

    /** A follower that waits for a snapshot gets only heartbeats. */
    @Override
    public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
            throws RaftLogIOException {
        if (!reachesFollower() || (owesSnapshot && getHeartbeatWaitTimeMs() > 0)) {
            return null;
        }
        AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat || owesSnapshot);
        if (request != null && outrunsChange(request)) {
            LockSupport.parkNanos(SYNC_POLL.toNanos());
            return null;
        }
        return request;
    }

    /**
     * While the members change, nobody gets what the leader has not synced. After a power cut the longest log could otherwise be
     * at a newcomer whom the others do not know, or at a member that is leaving, and Ratis elects neither.
     */
    private boolean outrunsChange(AppendEntriesRequestProto request) {
        int count = request.getEntriesCount();
        boolean changing = !getServer().getRaftConf().getPreviousPeers().isEmpty()
                || request.getEntriesList().stream()
                        .anyMatch(entry -> entry.getConfigurationEntry().getOldPeersCount() > 0);
        return count > 0
                && changing
                && request.getEntries(count - 1).getIndex() > getRaftLog().getFlushIndex();
    }

    @Override
    public long getWaitTimeMs() {
        return owesSnapshot ? getHeartbeatWaitTimeMs() : super.getWaitTimeMs();
    }

    @Override
    public @Nullable SnapshotInfo shouldInstallSnapshot() {
        SnapshotInfo snapshot = super.shouldInstallSnapshot();
        owesSnapshot = snapshot != null && !(mayTakeSnapshot() && reachesFollower() && isSound(snapshot));
        if (snapshot == null || owesSnapshot) {
            return null;
        }
        offeredIndex = snapshot.getIndex();
        offeredNs = System.nanoTime();
        return snapshot;
    }

    private boolean mayTakeSnapshot() {
        boolean lastFailed = getFollower().getSnapshotIndex() < offeredIndex;
        return getFollower().getLastRpcResponseTime().elapsedTimeMs() < RatisSettings.ELECTION_MIN_MS
                && !(lastFailed && System.nanoTime() - offeredNs < SNAPSHOT_RETRY.toNanos());
    }

    /** A snapshot that has rotted since it was written must not spread. */
    private boolean isSound(SnapshotInfo snapshot) {
        try {
            Snapshots.requireIntact((SingleFileSnapshotInfo) snapshot);
            return true;
        } catch (IOException e) {
            onFault.accept(e);
            return false;
        }
    }

    private boolean reachesFollower() {
        try {
            impairment.beforeExchange(getFollowerId().toString());
            return true;
        } catch (IOException cut) {
            LockSupport.parkNanos(CUT_LINK_PAUSE.toNanos());
            return false;
        }
    }
}
