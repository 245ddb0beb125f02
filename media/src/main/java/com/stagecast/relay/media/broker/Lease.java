package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Electorate;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.speak.Lateness;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * A broker's permission to forward. It comes from the registry or from a majority of the lane's {@link Electorate}, runs
 * from the moment of asking, and starts only once this broker's catalog has every fence that its grantors knew of.
 */
final class Lease {
    /** Five tries in a lease's length, so that it takes a cut and not a few lost datagrams to end it. */
    private static final long ASK_INTERVAL_NS = Timing.BROKER_LEASE_NS / 5;

    private static final int MAX_WAITING_GRANTS = 8;
    private static final long FAR_NS = 60 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final Node self;
    private final Lane lane;
    private final long leastVersion;
    private final Grantor registry = new Grantor();
    private final Map<String, Grantor> byVoter = new HashMap<>();
    private final Writer out = new Writer();

    /** The threads of {@link Flows} read it too. */
    private volatile long untilNs;

    private long askAtNs;
    private long lastAskedNs;
    private long reckonedVersion;
    private long byCellsUntilNs;
    private long renewalTookNs;
    private long unansweredSinceNs = Long.MAX_VALUE;

    /** One grantor's latest grant in force, and those that wait for the catalog. A nonce is the time of asking. */
    private static final class Grantor {
        final Queue<FenceMessage.LeaseGrant> waiting = new ArrayDeque<>();
        long untilNs;

        long untilNs(long version) {
            while (!waiting.isEmpty() && waiting.element().version() <= version) {
                untilNs = Math.max(untilNs, waiting.remove().nonce() + Timing.BROKER_LEASE_NS);
            }
            return untilNs;
        }
    }

    /** @param leastVersion what the node had before it started. An older catalog may be of a history that a restore has replaced */
    Lease(Env env, Mesh mesh, Node self, long leastVersion) {
        this.leastVersion = leastVersion;
        this.env = env;
        this.mesh = mesh;
        this.self = self;
        lane = self.lane();
    }

    boolean isHeld(long nowNs) {
        return nowNs < untilNs;
    }

    /** Whether the lease was asked for after this moment, so that the catalog has all that its grantors had by then. */
    boolean isRenewedSince(long ns) {
        return askedNs() >= ns;
    }

    /** Whether a renewal may take too long for a takeover to wait for it. */
    boolean hasFarVoters() {
        return mesh.links(Role.BRIDGE).stream()
                .anyMatch(link -> link.clock().isKnown() && link.clock().bestRttNs() > FAR_NS);
    }

    /** Whether the voters' last lease came late, or the next is overdue. Most often this broker's host is why. */
    boolean isSlow() {
        return renewalTookNs > Lateness.IN_TIME_NS || unansweredSinceNs < env.nowNs() - Lateness.IN_TIME_NS;
    }

    /** How long most of the bridges take to answer. */
    long roundTripNs() {
        long[] all = mesh.links(Role.BRIDGE).stream()
                .mapToLong(link -> link.clock().rttNs())
                .sorted()
                .toArray();
        return all.length == 0 ? 0 : all[all.length / 2];
    }

    /** Asks the voters out of turn, unless they have been asked since this moment. */
    void renewSince(long ns) {
        long now = env.nowNs();
        if (lastAskedNs < ns && ns <= now && now - lastAskedNs >= ASK_INTERVAL_NS / 10) {
            onAsked(now);
            new FenceMessage.LeaseRequest(now).write(out);
            mesh.links(Role.BRIDGE).forEach(link -> link.send(out));
        }
    }

    /** When the lease was asked for. */
    long askedNs() {
        return untilNs - Timing.BROKER_LEASE_NS;
    }

    void onGrant(Link from, FenceMessage.LeaseGrant grant) {
        take(from, from.node(), grant);
    }

    void onVote(Link bridge, FenceMessage.Vote vote) {
        Cell cell = mesh.catalog().cell(bridge.cell());
        if (cell != null && cell.seconds(lane).contains(vote.second())) {
            take(bridge, Electorate.second(vote.second()), new FenceMessage.LeaseGrant(vote.nonce(), vote.version()));
        }
    }

    /**
     * Tells a voter that has restarted how far it must catch up: under a lease, this catalog has every fence that the lane's
     * voters had blocked before it. Where there can be no lease without that voter, it asks the other lane's brokers.
     */
    void vouch(Link bridge, long nonce) {
        if (canVouch()) {
            bridge.send(version(nonce));
        } else if (hasAVoteToGoOn()) {
            new FenceMessage.LeaseRequest(nonce).write(out);
            mesh.links(Role.BROKER).forEach(broker -> broker.send(out));
        }
    }

    /** The barrier does not wait for a lane whose slots are vacant, so a spare says nothing. */
    void vouchToOtherLane(Link broker, long nonce) {
        if (canVouch() && mesh.catalog().slots().stream().anyMatch(slot -> slot.isHeldBy(self.name()))) {
            broker.send(version(nonce));
        }
    }

    /** The barrier waits for all of this lane's voters, or for the other lane too. So one of the two words has each fence. */
    void onOtherLanesWord(Link broker, FenceMessage.LeaseGrant word) {
        Node other = mesh.catalog().node(broker.node());
        if (other != null
                && other.lane() != lane
                && word.version() <= mesh.catalog().version()
                && hasAVoteToGoOn()) {
            version(word.nonce());
            mesh.links(Role.BRIDGE).forEach(bridge -> bridge.send(out)); // only the one that asked knows the nonce
        }
    }

    /** Not under a lone voter's lease, whom the barrier may have passed over. */
    private boolean canVouch() {
        return isHeld(env.nowNs()) && Electorate.of(mesh.catalog(), lane).size() > 1;
    }

    private boolean hasAVoteToGoOn() {
        List<String> voters = Electorate.of(mesh.catalog(), lane);
        return Electorate.leansOnOtherLane(voters)
                && voters.stream().anyMatch(voter -> env.nowNs() < voteUntilNs(voter));
    }

    private long voteUntilNs(String voter) {
        return byVoter.containsKey(voter)
                ? byVoter.get(voter).untilNs(mesh.catalog().version())
                : 0;
    }

    private Writer version(long nonce) {
        return new FenceMessage.LeaseGrant(nonce, mesh.catalog().version()).write(out);
    }

    private void take(Link from, String voter, FenceMessage.LeaseGrant grant) {
        if (grant.nonce() > env.nowNs()) {
            env.counters().dropped("bad_lease").increment();
            return;
        }
        Grantor grantor = from.role() == Role.REGISTRY ? registry : byVoter.computeIfAbsent(voter, _ -> new Grantor());
        if (grantor.waiting.size() == MAX_WAITING_GRANTS) {
            grantor.waiting.remove();
        }
        grantor.waiting.add(grant);
        mesh.feed().onClaim(from, grant.version());
        reckon();
    }

    long onTick() {
        long now = env.nowNs();
        if (reckonedVersion != mesh.catalog().version()) {
            reckon();
        }
        if (now >= askAtNs) {
            // Brokers whose clocks agree ask together, and so share one entry of the registry's log.
            askAtNs = now + ASK_INTERVAL_NS - Math.floorMod(env.wallMs(), ASK_INTERVAL_NS / Timing.MS) * Timing.MS;
            onAsked(now);
            env.counters().get("leased").set(isHeld(now) ? 1 : 0);
            new FenceMessage.LeaseRequest(now).write(out);
            mesh.links(Role.REGISTRY).forEach(link -> link.send(out));
            mesh.links(Role.BRIDGE).forEach(link -> link.send(out));
        }
        return askAtNs;
    }

    private void onAsked(long nowNs) {
        lastAskedNs = nowNs;
        unansweredSinceNs = Math.min(unansweredSinceNs, nowNs);
    }

    private void reckon() {
        reckonedVersion = mesh.catalog().version();
        if (reckonedVersion < leastVersion) {
            return;
        }
        List<String> voters = Electorate.of(mesh.catalog(), lane);
        long[] votes = voters.stream().mapToLong(this::voteUntilNs).sorted().toArray();
        long byMajority = votes.length == 0 ? 0 : votes[votes.length - (votes.length / 2 + 1)];
        long byCells = Electorate.isSeconded(voters) ? Electorate.granted(voters, this::voteUntilNs) : byMajority;
        if (byCells > byCellsUntilNs) {
            byCellsUntilNs = byCells;
            long grantedAskNs = byCells - Timing.BROKER_LEASE_NS;
            renewalTookNs = env.nowNs() - grantedAskNs;
            unansweredSinceNs = lastAskedNs > grantedAskNs ? lastAskedNs : Long.MAX_VALUE;
        }
        long byRegistry = registry.untilNs(reckonedVersion);
        // A lone voter may have missed a fence that passed on this broker's word before it restarted.
        untilNs = voters.size() == 1 && byRegistry == 0 ? 0 : Math.max(byCells, byRegistry);
    }
}
