package com.stagecast.relay.raft.net;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.util.NetUtils;

/** Makes {@link Call}s to the members of one group, over connections that it keeps until it is closed. */
public final class Caller implements AutoCloseable {
    private static final int MAX_REPLY_BYTES = 1 << 30;
    private static final long KEEP_ALIVE_S = 10;

    private final SslContext tls;
    private final Map<Member, ManagedChannel> channels = new HashMap<>();
    private boolean closed;

    public Caller(GrpcTlsConfig tls) {
        this.tls = GrpcUtil.buildSslContextForClient(tls);
    }

    public CompletableFuture<byte[]> call(Member member, Call call, byte[] request, Duration limit) {
        return fetch(member, call, request, limit).thenApply(ByteString::toByteArray);
    }

    /** For an answer that may be large. */
    public synchronized CompletableFuture<ByteString> fetch(Member member, Call call, byte[] request, Duration limit) {
        if (closed) {
            return CompletableFuture.failedFuture(new IOException("the connections are closed"));
        }
        ManagedChannel channel = channels.computeIfAbsent(member, this::connect);
        // Left alone, gRPC waits up to two minutes before it tries again a member that was down.
        channel.resetConnectBackoff();
        CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(limit.toNanos(), TimeUnit.NANOSECONDS);
        CompletableFuture<ByteString> reply = new CompletableFuture<>();
        ClientCalls.asyncUnaryCall(
                channel.newCall(call.method(), options), ByteString.copyFrom(request), new StreamObserver<>() {
                    @Override
                    public void onNext(ByteString bytes) {
                        reply.complete(bytes);
                    }

                    @Override
                    public void onError(Throwable failure) {
                        reply.completeExceptionally(failure);
                    }

                    @Override
                    public void onCompleted() {}
                });
        return reply;
    }

    private ManagedChannel connect(Member member) {
        return NettyChannelBuilder.forAddress(NetUtils.createSocketAddr(member.address()))
                .sslContext(tls)
                .maxInboundMessageSize(MAX_REPLY_BYTES)
                .keepAliveTime(KEEP_ALIVE_S, TimeUnit.SECONDS)
                .keepAliveTimeout(KEEP_ALIVE_S, TimeUnit.SECONDS)
                .directExecutor()
                .build();
    }

    @Override
    public synchronized void close() {
        closed = true;
        channels.values().forEach(ManagedChannel::shutdownNow);
        channels.clear();
    }
}
