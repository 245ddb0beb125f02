package com.stagecast.relay.raft;

import com.stagecast.relay.raft.net.Impairment;
import com.stagecast.relay.raft.net.Member;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's gRPC transport with the {@link Checkpoint} spliced in. This leans on Ratis's implementation classes, so its
 * version is pinned, and the tests of lost disks must pass before it is raised.
 */
final class Transport implements ServerFactory {
    private final GrpcFactory grpc;
    private final Checkpoint checkpoint;
    private final Impairment impairment;
    private final Consumer<Throwable> onFault;
    private final Map<RaftPeerId, LogAppender> appenders = new ConcurrentHashMap<>();
    private final Set<RaftPeerId> redialling = ConcurrentHashMap.newKeySet();
    private volatile @Nullable GrpcServicesImpl services;

    Transport(Parameters parameters, Checkpoint checkpoint, Impairment impairment, Consumer<Throwable> onFault) {
        this.grpc = new GrpcFactory(parameters);
        this.checkpoint = checkpoint;
        this.impairment = impairment;
        this.onFault = onFault;
    }

    @Override
    public RpcType getRpcType() {
        return new GatedGrpc();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        RaftServer inbound = proxy(RaftServer.class, (method, arguments) -> switch (method.getName()) {
            case "requestVote" -> checkpoint.vote((RequestVoteRequestProto) arguments[0], server);
            case "appendEntriesAsync" -> append((AppendEntriesRequestProto) arguments[0], server);
            case "installSnapshot" -> checkpoint.install((InstallSnapshotRequestProto) arguments[0], server);
            case "startLeaderElection" -> checkpoint.stand((StartLeaderElectionRequestProto) arguments[0], server);
            default -> method.invoke(server, arguments);
        });
        services = (GrpcServicesImpl) grpc.newRaftServerRpc(inbound);
        return proxy(RaftServerRpc.class, (method, arguments) -> switch (method.getName()) {
            case "requestVote" -> askForVote((RequestVoteRequestProto) arguments[0]);
            case "addRaftPeers" -> {
                Collection<?> peers =
                        arguments[0] instanceof RaftPeer[] array ? List.of(array) : (Collection<?>) arguments[0];
                services()
                        .addRaftPeers(peers.stream()
                                .map(peer -> Member.of((RaftPeer) peer)
                                        .routedBy(impairment)
                                        .toPeer())
                                .toList());
                yield null;
            }
            default -> method.invoke(services(), arguments);
        });
    }

    /** Ratis backs over entries that conflict one at a time, with a pause for each. This skips all that a leader can leave. */
    private CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request, RaftServer server)
            throws IOException {
        return checkpoint.append(request, server).thenApply(reply -> {
            long next = reply.getNextIndex();
            boolean conflict = reply.getResult() == AppendResult.INCONSISTENCY
                    && request.hasPreviousLog()
                    && next == request.getPreviousLog().getIndex();
            long skipTo = Math.max(reply.getFollowerCommit() + 1, next - Proposals.MAX_IN_FLIGHT);
            return conflict && skipTo < next
                    ? reply.toBuilder().setNextIndex(skipTo).build()
                    : reply;
        });
    }

    private RequestVoteReplyProto askForVote(RequestVoteRequestProto request) throws IOException {
        try {
            return checkpoint.askForVote(request, services());
        } catch (StatusRuntimeException e) {
            Status.Code code = e.getStatus().getCode();
            if (code == Status.Code.UNAVAILABLE || code == Status.Code.DEADLINE_EXCEEDED) {
                redial(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
            }
            throw e;
        }
    }

    /** Drops a connection, since gRPC and TCP would both back off for minutes from a peer that has been away. */
    void redial(RaftPeerId peer) {
        if (redialling.add(peer)) {
            Thread.startVirtualThread(() -> {
                try {
                    services().getProxies().resetProxy(peer);
                } finally {
                    redialling.remove(peer);
                }
            });
        }
    }

    /** Empty unless this member leads. */
    List<FollowerInfo> followers() {
        Collection<LogAppender> all = appenders.values();
        return all.stream()
                .filter(LogAppender::isRunning)
                .map(LogAppender::getFollower)
                .toList();
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
        LogAppender appender = new Appender(server, leader, follower, impairment, onFault) {
            // Ratis casts the server's own, which is a proxy. It asks before any field of an appender is set.
            @Override
            public GrpcServicesImpl getServerRpc() {
                return services();
            }
        };
        appenders.put(follower.getId(), appender);
        return appender;
    }

    private GrpcServicesImpl services() {
        return Objects.requireNonNull(services);
    }

    private interface Handler {
        @Nullable
        Object handle(Method method, Object[] arguments) throws IOException, ReflectiveOperationException;
    }

    private static <T> T proxy(Class<T> type, Handler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (self, method, args) -> {
            try {
                return handler.handle(method, args);
            } catch (InvocationTargetException e) {
                throw Objects.requireNonNullElse(e.getCause(), e);
            }
        }));
    }
}
