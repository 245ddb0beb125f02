package com.stagecast.relay.raft;

import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Call;
import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.raft.store.Agreement;
import com.stagecast.relay.raft.store.DataDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.RaftPeerId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this member's state is the same as the others'. Raft makes their logs the same, but a bug can still make their
 * states differ. The leader logs a comparison now and then, each member takes its {@link Fingerprints} there, and judges itself.
 */
final class Comparisons implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(Comparisons.class);
    private static final long POLL_MS = 250;
    private static final Duration PATIENCE = Duration.ofMillis(500);
    private static final Duration EVERY = Duration.ofSeconds(30);

    /** For members that ask, as each does when it has started. */
    private static final Duration LEAST_GAP = Duration.ofSeconds(1);

    private final Setup setup;
    private final Engine engine;
    private final Replica replica;
    private final DataDirectory directory;
    private final CountDownLatch stopped = new CountDownLatch(1);
    private long loggedNs = System.nanoTime() - LEAST_GAP.toNanos();
    private long judgedIndex = -1;

    Comparisons(Setup setup, Engine engine, Replica replica, DataDirectory directory) {
        this.setup = setup;
        this.engine = engine;
        this.replica = replica;
        this.directory = directory;
    }

    @Override
    public void run() {
        try {
            do {
                if (engine.fellows().isEmpty()) {
                    conclude(Agreement.AGREES);
                } else {
                    compare();
                    logIfDue();
                }
            } while (!stopped.await(POLL_MS, TimeUnit.MILLISECONDS));
        } catch (IOException | InterruptedException | RuntimeException e) {
            engine.fault.complete(e);
        }
    }

    void stop() {
        stopped.countDown();
    }

    /** For an operator, to follow a member's name in a sentence; or the empty text. */
    static String trouble(Agreement agreement) {
        return switch (agreement) {
            case AGREES -> "";
            case UNCOMPARED -> "has yet to compare its records, which an earlier release wrote, with a majority's";
            case DISPUTED ->
                "has records that differ from another member's, and serves nobody. Start any member that is away, so that a majority can settle it. If all differ, use `stagecast records recover`";
            case OUTVOTED ->
                "has records that differ from the majority's, and serves nobody. Stop it, move its folder away, and start it. docs/storage.md has the steps";
        };
    }

    private void logIfDue() throws IOException {
        NavigableMap<Long, Long> own = replica.fingerprints.all();
        long sinceNs = System.nanoTime() - loggedNs;
        boolean hasMovedOn = own.isEmpty() || replica.appliedIndex() > own.lastKey();
        boolean due = engine.comparisonWanted
                ? sinceNs >= LEAST_GAP.toNanos()
                : hasMovedOn && sinceNs >= EVERY.toNanos() && isUsed();
        if (due && engine.info().isLeaderReady() && !replica.fingerprints.isBusy()) {
            engine.comparisonWanted = false;
            loggedNs = System.nanoTime();
            engine.logComparison();
        }
    }

    /** A group that has taken no command has nothing to compare, and its gate must still see it so. */
    private boolean isUsed() throws IOException {
        return engine.standing().disk() == Standing.Disk.USED;
    }

    private void compare() throws IOException {
        NavigableMap<Long, Long> own = replica.fingerprints.all();
        boolean agrees = directory.agreement() == Agreement.AGREES;
        if (agrees && (own.isEmpty() ? !isUsed() : own.lastKey() == judgedIndex)) {
            return;
        }
        Map<String, NavigableMap<Long, Long>> others = ask(Call.FINGERPRINTS);
        for (long index : own.tailMap(judgedIndex, true).descendingKeySet()) {
            Optional<Agreement> verdict = verdictAt(
                    index, own, List.copyOf(others.values()), engine.members().size());
            if (verdict.isPresent()) {
                judgedIndex = index;
                conclude(verdict.get());
                break;
            }
        }
        boolean canBeSettled = directory.agreement() == Agreement.DISPUTED
                && others.values().stream().anyMatch(its -> !its.containsKey(judgedIndex));
        if (!own.containsKey(judgedIndex) || canBeSettled) {
            engine.comparisonWanted = true;
            var _ = ask(Call.COMPARE);
        }
        if (directory.agreement() == Agreement.OUTVOTED) {
            for (String heir : others.keySet()) {
                handOver(heir);
            }
        }
    }

    /** Empty while it is too soon to say. */
    static Optional<Agreement> verdictAt(
            long index, Map<Long, Long> own, List<NavigableMap<Long, Long>> others, int members) {
        List<Long> theirs = others.stream()
                .filter(its -> its.containsKey(index))
                .map(its -> its.get(index))
                .toList();
        int alike = Collections.frequency(theirs, own.get(index));
        if (2 * (alike + 1) > members) {
            return Optional.of(Agreement.AGREES);
        }
        if (theirs.stream().anyMatch(each -> 2 * Collections.frequency(theirs, each) > members)) {
            return Optional.of(Agreement.OUTVOTED);
        }
        boolean moreToCome = others.stream().anyMatch(its -> its.ceilingKey(index) == null);
        return alike == theirs.size() || moreToCome ? Optional.empty() : Optional.of(Agreement.DISPUTED);
    }

    private void conclude(Agreement found) throws IOException {
        Agreement before = directory.agreement();
        if (found == before || (before == Agreement.OUTVOTED && found == Agreement.DISPUTED)) {
            return;
        }
        if (found != Agreement.AGREES) {
            LOG.error("{} of {} {}", setup.name(), setup.group().name(), trouble(found));
        }
        directory.note(found);
    }

    private void handOver(String heir) {
        try {
            if (engine.info().isLeader()) {
                engine.handOver(RaftPeerId.valueOf(heir));
            }
        } catch (IOException e) {
            LOG.warn("{} could not hand over: {}", setup.name(), e.toString());
        }
    }

    private Map<String, NavigableMap<Long, Long>> ask(Call call) {
        Map<String, CompletableFuture<Optional<byte[]>>> calls = new TreeMap<>();
        for (Member fellow : engine.fellows()) {
            calls.put(fellow.name(), engine.census.call(fellow, call, setup.name(), PATIENCE));
        }
        Map<String, NavigableMap<Long, Long>> answers = new TreeMap<>();
        calls.forEach((name, answer) -> answer.join().ifPresent(bytes -> answers.put(name, Fingerprints.read(bytes))));
        return answers;
    }
}
