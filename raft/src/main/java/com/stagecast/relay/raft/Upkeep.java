package com.stagecast.relay.raft;

import com.stagecast.relay.core.NodeGauges;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.raft.gate.Census;
import com.stagecast.relay.raft.gate.CensusTaker;
import com.stagecast.relay.raft.store.DataDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.ratis.server.leader.FollowerInfo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The chores of a running {@link Engine}, on the member's own thread. */
final class Upkeep {
    private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);

    private static final long TICK_MS = 250;
    private static final long CENSUS_GAP_MS = 50;
    private static final long REDIAL_AFTER_MS = 3000;
    /** Far longer than a round of an election, which is over in 600 ms. */
    private static final long CAMPAIGN_DEAD_AFTER_MS = 5000;

    private static final Duration REMIND_EVERY = Duration.ofSeconds(10);

    private final Setup setup;
    private final Engine engine;
    private final Replica replica;
    private final DataDirectory directory;
    private final NodeGauges awaited;
    private final NodeGauges silent;
    private final long startNs = System.nanoTime();
    private long followersHadIndex = -1;
    private long hadIndex = -1;
    private long ticks;
    private long votesAsked;
    private long campaignStillMs;

    Upkeep(Setup setup, Engine engine, Replica replica, DataDirectory directory) {
        this.setup = setup;
        this.engine = engine;
        this.replica = replica;
        this.directory = directory;
        awaited = new NodeGauges(setup.counters(), "log_waits_for:");
        silent = new NodeGauges(setup.counters(), NodeGauges.UNREACHABLE_BY_TCP);
    }

    /** Returns when the engine has a fault, is no longer wanted, or must make way for another history. */
    void run(BooleanSupplier wanted) throws IOException, InterruptedException {
        try {
            catchUp(engine.census, wanted);
        } finally {
            awaited.set(List.of());
            silent.set(List.of());
        }
        if (!engine.gate.isCaughtUp()) {
            return;
        }
        Compaction compaction = new Compaction(setup, engine, replica);
        Thread compacting = start("compaction", compaction);
        Comparisons comparisons = new Comparisons(setup, engine, replica, directory);
        Thread comparing = start("comparisons", comparisons);
        Thread succession = start("succession", new Succession(setup, engine, engine.census));
        try {
            tend(wanted);
        } finally {
            compaction.stop();
            comparisons.stop();
            succession.interrupt();
            succession.join();
            compacting.join();
            comparing.join();
        }
    }

    private Thread start(String job, Runnable work) {
        return Thread.ofPlatform().daemon().name(setup.name() + "-log-" + job).start(work);
    }

    private void tend(BooleanSupplier wanted) throws IOException, InterruptedException {
        StuckTransfers transfers = engine.stuckTransfers();
        while (wanted.getAsBoolean() && pause(TICK_MS)) {
            directory.stamp(replica.level());
            transfers.look(TICK_MS);
            engine.stalls.look(engine.log(), engine.info().isLeader());
            List<FollowerInfo> followers = engine.transport.followers();
            handOverIfSlow(engine.voters());
            notePace(followers);
            if (++ticks % (REDIAL_AFTER_MS / TICK_MS) == 0) {
                followers.stream()
                        .filter(follower -> follower.getLastRpcResponseTime().elapsedTimeMs() > REDIAL_AFTER_MS)
                        .forEach(follower -> engine.transport.redial(follower.getId()));
            }
        }
    }

    private void catchUp(CensusTaker census, BooleanSupplier wanted) throws IOException, InterruptedException {
        Duration remindAt = REMIND_EVERY;
        while (!engine.gate.isCaughtUp()) {
            Duration uptime = Duration.ofNanos(System.nanoTime() - startNs);
            Census answers = census.take(engine.standing());
            engine.gate.onCensus(answers, uptime);
            if (engine.turnover.onCensus(answers)) {
                return;
            }
            awaited.set(engine.gate.awaited());
            silent.set(answers.silent());
            if (uptime.compareTo(remindAt) > 0) {
                LOG.warn(
                        "{} of {} is waiting for {}{}",
                        setup.name(),
                        setup.group().name(),
                        engine.gate.waitingFor()
                                + (engine.turnover.news().isEmpty() ? "" : " (" + engine.turnover.news() + ")"),
                        awaited.nodes().isEmpty()
                                ? ""
                                : ". If that cannot come, run `" + GroupAdmin.stopWaitingCommand(setup.group()) + "`");
                remindAt = uptime.plus(REMIND_EVERY);
            }
            if (!wanted.getAsBoolean() || !pause(uptime.compareTo(REMIND_EVERY) < 0 ? CENSUS_GAP_MS : TICK_MS)) {
                return;
            }
            engine.gate.onSynced(engine.lastSynced());
        }
        directory.clearMarks();
    }

    /**
     * Ratis commits nothing that the leader has not synced, so a leader with a slow or stuck disk would hold up a healthy
     * majority for ever. It hands over when it still lacks what a majority of others had a tick ago.
     */
    private void handOverIfSlow(List<FollowerInfo> followers) throws IOException {
        List<FollowerInfo> bestFirst = followers.stream()
                .map(follower -> Map.entry(follower.getMatchIndex(), follower))
                .sorted(Map.Entry.comparingByKey(Comparator.reverseOrder()))
                .map(Map.Entry::getValue)
                .toList();
        int majority = (followers.size() + 1) / 2 + 1;
        if (bestFirst.size() < majority) {
            followersHadIndex = -1;
        } else if (engine.log().getFlushIndex() < followersHadIndex) {
            followersHadIndex = -1;
            setup.counters().get("log_slow_disk_handovers_total").increment();
            engine.handOver(bestFirst.getFirst().getId());
        } else {
            followersHadIndex = bestFirst.get(majority - 1).getMatchIndex();
        }
    }

    private void notePace(List<FollowerInfo> followers) {
        engine.keepingPace = followers.stream()
                .filter(follower -> follower.getMatchIndex() >= hadIndex)
                .map(follower -> follower.getId().toString())
                .collect(Collectors.toSet());
        hadIndex = engine.log().getFlushIndex();
    }

    /** Returns whether the engine is still sound. */
    private boolean pause(long millis) throws InterruptedException {
        publish();
        watchCampaign(millis);
        try {
            engine.fault.get(millis, TimeUnit.MILLISECONDS);
        } catch (TimeoutException | ExecutionException sound) {
            if (!engine.info().isAlive()) {
                engine.fault.complete(new IOException("Ratis has shut itself down"));
            }
        }
        return !engine.fault.isDone();
    }

    /**
     * A candidate that cannot write its vote ends its election, and Ratis then leaves it a candidate for ever. This adds up its
     * own pauses, since the clock would also count a time for which the whole process stood still.
     */
    private void watchCampaign(long pauseMs) {
        long asked = engine.checkpoint.votesAsked();
        if (asked != votesAsked || !engine.info().isCandidate()) {
            votesAsked = asked;
            campaignStillMs = 0;
        }
        campaignStillMs += pauseMs;
        if (campaignStillMs > CAMPAIGN_DEAD_AFTER_MS) {
            engine.fault.complete(new IOException("its election has stopped, as it does on a full disk"));
        }
    }

    private void publish() {
        Counters counters = setup.counters();
        counters.get("log_caught_up").set(engine.gate.isCaughtUp() && !engine.isInDoubt() ? 1 : 0);
        counters.get("log_leads").set(engine.leads() ? 1 : 0);
        counters.get("log_term").set(engine.info().getCurrentTerm());
        counters.get("log_applied_index").set(replica.appliedIndex());
    }
}
