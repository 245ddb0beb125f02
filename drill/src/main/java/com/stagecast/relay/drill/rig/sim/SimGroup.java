package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for Raft. It sees every member at once, so it needs no messages and cannot be wrong; what it reproduces is
 * what Raft's users must live with. Nothing commits without a majority, elections take time, a deposed leader is the
 * last to know, and what it had in flight may or may not survive it.
 */
final class SimGroup {
    static final long NEVER = Long.MAX_VALUE;

    private static final long BEAT_NS = 50 * Timing.MS;
    private static final long ELECTION_MIN_NS = 300 * Timing.MS;
    private static final long ELECTION_MAX_NS = 900 * Timing.MS;

    private static final int ENTRIES_A_COMPARISON = 16;

    private final World world;
    private final Wiring wiring;
    private final List<SimMember> members = new ArrayList<>();
    private final List<byte[]> committed = new ArrayList<>();
    private final List<byte[]> results = new ArrayList<>();
    private final List<Proposal> inFlight = new ArrayList<>();
    private final Map<Integer, Integer> fingerprints = new HashMap<>();
    private boolean comparesStates;
    private @Nullable SimMember leader;
    private long electAtNs;

    /** What faults and distance do to the members. */
    interface Wiring {
        boolean isRunning(Node node);

        /** {@link #NEVER} unless both run and hear each other. */
        long roundTripNs(Node from, Node to);

        long syncNs(Node node);
    }

    /** A command that the leader has sent out. */
    record Proposal(SimMember.Submission submission, long readyNs, boolean reachedAnother) {}

    SimGroup(World world, Wiring wiring) {
        this.world = world;
        this.wiring = wiring;
        world.after(0, this::beat);
    }

    SimMember add(Node node) {
        SimMember member = new SimMember(world, this, node);
        members.add(member);
        return member;
    }

    /** A member that only believes it leads gets no further than this. */
    void propose(SimMember from, SimMember.Submission submission) {
        if (from == leader) {
            long waitNs = majorityNs(from);
            boolean reachedAnother = members.stream().anyMatch(other -> other != from && reaches(from, other));
            inFlight.add(new Proposal(submission, world.nowNs() + (waitNs == NEVER ? 0 : waitNs), reachedAnother));
            if (waitNs != NEVER) {
                world.after(waitNs, this::commit);
            }
        }
    }

    /** Begins a history from this snapshot on every member's disk. All must be down. */
    void restore(byte[] snapshot) {
        // An entry that no member reads, so that the snapshot is ahead of any that one had.
        committed.add(new byte[0]);
        results.addAll(committed.subList(results.size(), committed.size()));
        inFlight.clear();
        members.forEach(member -> member.install(committed.size(), snapshot));
    }

    void resign(SimMember member) {
        if (leader == member) {
            leader = null;
        }
    }

    /** Has a step run for each other member that a member reaches, after the way there. */
    void toFellows(SimMember from, BiConsumer<SimMember, Long> step) {
        for (SimMember fellow : members) {
            long roundTripNs = roundTripNs(from, fellow);
            if (fellow != from && roundTripNs != NEVER) {
                world.after(roundTripNs / 2, () -> step.accept(fellow, roundTripNs / 2));
            }
        }
    }

    void handOver(SimMember from, List<String> heirs) {
        heirs.stream()
                .flatMap(heir ->
                        members.stream().filter(member -> member.node().name().equals(heir)))
                .filter(heir -> leader == from && reaches(from, heir) && isElectable(heir))
                .findFirst()
                .ifPresent(heir -> {
                    endTerm();
                    crown(heir);
                });
    }

    List<byte[]> committed() {
        return List.copyOf(committed);
    }

    byte[] entry(int index) {
        return committed.get(index);
    }

    /** Every member must get the same result from an entry, whether or not it came by way of a snapshot. */
    void check(Node member, int index, byte[] result) {
        if (index == results.size()) {
            results.add(result);
        } else if (!Arrays.equals(results.get(index), result)) {
            throw new IllegalStateException(member.name() + " diverged from its group at log entry " + index);
        }
    }

    void compareStates() {
        comparesStates = true;
    }

    /** Real members compare fingerprints now and then, and outvote one that differs. Here they do so far more often. */
    void checkState(Node member, int index, ReplicatedState state) {
        if (comparesStates && index % ENTRIES_A_COMPARISON == 0) {
            int fingerprint = Arrays.hashCode(Snapshots.bytesOf(state.summary()));
            if (fingerprints.computeIfAbsent(index, _ -> fingerprint) != fingerprint) {
                throw new IllegalStateException(member.name() + " has another fingerprint after log entry " + index);
            }
        }
    }

    private void beat() {
        world.after(BEAT_NS, this::beat);
        SimMember current = leader;
        if (current != null && majorityNs(current) != NEVER) {
            electAtNs = world.nowNs() + world.random().nextLong(ELECTION_MIN_NS, ELECTION_MAX_NS);
            commit();
            replicate(current);
        } else if (world.nowNs() >= electAtNs) {
            elect();
        }
        members.stream().filter(member -> wiring.isRunning(member.node())).forEach(SimMember::checkTimeout);
    }

    private void commit() {
        SimMember current = leader;
        if (current == null || inFlight.isEmpty() || majorityNs(current) == NEVER) {
            return;
        }
        int before = committed.size();
        while (!inFlight.isEmpty() && inFlight.getFirst().readyNs <= world.nowNs()) {
            append(inFlight.removeFirst());
        }
        if (committed.size() > before) {
            replicate(current);
        }
    }

    private void append(Proposal proposal) {
        proposal.submission.index = committed.size();
        committed.add(proposal.submission.command);
    }

    private void replicate(SimMember from) {
        for (SimMember member : members) {
            long roundTripNs = roundTripNs(from, member);
            if (roundTripNs != NEVER) {
                member.hear(from, committed.size(), roundTripNs / 2);
            }
        }
    }

    private void elect() {
        members.stream()
                .filter(member -> members.stream().allMatch(other -> reaches(member, other)))
                .forEach(SimMember::regainVote);
        List<SimMember> candidates = members.stream().filter(this::isElectable).toList();
        if (candidates.isEmpty()) {
            electAtNs = world.nowNs() + world.random().nextLong(ELECTION_MIN_NS);
            return;
        }
        endTerm();
        crown(candidates.get(world.random().nextInt(candidates.size())));
    }

    private boolean isElectable(SimMember member) {
        return member.votes() && member.stored() == committed.size() && majorityNs(member) != NEVER;
    }

    private void endTerm() {
        inFlight.stream()
                .limit(world.random().nextInt(inFlight.size() + 1))
                .takeWhile(Proposal::reachedAnother)
                .forEach(this::append);
        inFlight.clear();
    }

    private void crown(SimMember winner) {
        leader = winner;
        winner.abandon();
        replicate(winner);
    }

    /** How long a member takes to have an entry synced on a majority, or {@link #NEVER}. */
    private long majorityNs(SimMember from) {
        long[] waitsNs = new long[members.size()];
        for (int i = 0; i < waitsNs.length; i++) {
            SimMember member = members.get(i);
            long roundTripNs = member.votes() ? roundTripNs(from, member) : NEVER;
            waitsNs[i] = roundTripNs == NEVER ? NEVER : roundTripNs + wiring.syncNs(member.node());
        }
        Arrays.sort(waitsNs);
        return waitsNs[waitsNs.length / 2];
    }

    private long roundTripNs(SimMember from, SimMember to) {
        return from.isAway() || to.isAway() ? NEVER : wiring.roundTripNs(from.node(), to.node());
    }

    private boolean reaches(SimMember from, SimMember to) {
        return roundTripNs(from, to) != NEVER;
    }
}
