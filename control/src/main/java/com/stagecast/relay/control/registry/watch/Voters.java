package com.stagecast.relay.control.registry.watch;

import com.stagecast.relay.control.registry.state.Fence;
import com.stagecast.relay.control.registry.state.FormerVoters;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Electorate;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Hearing;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How far the voters have got, and from that, which catalog version every lease from the cells must carry. That stays true
 * for ever, so every member keeps it, and a new leader has it at hand.
 */
public final class Voters {
    private static final long HEARD_WITHIN_NS = Timing.SECOND;

    private final Env env;
    private final RegistryState state;
    private final Catalog catalog;
    private final BrokerWatch brokers;
    private final Hearing hearing;
    private final Map<String, Report> reports = new HashMap<>();
    private final Map<List<String>, Long> reachedTogether = new HashMap<>();

    /** By lane: what its voters and the other lane's have blocked at one time. */
    private final long[] reachedWithOtherLane = new long[Lane.values().length];

    /** @param sentNs the earliest at which the voter can have said it */
    private record Report(String cell, long version, long sentNs, long atNs, long listenedNs) {}

    /**
     * The catalog versions below which the cells can grant a lane's brokers no lease from now on.
     *
     * @param afterRestartBelow for one that has restarted, and takes no lease from a lone voter before one from the registry
     */
    public record Blocked(long below, long afterRestartBelow) {
        /** Whether a broker, should it restart and forget what it said, can get no lease without the fence. */
        public boolean bindsWordOn(Fence fence) {
            return afterRestartBelow >= fence.version();
        }
    }

    public Voters(Env env, RegistryState state, BrokerWatch brokers, Hearing hearing) {
        this.env = env;
        this.state = state;
        this.catalog = state.catalog();
        this.brokers = brokers;
        this.hearing = hearing;
    }

    /** Says whether it may move a barrier, which a cell that claims ever more cannot keep doing. */
    public boolean onProgress(Link roomServer, FenceMessage.Progress progress) {
        long now = env.nowNs();
        Report old = reports.get(progress.voter());
        // One that has been removed may still confirm that.
        Node node = catalog.node(Electorate.nodeOf(progress.voter()));
        if (!roomServer.cell().equals(node != null ? node.cell() : old != null ? old.cell() : null)) {
            env.counters().dropped("progress_of_foreign_bridge").increment();
            return false;
        }
        if (!roomServer.clock().isKnown()) {
            return false;
        }
        long before = version(progress.voter());
        long sentNs = roomServer.clock().earliestLocalNs(progress.sentUs(), now);
        reports.put(
                progress.voter(),
                old != null && progress.version() < before
                        ? new Report(old.cell(), before, old.sentNs(), now, hearing.listenedNs())
                        : new Report(roomServer.cell(), progress.version(), sentNs, now, hearing.listenedNs()));
        boolean moved = version(progress.voter()) > before && before < catalog.version();
        if (moved) {
            Arrays.asList(Lane.values()).forEach(this::blockedBelow); // while this report counts
        }
        return moved;
    }

    /** From now on the cells can grant a broker of this lane no lease with a version below this. */
    public long blockedBelow(Lane lane) {
        return blockedBelow(lane, voters -> reached(lane, voters));
    }

    public Map<Lane, Blocked> blocked() {
        return Stream.of(Lane.values())
                .collect(Collectors.toMap(
                        lane -> lane,
                        lane -> new Blocked(
                                blockedBelow(lane), blockedBelow(lane, voters -> reachedAfterRestart(lane, voters)))));
    }

    private long reachedAfterRestart(Lane lane, List<String> voters) {
        return voters.size() == 1 ? Long.MAX_VALUE : reached(lane, voters);
    }

    private long blockedBelow(Lane lane, ToLongFunction<List<String>> reached) {
        long version = reached.applyAsLong(Electorate.of(catalog, lane));
        for (FormerVoters former : state.formerVoters()) {
            if (former.lane() == lane && !isRetired(former)) {
                version = Math.min(version, reached.applyAsLong(former.voters()));
            }
        }
        return version;
    }

    public boolean isHeard(String voter) {
        Report report = reports.get(voter);
        return report != null && env.nowNs() - report.atNs() < HEARD_WITHIN_NS;
    }

    /** While this member was listening. */
    public long silentNs(String voter) {
        Report report = reports.get(voter);
        return hearing.listenedNs() - (report == null ? 0 : report.listenedNs());
    }

    /** Whether enough of a lane's voters are heard for a barrier to pass. */
    public boolean areInTouch(Lane lane) {
        List<String> voters = Electorate.of(catalog, lane);
        List<String> others = Electorate.of(catalog, lane.other());
        ToLongFunction<String> heard = voter -> isHeard(voter) ? 1 : 0;
        boolean isAided = isVacant(lane.other()) || others.size() == 1 || ofBlockingSet(others, heard) > 0;
        return (isAided ? ofBlockingSet(voters, heard) : ofUnaidedSet(voters, heard)) > 0;
    }

    /**
     * Each of their majorities now holds a vote that is good only with a catalog in which they are replaced. Or it was a lone
     * voter, and the brokers have that catalog: one that restarts with an older takes its first lease from the registry.
     */
    public boolean isRetired(FormerVoters former) {
        return reached(former.lane(), former.voters()) >= former.until()
                || (former.voters().size() == 1
                        && lastHolders(former.lane()).allMatch(broker -> brokers.hasReached(broker, former.until())));
    }

    /** The brokers that may be forwarding in a lane. */
    public Stream<String> lastHolders(Lane lane) {
        return catalog.slots().stream()
                .filter(slot -> slot.lane() == lane && !slot.lastHolder().isEmpty())
                .map(Slot::lastHolder);
    }

    public void forgetTheDeparted() {
        List<List<String>> electorates = electorates();
        reachedTogether.keySet().retainAll(electorates);
        reports.keySet()
                .removeIf(voter -> catalog.node(Electorate.nodeOf(voter)) == null
                        && electorates.stream().noneMatch(voters -> voters.contains(voter)));
    }

    private List<List<String>> electorates() {
        return Stream.concat(
                        Stream.of(Lane.values()).map(lane -> Electorate.of(catalog, lane)),
                        state.formerVoters().stream().map(FormerVoters::voters))
                .toList();
    }

    private long reached(Lane lane, List<String> voters) {
        long unaided = reachedUnaided(voters);
        return Electorate.leansOnOtherLane(voters) ? Math.max(unaided, reachedWithOtherLane(lane)) : unaided;
    }

    /**
     * Only reports of about the same time count together. A voter that restarts can catch up from the others, and so lose a
     * version that they had yet to get.
     */
    private long reachedUnaided(List<String> voters) {
        return reachedTogether.merge(voters, ofUnaidedSet(voters, this::version), Math::max);
    }

    /** A lane with no broker vouches for nobody, and its next broker has all that is in the catalog now. */
    private long reachedWithOtherLane(Lane lane) {
        long other = isVacant(lane.other()) ? catalog.version() : reachedNow(lane.other());
        int at = lane.ordinal();
        reachedWithOtherLane[at] =
                Math.max(reachedWithOtherLane[at], Math.min(catalog.version(), Math.min(reachedNow(lane), other)));
        return reachedWithOtherLane[at];
    }

    /** By each of a lane's present and former electorates under whose lease a broker would vouch. */
    private long reachedNow(Lane lane) {
        Stream<List<String>> former = state.formerVoters().stream()
                .filter(each -> each.lane() == lane && reachedUnaided(each.voters()) < each.until())
                .filter(each -> reachedWithOtherLane[lane.ordinal()] < each.until())
                .map(FormerVoters::voters);
        return Stream.concat(Stream.of(Electorate.of(catalog, lane)), former)
                .filter(voters -> voters.size() > 1)
                .mapToLong(voters -> Math.max(reachedUnaided(voters), ofBlockingSet(voters, this::version)))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private boolean isVacant(Lane lane) {
        return lastHolders(lane).findAny().isEmpty();
    }

    /** The highest value that all of some blocking set have. */
    private static long ofBlockingSet(List<String> voters, ToLongFunction<String> value) {
        if (Electorate.isSeconded(voters)) {
            return Electorate.blocked(voters, value);
        }
        long[] values = new long[voters.size()];
        Arrays.setAll(values, i -> value.applyAsLong(voters.get(i)));
        Arrays.sort(values);
        return voters.isEmpty() ? Long.MAX_VALUE : values[values.length - blockingSetSize(voters)];
    }

    /** The same for a set that needs nothing of the other lane. Of voters who may catch up from there, that is all. */
    private static long ofUnaidedSet(List<String> voters, ToLongFunction<String> value) {
        return Electorate.leansOnOtherLane(voters)
                ? voters.stream().mapToLong(value).min().orElseThrow()
                : ofBlockingSet(voters, value);
    }

    /**
     * The fewest voters who share two with every majority, since one may be lying. In a small cluster that would be all of
     * them, and a dead cell would stop every hand-off, so there they share one.
     */
    public static int blockingSetSize(List<String> voters) {
        int sharingOne = voters.size() - voters.size() / 2;
        return sharingOne + 1 < voters.size() ? sharingOne + 1 : sharingOne;
    }

    private long version(String voter) {
        Report report = reports.get(voter);
        return report == null || env.nowNs() - report.sentNs() > FenceMessage.Progress.LIFE_NS ? 0 : report.version();
    }
}
