package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.directory.Command;
import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.seating.CellSeats;
import com.stagecast.relay.control.seating.ServerLease;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What a leader does unasked: it ends the leases of silent servers, and clears out ended rooms and departed listeners.
 * Time is counted in rounds, so that a leader which was paused does not find that every server has been silent.
 */
final class Upkeep {
    static final long ROUND_NS = 250 * Timing.MS;
    static final long SWEEP_NS = 10 * Timing.SECOND;

    /** 30 heartbeats. Giving a live server up costs it only a fresh report of its seats. */
    static final long LEASE_NS = 3 * Timing.SECOND;

    private static final long SILENT_ROUNDS = LEASE_NS / ROUND_NS;

    /** A full cell's listeners are forgotten within seconds, in commands that leave joins most of the queue. */
    private static final int MAX_FORGOTTEN_PER_ROUND = 4096;

    /** Between two rejoins of a crowd. A client loses 350 ms at a door that has died. */
    private static final long LULL_NS = 500 * Timing.MS;

    private static final int PROBE_EVERY_ROUNDS = 20;

    private static final int MAX_IDS_PER_COMMAND = 200;

    private final Directory directory;
    private final CellSeats table;
    private final Counter expired;
    private final Catalog catalog;
    private final Committer committer;
    private final Lookout lookout;
    private final Predicate<String> isCutOff;
    private final Map<String, Integer> silentRounds = new HashMap<>();
    private final Map<String, Long> emptyingUntilNs = new HashMap<>();
    private int unfinished;
    private boolean hasForgottenInherited;
    private long roundsLed;
    private long lookAgainNs = Long.MAX_VALUE;

    /** @param isCutOff whether a server that is silent here is heard by another member */
    Upkeep(
            Counters counters,
            Directory directory,
            CellSeats table,
            Catalog catalog,
            Committer committer,
            Lookout lookout,
            Predicate<String> isCutOff) {
        this.lookout = lookout;
        this.isCutOff = isCutOff;
        this.directory = directory;
        this.table = table;
        expired = counters.get("directory_leases_expired_total");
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
            expireSilentServers(nowNs);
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
        silentRounds.keySet().removeIf(server -> table.lease(server) == null);
        table.leases().forEach(lease -> silentRounds.merge(lease.server(), 1, Integer::sum));
        if (!table.leases().stream().map(ServerLease::server).allMatch(lookout::hears)) {
            lookout.askRegistry();
        }
        roundsLed++;
        expireSilentServers(nowNs);
        if (unfinished == 0) {
            endRooms();
            sweep();
            forget();
            probe();
        }
    }

    private void expireSilentServers(long nowNs) {
        lookAgainNs = emptyingUntilNs.values().stream()
                .filter(untilNs -> untilNs > nowNs)
                .reduce(Long.MAX_VALUE, Math::min);
        int before = table.leases().size();
        table.end(lease -> silentRounds.getOrDefault(lease.server(), 0) > SILENT_ROUNDS
                && !isBeingEmptied(lease, nowNs)
                && !isCutOff.test(lease.server())
                && lookout.seemsDead(lease.server())
                && !lookout.playsOnCutOff(lease.server()));
        expired.add(before - table.leases().size());
    }

    /**
     * Whether a silent server's listeners are just now joining elsewhere. Unlisting half of a cell takes a second, in which
     * those very joins would wait, so they get as long again to leave little to unlist.
     */
    private boolean isBeingEmptied(ServerLease lease, long nowNs) {
        return nowNs < emptyingUntilNs.getOrDefault(lease.server(), Long.MIN_VALUE)
                && silentRounds.getOrDefault(lease.server(), 0) <= 2 * SILENT_ROUNDS;
    }

    private void endRooms() {
        List<Long> ended = directory
                .rooms()
                .filter(catalog::hasEnded)
                .limit(MAX_IDS_PER_COMMAND)
                .toList();
        if (!ended.isEmpty()) {
            submit(new Command.EndRooms(ended), () -> ended.forEach(table::endRoom));
        }
    }

    /** Any unclaimed assignment may be that of somebody who has failed over to a server which is out of touch. */
    private void sweep() {
        if (roundsLed * ROUND_NS < SWEEP_NS || !table.needsSweep()) {
            return;
        }
        if (lookout.accountsForAll()) {
            roundsLed = 0;
            submit(new Command.Read(), table::sweep); // Time counts only while the log moves.
        } else {
            lookout.askRegistry();
        }
    }

    private void forget() {
        for (List<Seat> seats :
                DirectoryMessage.inParts(table.beginForgetting(MAX_FORGOTTEN_PER_ROUND), seat -> seat)) {
            submit(new Command.Forget(seats), () -> seats.forEach(table::onForgotten));
        }
        if (!hasForgottenInherited && table.hasOutlastedUnclaimed()) {
            submit(new Command.ForgetInherited(), () -> hasForgottenInherited = true);
        }
    }

    /** Finds out before any join does that the log has stalled, or that it moves again. */
    private void probe() {
        if (unfinished == 0 && (roundsLed % PROBE_EVERY_ROUNDS == 0 || committer.isStalled())) {
            submit(new Command.Read(), () -> {});
        }
    }

    private void submit(Command command, Runnable onApplied) {
        unfinished++;
        committer.submitFirst(command, applied -> {
            unfinished--;
            if (applied) {
                onApplied.run();
            }
        });
    }
}
