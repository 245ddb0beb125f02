package com.stagecast.relay.raft;

import com.stagecast.relay.raft.gate.Gate;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Impairment;
import com.stagecast.relay.raft.store.Snapshots;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.protocol.TermIndex;

/** Puts each of Raft's calls to the {@link Gate}. A call that it stops fails as if the member were down. */
final class Checkpoint {
    private final Gate gate;
    /** In nanoseconds. It counts the time for which the machine was suspended, or a vote could outlive its life. */
    private final LongSupplier clock;

    private final LongSupplier historyStart;
    private final BooleanSupplier isOutvoted;

    private final Impairment impairment;
    private final Acknowledgements acknowledgements;
    private final SnapshotIntake intake;
    /** Ratis lets go of its own lock between checking an append and making it, so a vote or an election could slip in. */
    private final Object inbound = new Object();

    /** The threads that are waiting for a vote, each with its term. Ratis makes new ones for each round. */
    private final Map<Thread, Long> asking = new ConcurrentHashMap<>();

    private final AtomicLong votesAsked = new AtomicLong();
    private long electionTerm;
    private long electionStartNs;

    Checkpoint(
            Gate gate,
            LongSupplier clock,
            LongSupplier historyStart,
            BooleanSupplier isOutvoted,
            Impairment impairment,
            Snapshots snapshots,
            Consumer<Throwable> onFault) {
        this.gate = gate;
        this.clock = clock;
        this.historyStart = historyStart;
        this.isOutvoted = isOutvoted;

        this.impairment = impairment;
        acknowledgements = new Acknowledgements(onFault);
        intake = new SnapshotIntake(snapshots, acknowledgements, impairment, onFault);
    }

    RequestVoteReplyProto askForVote(RequestVoteRequestProto request, RaftServerProtocol voter) throws IOException {
        votesAsked.incrementAndGet();
        if (isOutvoted.getAsBoolean()) {
            throw new IOException("this member's records differ from the majority's");
        }
        long startNs = request.getPreVote() ? clock.getAsLong() : startOfElection(request.getCandidateTerm());
        impairment.beforeExchange(request.getServerRequest().getReplyId().toStringUtf8());
        checkVote(request);
        // A leader counts itself by its flush index.
        acknowledgements.awaitIdle(Gate.VOTE_LIFE);
        RequestVoteReplyProto reply;
        asking.put(Thread.currentThread(), request.getCandidateTerm());
        try {
            reply = voter.requestVote(request);
        } finally {
            asking.remove(Thread.currentThread());
        }
        if (clock.getAsLong() - startNs > Gate.VOTE_LIFE.toNanos()) {
            throw new IOException("the vote came too late to count");
        }
        // Ratis would ignore a voter with an empty log, which would leave a restored group without a leader. It would
        // also shut down on the word of a leader that does not list it yet. The gate decides both.
        return reply.toBuilder().clearLastEntry().clearShouldShutdown().build();
    }

    long votesAsked() {
        return votesAsked.get();
    }

    private synchronized long startOfElection(long term) throws IOException {
        if (term < electionTerm) {
            throw new IOException("a later election has begun");
        }
        if (term > electionTerm) {
            electionTerm = term;
            electionStartNs = clock.getAsLong();
        }
        return electionStartNs;
    }

    RequestVoteReplyProto vote(RequestVoteRequestProto request, RaftServer self) throws IOException {
        hear(request.getServerRequest(), request.getCandidateLastEntry().getIndex());
        checkVote(request);
        Enfranchisement.grant(division(self));
        if (!request.getPreVote()) {
            // Ratis answers only once its own campaign has ended, which would wait for a member that is frozen.
            asking.forEach((thread, term) -> {
                if (term < request.getCandidateTerm()) {
                    thread.interrupt();
                }
            });
        }
        synchronized (inbound) {
            return self.requestVote(request);
        }
    }

    /** An election that is forced, unlike one that a timer starts, would not wait for an append that is being taken in. */
    StartLeaderElectionReplyProto stand(StartLeaderElectionRequestProto request, RaftServer self) throws IOException {
        synchronized (inbound) {
            return self.startLeaderElection(request);
        }
    }

    private void checkVote(RequestVoteRequestProto request) throws IOException {
        TermIndex last = TermIndex.valueOf(request.getCandidateLastEntry());
        if (!gate.allowsVote(
                request.getPreVote(), request.getCandidateTerm(), last.getTerm() == 0 ? Standing.NOTHING : last)) {
            throw new IOException("the gate allows no such vote");
        }
    }

    CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request, RaftServer self)
            throws IOException {
        RaftRpcRequestProto call = request.getServerRequest();
        hear(
                call,
                request.hasPreviousLog()
                        ? request.getPreviousLog().getIndex()
                        : Turnover.startIn(request.getLeaderTerm()));
        if (request.getLeaderTerm() >= gate.minimumTerm()) {
            synchronized (inbound) {
                return acknowledgements.correct(request, self.appendEntriesAsync(request), division(self));
            }
        }
        // As the member would have answered had it remembered its term. The leader then steps down.
        return CompletableFuture.completedFuture(AppendEntriesReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setRequestorId(call.getRequestorId())
                        .setReplyId(call.getReplyId())
                        .setRaftGroupId(call.getRaftGroupId())
                        .setCallId(call.getCallId()))
                .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                .setTerm(gate.minimumTerm())
                .setIsHearbeat(request.getEntriesCount() == 0)
                .build());
    }

    InstallSnapshotReplyProto install(InstallSnapshotRequestProto request, RaftServer self) throws IOException {
        hear(
                request.getServerRequest(),
                request.getSnapshotChunk().getTermIndex().getIndex());
        if (request.getLeaderTerm() < gate.minimumTerm()) {
            throw new IOException("the sender no longer leads");
        }
        synchronized (inbound) {
            return intake.take(request, self, division(self));
        }
    }

    private static RaftServer.Division division(RaftServer self) throws IOException {
        return self.getDivision(self.getGroupIds().iterator().next());
    }

    /** A member of a history that was replaced must not learn this one's term, with which it could depose its leader. */
    private void hear(RaftRpcRequestProto call, long callersIndex) throws IOException {
        impairment.beforeExchange(call.getRequestorId().toStringUtf8());
        if (Math.max(0, callersIndex) < historyStart.getAsLong()) {
            throw new IOException("the caller's records have been replaced");
        }

        if (!gate.hasFloor()) {
            throw new IOException("this member is waiting for " + gate.waitingFor());
        }
    }
}
