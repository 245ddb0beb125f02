package com.stagecast.relay.raft;

import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedLog.Outcome;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.log.ReplicatedState.Testimony;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.gate.Gate;
import com.stagecast.relay.raft.gate.Memory;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Group;
import com.stagecast.relay.raft.net.GrpcLog;
import com.stagecast.relay.raft.net.Impairment;
import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.raft.store.Agreement;
import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.raft.store.DataDirectory;
import com.stagecast.relay.raft.store.Entry;
import com.stagecast.relay.raft.store.Repair;
import com.stagecast.relay.raft.store.Reseed;
import com.stagecast.relay.raft.store.UnusableDataException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's member of the registry or of its cell's directory. When its disk fails or fills up, the member leaves the
 * group and tries again by itself, so that the node's other roles carry on.
 */
public final class RaftMember implements ReplicatedLog.Opener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftMember.class);
    private static final long RETRY_MS = 2000;

    private final Env env;
    private final Keyring keys;
    private final Setup setup;
    private final Supplier<List<Member>> file;
    private final Counter faults;

    private final ExecutorService submitter;
    private final Proposals proposals;
    private final Consultations consultations;
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final CountDownLatch closing = new CountDownLatch(1);
    private volatile @Nullable Engine running;
    private volatile @Nullable Replica replica;
    private volatile @Nullable Thread keeper;

    /** The group is the seeds that have this role, and for a directory this cell. */
    public RaftMember(NodeContext context, Role role, InetAddress bind, Path directory) {
        this(context, role, bind, directory, Impairment.NONE);
    }

    public RaftMember(NodeContext context, Role role, InetAddress bind, Path directory, Impairment impairment) {
        this(
                context.env(),
                context.keys(),
                new Setup(
                        Group.of(context.self(), role),
                        context.self().name(),
                        Group.of(context.self(), role).membersAmong(context.seeds()),
                        false,
                        new InetSocketAddress(
                                bind, context.self().addressOf(role).port()),
                        directory,
                        context.env().counters(),
                        context.env()::nowNs,
                        impairment,
                        Setup.Tuning.STANDARD),
                () -> Group.of(context.self(), role).membersAmong(context.seeds()));
    }

    /** @param file the group according to the cluster file as it is now */
    RaftMember(Env env, Keyring keys, Setup setup, Supplier<List<Member>> file) {
        this.file = file;
        this.env = env;
        this.keys = keys;
        this.setup = setup;
        faults = setup.counters().get("log_faults_total"); // there from the start, so that an alert sees its first rise

        submitter = Executors.newSingleThreadExecutor(thread("submit").factory());
        consultations = new Consultations(env, setup, () -> running);
        proposals = new Proposals(env, () -> running, submitter, consultations);
    }

    /** Returns at once. The state is first touched by a task that is posted to its machine. */
    @Override
    public ReplicatedLog open(ReplicatedState state) {
        Replica opened = new Replica(env, state, failure);
        replica = opened;
        proposals.followReplica(opened);
        // Ratis registers with it just before it listens, and it is slow to make.
        thread("jmx").start(ManagementFactory::getPlatformMBeanServer);
        keeper = thread("upkeep").start(() -> keep(opened));
        return proposals;
    }

    /** Whether this member has caught up and knows of a leader. */
    public boolean isReady() {
        Engine engine = running;
        return engine != null && engine.isLed();
    }

    /** What else keeps it from serving, to follow its name in a sentence, or the empty text. */
    public String trouble() {
        Engine engine = running;
        return engine == null ? "" : engine.trouble();
    }

    /** Completes if the member has stopped for a cause that only an operator can remove. */
    public CompletableFuture<Throwable> failure() {
        return failure;
    }

    private void keep(Replica state) {
        ExitUtils.disableSystemExit();
        GrpcLog.silence();
        try {
            do {
                try {
                    Memory memory = isAway(state) ? Memory.NONE : live(state, Memory.NONE);
                    while (closing.getCount() > 0 && !isAway(state)) {
                        LOG.info(
                                "{} reconnects to {}",
                                setup.name(),
                                setup.group().name());
                        memory = live(state, memory);
                    }
                } catch (UnusableDataException | BindException e) {
                    throw e;

                } catch (IOException | RuntimeException e) {
                    LOG.error(
                            "{} leaves {} and will try again: {}",
                            setup.name(),
                            setup.group().name(),
                            rootCause(e));
                    faults.increment();
                }
            } while (!closing.await(RETRY_MS, TimeUnit.MILLISECONDS));
        } catch (IOException | InterruptedException | RuntimeException | Error e) {
            failure.complete(e);
        }
    }

    /**
     * Returns when this member is closed, when it has left a history that is replaced, when the cluster file changes while it
     * waits, when it is let found its group, or when the keys have changed, which no connection that is open may outlive.
     */
    private Memory live(Replica state, Memory memory) throws IOException, InterruptedException {
        boolean letFound = proposals.isLetFound();
        List<Member> listed = file.get();
        Setup setup = this.setup.renewed(listed, state.appliedIndex() >= 0, letFound);
        KeySet keysInForce = keys.current();

        try (DataDirectory directory = DataDirectory.open(setup.path(), setup.group())) {
            directory.claimFor(keysInForce);
            if (!state.admits(directory.level())) {
                return Memory.NONE;
            }
            proposals.followAgreement(directory::agreement);
            Found disk = repair(setup, directory);
            Gate gate = memory.gateFor(disk.last(), setup.tuning().gate());
            boolean standsBy = disk.members().equals(List.of(setup.name()))
                    && setup.seeds().size() > 1;
            requireFreePort();
            try (Engine engine = new Engine(
                    setup,
                    gate,
                    standsBy,
                    keys.identity(),
                    directory,
                    state,
                    proposals,
                    consultations,
                    unconfirmed -> backup(state, unconfirmed))) {
                engine.start();
                running = engine;
                if (closing.getCount() > 0) {
                    new Upkeep(setup, engine, state, directory)
                            .run(() -> keys.current().equals(keysInForce)
                                    && (gate.isCaughtUp() || listed.equals(file.get()))
                                    && letFound == proposals.isLetFound()
                                    && !isAway(state));
                }
                if (closing.getCount() > 0 && engine.fault.isDone()) {
                    Throwable fault = engine.fault.join();
                    throw fault instanceof UnusableDataException lasting ? lasting : new IOException(fault);
                }
                if (closing.getCount() == 0) {
                    return Memory.NONE;
                }
                Memory known = engine.retire();
                return engine.turnover.finish() ? Memory.NONE : known;
            } finally {
                running = null;
                setup.counters().get("log_caught_up").set(0);
                setup.counters().get("log_leads").set(0);
            }
        }
    }

    /** A member whose build is too old or too new neither votes nor touches its files. */
    private boolean isAway(Replica state) {
        return proposals.isAside() || state.unreadableLevel() > 0;
    }

    /** It keeps no snapshot in memory. */
    private record Found(TermIndex last, List<String> members) {}

    private static Found repair(Setup setup, DataDirectory directory) throws IOException {
        Repair.Contents contents = Repair.run(directory);
        for (String finding : contents.findings()) {
            LOG.warn("{} of {} found damage: {}", setup.name(), setup.group().name(), finding);
            setup.counters().get("log_damaged_files_total").increment();
        }
        if (contents.last().equals(Standing.NOTHING)) {
            directory.markRefilling();
            directory.note(Agreement.AGREES);
        }
        if (directory.isDamaged() && setup.seeds().size() == 1 && !new Reseed(directory).isPending()) {
            throw new UnusableDataException(
                    setup.path() + " is damaged and has no other member to catch up from: use "
                            + "`stagecast records restore`, or `stagecast records recover --accept-loss` to go on with what is left");
        }
        return new Found(contents.last(), contents.members());
    }

    /** Ratis would bury the cause. */
    private void requireFreePort() throws IOException {
        try (ServerSocket probe = new ServerSocket()) {
            probe.setReuseAddress(true);
            probe.bind(setup.bind());
        } catch (BindException e) {
            throw new BindException("cannot listen on TCP " + setup.bind() + ": " + e.getMessage());
        }
    }

    private CompletableFuture<ByteString> backup(Replica state, boolean unconfirmed) {
        CompletableFuture<Void> barrier = new CompletableFuture<>();
        String group = setup.group().name();
        env.post(() -> {
            Supplier<Testimony> testimony = state.testForLoss();
            proposals.submit(Entry.BARRIER, new byte[0], outcome -> {
                if (!(outcome instanceof Outcome.Applied)) {
                    barrier.completeExceptionally(new IOException(setup.name() + GroupAdmin.DOES_NOT_LEAD));
                } else if (state.isBlank()) {
                    barrier.completeExceptionally(new IOException(group + " has no records to back up"));
                } else if (testimony.get() == Testimony.NONE && !unconfirmed) {
                    String lack = setup.group().role() == Role.REGISTRY
                            ? " hears no broker"
                            : " has not heard from all its voice servers";
                    barrier.completeExceptionally(new IOException(group + lack + GroupAdmin.UNCONFIRMED));
                } else if (testimony.get() == Testimony.LACKING) {
                    barrier.completeExceptionally(new IOException(group
                            + " lacks records that other nodes have had, so it gives no backup: use"
                            + " `stagecast records restore` or `recover`"));
                } else {
                    barrier.complete(null);
                }
            });
        });
        return barrier.thenCompose(_ -> state.capture()).thenApplyAsync(this::archive, Thread::startVirtualThread);
    }

    private ByteString archive(Replica.Capture capture) {
        try {
            return new Archive(
                            setup.group().name(),
                            capture.level(),
                            Archive.Origin.UNKNOWN,
                            new byte[0],
                            capture.state(),
                            List.of())
                    .encode();
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }

    private static String rootCause(Throwable failure) {
        return failure.getCause() == null ? failure.toString() : rootCause(failure.getCause());
    }

    private Thread.Builder thread(String job) {
        return Thread.ofPlatform().daemon().name(setup.name() + "-log-" + job);
    }

    /** Returns when the port and the directory are free. */
    @Override
    public void close() {
        closing.countDown();
        Replica state = replica;
        Engine engine = running;
        Thread thread = keeper;
        if (state != null) {
            state.close();
        }
        if (engine != null) {
            engine.fault.complete(new IOException("closed"));
        }
        try {
            if (thread != null) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        submitter.shutdown();
    }
}
