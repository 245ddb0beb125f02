package com.stagecast.relay.raft;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.jspecify.annotations.Nullable;

/** Notices when a leader's stream of entries breaks off, which it does the moment that the leader's process dies. */
final class HangUps implements ServerInterceptor {
    private final Semaphore news = new Semaphore(0);
    private @Nullable Object openStream;
    private long term = -1;

    /** Whether the leader of a term has hung up, and not called again. */
    synchronized boolean hasHungUp(long leaderTerm) {
        return openStream == null && term == leaderTerm;
    }

    /** Sleeps, but not past a hang-up. */
    void await(long millis) throws InterruptedException {
        if (news.tryAcquire(millis, TimeUnit.MILLISECONDS)) {
            news.drainPermits();
        }
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> stream, Metadata headers, ServerCallHandler<Q, A> next) {
        return new SimpleForwardingServerCallListener<>(next.startCall(stream, headers)) {
            @Override
            public void onMessage(Q message) {
                if (message instanceof AppendEntriesRequestProto append) {
                    onAppend(stream, append.getLeaderTerm());
                }
                super.onMessage(message);
            }

            @Override
            public void onCancel() {
                onBroken(stream);
                super.onCancel();
            }
        };
    }

    private synchronized void onAppend(Object stream, long leaderTerm) {
        if (leaderTerm >= term) {
            term = leaderTerm;
            openStream = stream;
        }
    }

    private synchronized void onBroken(Object stream) {
        if (stream.equals(openStream)) {
            openStream = null;
            news.release();
        }
    }
}
