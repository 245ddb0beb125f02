package com.stagecast.relay.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.log.Fellows;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedLog.Outcome;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.net.Group;
import com.stagecast.relay.raft.net.Impairment;
import com.stagecast.relay.raft.net.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.NetUtils;

/** A running member around a {@link Ledger}, with a disk and a network that can be made to fail. */
final class TestMember implements Impairment, AutoCloseable {
    static final Group GROUP = new Group(Role.DIRECTORY, "east");
    static final SigningKey CLUSTER_KEY = SigningKey.generate(new Random(1));

    /** Starts the names of members that were added to a group which existed. */
    static final String NEWCOMER = "new";

    final Member self;
    final String name;
    final RaftMember member;
    final Keyring keys;
    final Ledger ledger = new Ledger();
    volatile List<Member> file;
    volatile Predicate<String> cutFrom;
    volatile Duration syncTime = Duration.ZERO;
    volatile boolean diskIsFull;
    volatile Runnable onSync = () -> {};
    volatile Runnable onSnapshot = () -> {};

    /** How long its machine has been suspended. */
    final AtomicLong sleptNs = new AtomicLong();

    private final ThreadEnv env = new ThreadEnv();
    private final ReplicatedLog log;

    TestMember(Member self, List<Member> seeds, Path path, Setup.Tuning tuning, Predicate<String> cutFrom) {
        this.self = self;
        this.name = self.name();
        this.cutFrom = cutFrom;
        file = seeds;
        Setup setup = new Setup(
                GROUP,
                name,
                seeds,
                !name.startsWith(NEWCOMER),
                NetUtils.createSocketAddr(self.address()),
                path,
                env.counters(),
                () -> System.nanoTime() + sleptNs.get(),
                this,
                tuning);
        keys = new Keyring(new Provision(identity(CLUSTER_KEY, name, GROUP), new byte[0], new byte[0]));
        member = new RaftMember(env, keys, setup, () -> file);
        log = env.ask(() -> member.open(ledger));
        env.post(() -> log.fellows().answerWith(() -> ("from " + name).getBytes(UTF_8)));
    }

    static Identity identity(SigningKey clusterKey, String name, Group group) {
        SigningKey key = SigningKey.generate(new Random(name.hashCode()));
        Certificate certificate =
                Certificate.issue(clusterKey, name, List.of(group.role()), group.cell(), key.publicKey());
        return new Identity(key, certificate, new Trust(CLUSTER_KEY.publicKey()));
    }

    CompletableFuture<Outcome> submit(String command) {
        CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        env.post(() -> log.submit(command.getBytes(UTF_8), outcome::complete));
        return outcome;
    }

    void consult(Consumer<Fellows> how) {
        env.post(() -> how.accept(log.fellows()));
    }

    /** As the registry does for a cell that has no directory. */
    void letFound() {
        env.post(() -> log.letFound(System.currentTimeMillis()));
    }

    long historyStart() {
        return env.ask(log::historyStart);
    }

    RaftServer.Division ratis() throws ReflectiveOperationException {
        return (RaftServer.Division) Internals.field(Internals.field(member, "running"), "division");
    }

    /** Unlike {@link #leads}, from before it has sent anybody an entry. */
    boolean isElected() {
        return electedTerm() >= 0;
    }

    /** Whether it has led without a break since {@link #electedTerm} gave this. */
    boolean stillLeads(long term) {
        return term >= 0 && electedTerm() == term;
    }

    /** The term in which it leads, or -1. */
    long electedTerm() {
        try {
            return Internals.field(member, "running") instanceof Engine engine
                            && engine.info().isLeader()
                    ? engine.info().getCurrentTerm()
                    : -1;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }

    boolean leads() {
        return env.ask(log::isLeader);
    }

    /** As a bug would, with no entry in the log. */
    void corrupt(String line) {
        var _ = env.ask(() -> ledger.lines.add(line));
    }

    boolean isInDoubt() {
        return env.ask(log::isInDoubt);
    }

    List<String> lines() {
        return env.ask(() -> List.copyOf(ledger.lines));
    }

    long counter(String counter) {
        return env.counters().get(counter).value();
    }

    @Override
    public void beforeSync() throws IOException {
        onSync.run();
        useDisk();
    }

    @Override
    public void beforeSnapshot() throws IOException {
        onSnapshot.run();
        useDisk();
    }

    private void useDisk() throws IOException {
        long startNs = System.nanoTime();
        while (System.nanoTime() - startNs < syncTime.toNanos()) {
            LockSupport.parkNanos(1_000_000);
        }
        if (diskIsFull) {
            throw new IOException("No space left on device");
        }
    }

    @Override
    public void beforeExchange(String peer) throws IOException {
        if (cutFrom.test(peer)) {
            throw new IOException("cut");
        }
    }

    @Override
    public void close() {
        syncTime = Duration.ZERO;
        member.close();
    }
}
