package com.stagecast.relay.raft;

import static com.stagecast.relay.raft.TestGroup.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.stagecast.relay.raft.net.Impairment;
import com.stagecast.relay.raft.store.DataDirectory;
import com.stagecast.relay.raft.store.Entry;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.AwaitToRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A member's log closes whatever its other threads are doing. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@RealTime
class StoppingTest {
    private static final int SEGMENTS = 8;

    /** More than a machine may have queued. */
    private static final int BACKLOG = 100;

    @TempDir
    Path root;

    @Test
    void closesWhileItsCacheIsAboutToBeTrimmed() throws Exception {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            TestMember member = group.leader();
            CompletableFuture<Void> mayCompact = new CompletableFuture<>();
            member.onSnapshot = mayCompact::join;
            for (int i = 0; i < SEGMENTS; i++) {
                group.write("x".repeat(TestGroup.SEGMENT_BYTES * 2 / 3));
            }
            RaftLog log = engineOf(member).log();
            var lock = (ReentrantReadWriteLock) Internals.field(RaftLogBase.class, log, "lock");
            var trimmer = (AwaitToRun) Internals.field(log, "cacheEviction");

            lock.writeLock().lock();
            try {
                for (long index = 0; index < log.getNextIndex(); index++) {
                    assertThat(log.get(index)).isNotNull();
                }
                await("the trimmer to want the lock", () -> {
                    trimmer.signal();
                    return Thread.getAllStackTraces().keySet().stream()
                            .anyMatch(it -> it.getName().contains("cacheEviction") && lock.hasQueuedThread(it));
                });
                log.close();
            } finally {
                lock.writeLock().unlock();
                mayCompact.complete(null);
            }
            group.stop(member.name);

            group.startAll();
            assertThat(group.settledLines()).hasSizeGreaterThan(SEGMENTS);
        }
    }

    @Test
    void comesBackFromADiskThatFailsWhileItsMachineIsBehind() throws Exception {
        try (TestGroup group = new TestGroup(root, 1).startAll()) {
            TestMember member = group.write("first");
            Engine engine = engineOf(member);
            Object ratis = Internals.field(Internals.field(engine, "division"), "state");
            Object updater = ((Supplier<?>) Internals.field(ratis, "stateMachineUpdater")).get();
            var stopIndex = (AtomicReference<?>) Internals.field(updater, "stopIndex");
            CompletableFuture<Void> mayGoOn = new CompletableFuture<>();
            member.consult(_ -> mayGoOn.join());
            try {
                long last = engine.log().getNextIndex() + 2 * BACKLOG;
                await("a backlog", () -> {
                    for (long index = engine.log().getNextIndex(); index <= last; index++) {
                        var _ = append(engine, "line");
                    }
                    return engine.log().getLastCommittedIndex() >= last;
                });
                long term = engine.info().getCurrentTerm();
                member.diskIsFull = true;
                await("the member to stop", () -> {
                    if (!engine.fault.isDone()) {
                        var _ = append(engine, "too much");
                    }
                    // A write of a new term fails without closing the log.
                    return stopIndex.get() != null
                            && (!engine.log().isOpened() || engine.info().getCurrentTerm() > term);
                });
            } finally {
                member.diskIsFull = false;
                mayGoOn.complete(null);
            }

            assertThat(group.settledLines()).filteredOn("line"::equals).hasSizeGreaterThan(BACKLOG);
        }
    }

    @Test
    void waitsForNoCutThatAClosedLogWillNeverMake() throws IOException {
        TermIndex own = TermIndex.valueOf(1, 5);
        RaftLog log = answering(
                RaftLog.class,
                Map.of(
                        "getLastEntryTermIndex",
                        own,
                        "getFlushIndex",
                        own.getIndex(),
                        "getTermIndex",
                        own,
                        "truncate",
                        new CompletableFuture<Long>()));
        DivisionInfo closing = answering(DivisionInfo.class, Map.of("isLeader", false, "isAlive", false));
        RaftServer.Division self = answering(RaftServer.Division.class, Map.of("getRaftLog", log, "getInfo", closing));
        InstallSnapshotRequestProto piece = InstallSnapshotRequestProto.newBuilder()
                .setSnapshotChunk(SnapshotChunkProto.newBuilder()
                        .setTermIndex(TermIndex.valueOf(2, own.getIndex()).toProto()))
                .build();
        try (DataDirectory directory = DataDirectory.open(root, TestMember.GROUP)) {
            SnapshotIntake intake =
                    new SnapshotIntake(directory.snapshots(), new Acknowledgements(_ -> {}), Impairment.NONE, _ -> {});

            assertThatIOException()
                    .isThrownBy(() -> intake.take(piece, answering(RaftServer.class, Map.of()), self))
                    .withMessageContaining("has stopped");
        }
    }

    /** Past the machine, which stands still. A log that is closed only fails the result. */
    private static CompletableFuture<?> append(Engine engine, String line) {
        return CompletableFuture.completedFuture(Entry.COMMAND.with(line.getBytes(UTF_8)))
                .thenCompose(entry -> engine.append(ClientId.randomId(), 0, entry));
    }

    private static Engine engineOf(TestMember member) throws ReflectiveOperationException {
        return (Engine) Internals.field(member.member, "running");
    }

    private static <T> T answering(Class<T> type, Map<String, Object> byMethod) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> byMethod.get(method.getName())));
    }
}
