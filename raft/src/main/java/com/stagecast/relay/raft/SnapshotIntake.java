package com.stagecast.relay.raft;

import com.stagecast.relay.raft.net.Impairment;
import com.stagecast.relay.raft.store.Snapshots;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.FileUtils;

/** Stores a snapshot that a leader sends, a piece at a time. Its caller keeps appends out meanwhile. */
final class SnapshotIntake {
    private static final Duration CUT_POLL = Duration.ofMillis(1);

    private final Snapshots snapshots;
    private final Acknowledgements acknowledgements;
    private final Impairment impairment;
    private final Consumer<Throwable> onFault;
    private String transfer = "";
    private int nextPiece;

    SnapshotIntake(
            Snapshots snapshots,
            Acknowledgements acknowledgements,
            Impairment impairment,
            Consumer<Throwable> onFault) {
        this.snapshots = snapshots;
        this.acknowledgements = acknowledgements;
        this.impairment = impairment;
        this.onFault = onFault;
    }

    /** A piece that is in its turn and still cannot be stored is a fault of this member's disk. */
    InstallSnapshotReplyProto take(InstallSnapshotRequestProto request, RaftServer server, RaftServer.Division self)
            throws IOException {
        SnapshotChunkProto piece = request.getSnapshotChunk();
        boolean isFirst = piece.getRequestIndex() == 0;
        if (!isFirst && !(piece.getRequestId().equals(transfer) && piece.getRequestIndex() == nextPiece)) {
            throw new IOException("an earlier piece of this snapshot was refused");
        }
        makeWayFor(TermIndex.valueOf(piece.getTermIndex()), self);
        try {
            impairment.beforeSnapshot();
            if (isFirst) {
                // Ratis leaves behind what it had of each transfer that broke off.
                FileUtils.deleteFully(self.getRaftStorage().getStorageDir().getTmpDir());
            }
            InstallSnapshotReplyProto reply = server.installSnapshot(request);
            if (piece.getDone()) {
                snapshots.sync();
            }
            transfer = piece.getRequestId();
            nextPiece = piece.getRequestIndex() + 1;
            return reply;
        } catch (ServerNotReadyException busy) {
            throw busy;
        } catch (IOException e) {
            onFault.accept(e);
            throw e;
        }
    }

    /**
     * Ratis installs a snapshot as if the log ended before it, and drops the writes that are still queued. A snapshot's last
     * entry is committed: a log that has it needs no snapshot, and one that has another there is wrong from there on.
     */
    private void makeWayFor(TermIndex snapshotEnd, RaftServer.Division self) throws IOException {
        RaftLog log = self.getRaftLog();
        TermIndex last = log.getLastEntryTermIndex();
        if (self.getInfo().isLeader()
                || !acknowledgements.isIdle()
                || (last != null && last.getIndex() > log.getFlushIndex())) {
            throw new IOException("this member is still writing its log");
        }
        TermIndex own = log.getTermIndex(snapshotEnd.getIndex());
        if (snapshotEnd.equals(own)) {
            log.updateCommitIndex(snapshotEnd.getIndex(), snapshotEnd.getTerm(), false);
        } else if (own != null) {
            await(log.truncate(snapshotEnd.getIndex()), self);
        }
    }

    /** A log that closes leaves its queue of disk tasks unfinished, and Ratis then waits for this thread. */
    private static void await(CompletableFuture<Long> cut, RaftServer.Division self) throws IOException {
        while (!cut.isDone()) {
            if (!self.getInfo().isAlive()) {
                throw new IOException("this member has stopped");
            }
            LockSupport.parkNanos(CUT_POLL.toNanos());
        }
        cut.join();
    }
}
