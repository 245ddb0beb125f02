package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.directory.Command;
import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.directory.Tenure;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What a leader does unasked: it ends the tenures of silent servers, and clears out ended rooms and departed listeners.
 * Time is counted in rounds, so that a leader which was paused does not find that every server has been silent.
 */
final class Upkeep {
    static final long ROUND_NS = 250 * Timing.MS;

    /** 3 seconds, or 30 heartbeats. Giving a live server up costs it only a fresh round of claims. */
    private static final int SILENT_ROUNDS = 12;

    /** Between two rejoins of a crowd. A client loses 350 ms at a door that has died. */
    private static final long LULL_NS = 500 * Timing.MS;

    private static final int PROBE_EVERY_ROUNDS = 20;

    private static final int MAX_IDS_PER_COMMAND = 200;

    private final Directory directory;
    private final Catalog catalog;
    private final Committer committer;
    private final Lookout lookout;
    private final Predicate<String> isCutOff;
    private final Map<String, Integer> silentRounds = new HashMap<>();
    private final Map<String, Long> emptyingUntilNs = new HashMap<>();
    private final Set<Command> unfinished = new HashSet<>();
    private long roundsLed;
    private long lookAgainNs = Long.MAX_VALUE;

    /** @param isCutOff whether a server that is silent here is heard by another member */
    Upkeep(Directory directory, Catalog catalog, Committer committer, Lookout lookout, Predicate<String> isCutOff) {
        this.lookout = lookout;
        this.isCutOff = isCutOff;
        this.directory = directory;
        this.catalog = catalog;
        this.committer = committer;
    }

    void onHeard(String server) {
        silentRounds.remove(server);
    }

    /** A listener of this server has joined elsewhere. */
    void onReplaced(String server, long nowNs) {
        if (silentRounds.containsKey(server)) {
            emptyingUntilNs.put(server, nowNs + LULL_NS);
        }
    }

    /** Returns when to call again. */
    long onTick(long nowNs) {
        if (nowNs >= lookAgainNs) {
            lookAgainNs = Long.MAX_VALUE;
            if (unfinished.isEmpty()) {
                expireSilentServers(nowNs);
            }
        }
        return lookAgainNs;
    }

    void onRound(boolean leads, long nowNs) {
        emptyingUntilNs.values().removeIf(untilNs -> untilNs <= nowNs);
        if (!leads) {
            silentRounds.clear();
            roundsLed = 0;
            return;
        }
        silentRounds.keySet().removeIf(server -> directory.tenure(server) == null);
        directory.tenures().forEach(tenure -> silentRounds.merge(tenure.server(), 1, Integer::sum));
        roundsLed++;
        if (unfinished.isEmpty()) {
            expireSilentServers(nowNs);
            endRooms();
            sweep();
            probe();
        }
    }

    private void expireSilentServers(long nowNs) {
        lookAgainNs = emptyingUntilNs.values().stream()
                .filter(untilNs -> untilNs > nowNs)
                .reduce(Long.MAX_VALUE, Math::min);
        List<Long> silent = directory.tenures().stream()
                .filter(tenure -> silentRounds.getOrDefault(tenure.server(), 0) > SILENT_ROUNDS)
                .filter(tenure -> !isBeingEmptied(tenure, nowNs))
                .filter(tenure -> !isCutOff.test(tenure.server()) && lookout.seemsDead(tenure.server()))
                .map(Tenure::id)
                .limit(MAX_IDS_PER_COMMAND)
                .toList();
        if (!silent.isEmpty()) {
            submit(new Command.Expire(silent));
        }
    }

    /**
     * Whether a silent server's listeners are just now joining elsewhere. Unlisting half of a cell takes a second, in which
     * those very joins would wait, so they get as long again to leave little to unlist.
     */
    private boolean isBeingEmptied(Tenure tenure, long nowNs) {
        return nowNs < emptyingUntilNs.getOrDefault(tenure.server(), Long.MIN_VALUE)
                && silentRounds.getOrDefault(tenure.server(), 0) <= 2 * SILENT_ROUNDS;
    }

    private void endRooms() {
        List<Long> ended = directory.rooms().stream()
                .filter(catalog::hasEnded)
                .limit(MAX_IDS_PER_COMMAND)
                .toList();
        if (!ended.isEmpty()) {
            submit(new Command.EndRooms(ended));
        }
    }

    /** Any unclaimed assignment may be that of somebody who has failed over to a server which is out of touch. */
    private void sweep() {
        if (roundsLed * ROUND_NS < Directory.SWEEP_NS || directory.assignmentCount() <= directory.listedCount()) {
            return;
        }
        if (lookout.accountsForAll()) {
            roundsLed = 0;
            submit(new Command.Sweep());
        } else {
            lookout.askRegistry();
        }
    }

    /** Finds out before any join does that the log has stalled, or that it moves again. */
    private void probe() {
        if (unfinished.isEmpty() && (roundsLed % PROBE_EVERY_ROUNDS == 0 || committer.isStalled())) {
            submit(new Command.Read());
        }
    }

    private void submit(Command command) {
        unfinished.add(command);
        committer.submitFirst(command, _ -> unfinished.remove(command));
    }
}
