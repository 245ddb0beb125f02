package com.stagecast.relay.raft;

import com.stagecast.relay.core.log.ReplicatedLog.Outcome;
import com.stagecast.relay.raft.gate.Gate;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.raft.store.Reseed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A replica group in this process, on real sockets and files. */
final class TestGroup implements AutoCloseable {
    static final int SEGMENT_BYTES = 32 << 10;

    /** Only so that a broken test ends. */
    private static final Duration FOR_EVER = Duration.ofSeconds(90);

    private static final int MOST_TRIES = 20;

    /** UDP sockets that stay open, so that no test of any process draws the same number again. */
    private static final Set<DatagramSocket> CLAIMS = ConcurrentHashMap.newKeySet();

    /** The cluster file. */
    final List<Member> seeds = new ArrayList<>();

    private final Path root;
    private final Setup.Tuning tuning;
    private final Map<String, TestMember> running = new TreeMap<>();
    private final Set<String> isolated = ConcurrentHashMap.newKeySet();

    TestGroup(Path root, int size) {
        this(root, size, Gate::new);
    }

    TestGroup(Path root, int size, Supplier<Gate> gate) {
        this.root = root;
        this.tuning = new Setup.Tuning(SEGMENT_BYTES, 2 * SEGMENT_BYTES, gate);
        for (int i = 0; i < size; i++) {
            seeds.add(newMember("m" + i));
        }
    }

    /** On a free port below those that the kernel gives to clients, so that it is still free after a restart. */
    static Member newMember(String name) {
        while (true) {
            int port = ThreadLocalRandom.current().nextInt(30_000, 32_768);
            try {
                CLAIMS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
                return new Member(name, "127.0.0.1:" + port);
            } catch (BindException inUse) {
                // Draw again.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    List<String> names() {
        return seeds.stream().map(Member::name).toList();
    }

    Path disk(String name) {
        return root.resolve(name);
    }

    TestMember get(String name) {
        return running.get(name);
    }

    TestMember start(String name) {
        return start(name, seeds);
    }

    /** With a cluster file of its own. */
    TestMember start(String name, List<Member> file) {
        Member self = seeds.get(names().indexOf(name));
        TestMember member = new TestMember(
                self,
                List.copyOf(file),
                disk(name),
                tuning,
                peer -> isolated.contains(name) || isolated.contains(peer));
        running.put(name, member);
        return member;
    }

    TestGroup startAll() {
        names().stream().filter(name -> !running.containsKey(name)).forEach(this::start);
        awaitReady();
        return this;
    }

    /** Grows a group of one to three, in the only way that there is. */
    void growByRecovery() throws IOException {
        stopAll();
        seeds.addAll(List.of(newMember("m1"), newMember("m2")));
        Reseed.recover(disk("m0"), TestMember.GROUP, false);
        startAll();
    }

    void awaitReady() {
        await(
                "all to be ready",
                () -> running.values().stream().filter(TestGroup::isReady).count() == running.size());
    }

    /** A member that has stopped for good, as on a port that is taken, logs nothing. */
    private static boolean isReady(TestMember it) {
        if (it.member.failure().isDone()) {
            throw new AssertionError(
                    it.name + " has stopped", it.member.failure().join());
        }
        return it.member.isReady();
    }

    void stop(String name) {
        running.remove(name).close();
    }

    void stopAll() {
        running.values().parallelStream().forEach(TestMember::close);
        running.clear();
    }

    void isolate(String name) {
        isolated.add(name);
    }

    void reconnect(String name) {
        isolated.remove(name);
    }

    Optional<TestMember> findLeader() {
        return running.values().stream()
                .filter(it -> !isolated.contains(it.name) && it.leads())
                .findAny();
    }

    TestMember leader() {
        List<TestMember> found = new ArrayList<>();
        await("a leader", () -> findLeader().map(found::add).orElse(false));
        return found.getFirst();
    }

    List<String> othersThan(String name) {
        return names().stream().filter(other -> !other.equals(name)).toList();
    }

    /** Returns the member that acknowledged it. An unknown outcome is retried, so a line may appear twice. */
    TestMember write(String command) {
        List<TestMember> found = new ArrayList<>();
        await(command + " to commit", () -> {
            TestMember leader = leader();
            return leader.submit(command).join() instanceof Outcome.Applied && found.add(leader);
        });
        return found.getFirst();
    }

    /** Writes until every member that is up has compacted its log past all that came before. */
    void writeUntilCompacted() {
        writeUntilCompacted(SEGMENT_BYTES / 2);
    }

    /** A snapshot is due once the log is as large as the last one, so a large state needs more ballast in each write. */
    void writeUntilCompacted(int ballastBytes) {
        Map<TestMember, Long> before = new HashMap<>();
        running.values().forEach(it -> before.put(it, it.counter("log_snapshots_total")));
        await("compaction", () -> {
            write("ballast " + "x".repeat(ballastBytes));
            return before.entrySet().stream()
                    .allMatch(it -> it.getKey().counter("log_snapshots_total") > it.getValue() + 2);
        });
    }

    /** The lines on which all running members agree, once they have applied everything. */
    List<String> settledLines() {
        write("settled");
        await(
                "all to agree",
                () -> running.values().stream()
                                .map(TestMember::lines)
                                .distinct()
                                .count()
                        == 1);
        return running.values().iterator().next().lines();
    }

    GroupAdmin admin() {
        return admin(seeds);
    }

    private static GroupAdmin admin(List<Member> file) {
        return new GroupAdmin(
                TestMember.identity(TestMember.CLUSTER_KEY, "operator", TestMember.GROUP),
                TestMember.GROUP,
                List.copyOf(file));
    }

    /** An election fails the command, which is then given again, as an operator would. Nothing else excuses a failure. */
    void setMembers() throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        OptionalLong term = leadersTerm();
        while (true) {
            try (GroupAdmin admin = admin()) {
                admin.setMembers();
                return;
            } catch (IOException refused) {
                if ((term.isPresent() && term.equals(leadersTerm()))
                        || System.nanoTime() - startNs > FOR_EVER.toNanos()) {
                    throw refused;
                }
                Thread.sleep(200);
            }
        }
    }

    /** Asks all that run, since the leader may be a member that the cluster file has dropped. */
    private OptionalLong leadersTerm() {
        List<Member> all = running.values().stream().map(it -> it.self).toList();
        try (GroupAdmin admin = admin(all)) {
            return admin.status().stream()
                    .filter(Standing::leads)
                    .mapToLong(Standing::term)
                    .max();
        }
    }

    List<Standing> status() {
        try (GroupAdmin admin = admin()) {
            return admin.status();
        }
    }

    /** Whether a leader comes out of several elections' time. A slow machine can only make this wrongly false. */
    boolean electsSoon() {
        return within(Duration.ofSeconds(4), () -> findLeader().isPresent());
    }

    /** Returns false if an election that the test did not cause has spoilt it. */
    interface Trial {
        boolean run(TestGroup group) throws Exception;
    }

    /**
     * A slow machine can depose any leader. This runs a trial that needs one leader throughout on new groups, until one
     * has kept it. Whatever a trial throws fails the test.
     */
    static void withOneLeader(Path root, int size, Trial trial) throws Exception {
        withOneLeader(root, size, MOST_TRIES, trial);
    }

    /** For a trial whose fault must not itself depose the leader. The third election with no stall fails it. */
    static void withSteadyLeader(Path root, int size, Trial trial) throws Exception {
        withOneLeader(root, size, 3, trial);
    }

    private static void withOneLeader(Path root, int size, int mostWithoutStall, Trial trial) throws Exception {
        int withoutStall = 0;
        for (int tries = 1; tries <= MOST_TRIES && withoutStall < mostWithoutStall; tries++) {
            long startMs = System.currentTimeMillis();
            try (TestGroup group = new TestGroup(root.resolve("try-" + tries), size).startAll()) {
                if (trial.run(group)) {
                    return;
                }
            }
            long stallMs = com.stagecast.relay.testing.Stalls.longestMs(startMs, System.currentTimeMillis());
            withoutStall += stallMs == 0 ? 1 : 0;
            System.out.println("An election has spoilt try " + tries + ", whose longest stall was " + stallMs + " ms");
        }
        throw new AssertionError("no group kept its leader");
    }

    static void await(String what, BooleanSupplier condition) {
        if (!within(FOR_EVER, condition)) {
            throw new AssertionError("gave up waiting for " + what);
        }
    }

    private static boolean within(Duration limit, BooleanSupplier condition) {
        long startNs = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNs > limit.toNanos()) {
                return false;
            }
            LockSupport.parkNanos(10_000_000);
        }
        return true;
    }

    @Override
    public void close() {
        stopAll();
    }
}
