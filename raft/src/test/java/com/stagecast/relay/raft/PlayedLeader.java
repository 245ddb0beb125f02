package com.stagecast.relay.raft;

import com.stagecast.relay.raft.net.GroupTls;
import com.stagecast.relay.raft.net.Member;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.NetUtils;
import org.apache.ratis.util.ProtoUtils;

/** A leader's stream of entries to one follower, on which a test sends what it likes. */
final class PlayedLeader implements StreamObserver<AppendEntriesReplyProto>, AutoCloseable {
    private final String name;
    private final Member follower;
    private final long term;
    private final ManagedChannel channel;
    private final StreamObserver<AppendEntriesRequestProto> stream;
    private final Map<Long, CompletableFuture<AppendEntriesReplyProto>> replies = new ConcurrentHashMap<>();

    PlayedLeader(String name, Member follower, long term) throws Exception {
        this.name = name;
        this.follower = follower;
        this.term = term;
        channel = NettyChannelBuilder.forAddress(NetUtils.createSocketAddr(follower.address()))
                .sslContext(GrpcUtil.buildSslContextForClient(GroupTls.of(
                        TestMember.identity(TestMember.CLUSTER_KEY, name, TestMember.GROUP), TestMember.GROUP)))
                .build();
        stream = RaftServerProtocolServiceGrpc.newStub(channel).appendEntries(this);
    }

    /** Sends this many entries of its term. None is a heartbeat. */
    CompletableFuture<AppendEntriesReplyProto> append(TermIndex previous, int entries) {
        long call = replies.size();
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(envelope(call))
                .setLeaderTerm(term)
                .setPreviousLog(previous.toProto());
        for (int i = 1; i <= entries; i++) {
            request.addEntries(LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(previous.getIndex() + i)
                    .setMetadataEntry(MetadataProto.getDefaultInstance()));
        }
        CompletableFuture<AppendEntriesReplyProto> reply = new CompletableFuture<>();
        replies.put(call, reply);
        stream.onNext(request.build());
        return reply;
    }

    /** Returns when the follower has taken in all that was sent, which it does in order. */
    AppendEntriesReplyProto heartbeat(TermIndex previous) {
        return append(previous, 0).join();
    }

    /** Tells the follower to stand for election at once. */
    void handOver(TermIndex last) {
        var _ = RaftServerProtocolServiceGrpc.newBlockingStub(channel)
                .startLeaderElection(StartLeaderElectionRequestProto.newBuilder()
                        .setServerRequest(envelope(0))
                        .setLeaderLastEntry(last.toProto())
                        .build());
    }

    /** Sends a snapshot of one empty piece. */
    InstallSnapshotResult offerSnapshot(TermIndex end) throws Exception {
        var call = RaftServerProtocolServiceGrpc.newBlockingV2Stub(channel).installSnapshot();
        call.write(InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(envelope(0))
                .setLeaderTerm(term)
                .setSnapshotChunk(InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                        .setTermIndex(end.toProto())
                        .setDone(true))
                .build());
        return call.read().getResult();
    }

    private RaftRpcRequestProto.Builder envelope(long call) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(name))
                .setReplyId(ByteString.copyFromUtf8(follower.name()))
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(TestMember.GROUP.id()))
                .setCallId(call);
    }

    @Override
    public void onNext(AppendEntriesReplyProto reply) {
        replies.get(reply.getServerReply().getCallId()).complete(reply);
    }

    @Override
    public void onError(Throwable failure) {
        replies.values().forEach(reply -> reply.completeExceptionally(failure));
    }

    @Override
    public void onCompleted() {}

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
