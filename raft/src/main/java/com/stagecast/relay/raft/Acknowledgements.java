package com.stagecast.relay.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Has a follower tell its leader just what it has synced. Ratis answers from memory for an entry that it is sent again,
 * or that replaces one, and says nothing of an entry whose first reply was lost. It also acknowledges an entry to a leader
 * whose term has ended while the entry was being written (RATIS-2644).
 */
final class Acknowledgements {
    private static final Executor SOON = CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS);

    private final Consumer<Throwable> onFault;

    /** Ratis's replies so far. Until they are done, the log's flush index may count entries that have been replaced. */
    private volatile CompletableFuture<Void> writes = CompletableFuture.completedFuture(null);

    Acknowledgements(Consumer<Throwable> onFault) {
        this.onFault = onFault;
    }

    /** Takes each of Ratis's replies, in order, before the next request reaches the log. */
    CompletableFuture<AppendEntriesReplyProto> correct(
            AppendEntriesRequestProto request,
            CompletableFuture<AppendEntriesReplyProto> reply,
            RaftServer.Division self) {
        return onceSynced(request, reply, self.getRaftLog()).thenApply(it -> {
            long term = self.getInfo().getCurrentTerm();
            return isSuccess(it) && term > request.getLeaderTerm() ? refusal(it, term) : it;
        });
    }

    private static AppendEntriesReplyProto refusal(AppendEntriesReplyProto success, long term) {
        return success.toBuilder()
                .setServerReply(success.getServerReply().toBuilder().setSuccess(false))
                .setResult(AppendResult.NOT_LEADER)
                .setTerm(term)
                .setMatchIndex(RaftLog.INVALID_LOG_INDEX)
                .build();
    }

    private CompletableFuture<AppendEntriesReplyProto> onceSynced(
            AppendEntriesRequestProto request, CompletableFuture<AppendEntriesReplyProto> reply, RaftLog log) {
        if (request.getEntriesCount() == 0) {
            long previous = request.getPreviousLog().getIndex();
            return request.hasPreviousLog() && isIdle() && previous <= log.getFlushIndex()
                    ? reply.thenApply(it -> isSuccess(it)
                            ? it.toBuilder().setMatchIndex(previous).build()
                            : it)
                    : reply;
        }
        TermIndex last = TermIndex.valueOf(request.getEntriesList().getLast());
        writes = CompletableFuture.allOf(writes, reply).whenComplete((_, failure) -> {
            if (failure != null) {
                onFault.accept(failure);
            }
        });
        return writes.thenCompose(
                _ -> isSuccess(reply.join()) ? synced(last, log).thenCompose(_ -> reply) : reply);
    }

    /** Whether no leader's entries are on their way to the disk. */
    boolean isIdle() {
        return writes.state() == CompletableFuture.State.SUCCESS;
    }

    void awaitIdle(Duration limit) throws IOException {
        try {
            writes.get(limit.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(e);
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("this member is still writing its log", e);
        }
    }

    private static boolean isSuccess(AppendEntriesReplyProto reply) {
        return reply.getResult() == AppendResult.SUCCESS;
    }

    /** Ratis announces no sync. This waits only for entries that have replaced others. */
    private static CompletableFuture<Void> synced(TermIndex entry, RaftLog log) {
        if (entry.getIndex() <= log.getFlushIndex()) {
            return CompletableFuture.completedFuture(null);
        }
        return entry.equals(log.getTermIndex(entry.getIndex()))
                ? CompletableFuture.runAsync(() -> {}, SOON).thenCompose(_ -> synced(entry, log))
                : CompletableFuture.failedFuture(new IOException("a later leader has replaced " + entry));
    }
}
