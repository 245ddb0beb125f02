package com.stagecast.relay.control.lead;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.mesh.Hearing;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a group's lead with a member that can do the job. The log needs only a majority of members, so it would keep a
 * leader that reaches nobody else. A leader that misses a peer asks its fellows whom they reach, and hands over to one that
 * would gain more peers than it lost. Each such move raises the leader's count, so the lead cannot go round in a circle
 * unless a peer follows it with its silence. No cell gets {@linkplain Favours to do that}.
 */
public final class Stewardship {
    private static final long LOOK_EVERY_NS = 100 * Timing.MS;
    private static final long POLL_EVERY_NS = 200 * Timing.MS;
    private static final long REPORT_LIFE_NS = Timing.SECOND;

    /** A hand-over that fails holds writes up for a second. */
    private static final long HAND_OVER_AGAIN_NS = 2 * Timing.SECOND;

    /** A thread that is this busy may be dropping its peers' answers itself, and its heir would inherit the load. */
    private static final double SATURATED = 0.9;

    /** A follower that is busier would do no better as the leader. */
    private static final double HAS_TIME_BELOW = 0.5;

    /** By then it has refused its overload, so what still keeps it busy or deaf is a fault. */
    private static final long SATURATION_EXCUSES_NS = 3 * Timing.SECOND;

    /** A leader that is far behind reads its fellows' reports late too. */
    private static final long STANDING_LIFE_NS = 15 * Timing.SECOND;

    /** Stands among the {@link Favours} for a move off a slow leader. No cell has this name. */
    private static final String SLOW_LEADER = "";

    private final NodeContext context;
    private final Mesh mesh;
    private final ReplicatedLog log;
    private final List<Duty> duties;
    private final Map<String, Report> reports = new TreeMap<>();

    /** Each fellow's last report, however old. */
    private final Map<String, Report> standings = new TreeMap<>();

    private final Map<String, Long> heaps = new TreeMap<>();
    private final Favours favours = new Favours();

    /** The one cell for which a hand-over has just been begun, if it is for one. */
    private @Nullable String sake;

    private long lookAtNs;
    private long pollAtNs;
    private long handOverAtNs;
    private long bestPlacedNs;
    private long keptUpNs;

    /** A fellow's reach, and our own as we asked for it, each by duty; its recent {@link Favours}; and whether it could do more. */
    private record Report(long askedNs, List<Reach> ours, List<Reach> theirs, List<String> favoured, boolean hasTime) {}

    /** @param duties the weightiest first: a later one counts only between members that tie in the earlier */
    public Stewardship(NodeContext context, Mesh mesh, ReplicatedLog log, List<Duty> duties) {
        this.context = context;
        this.mesh = mesh;
        this.log = log;
        this.duties = duties;
        log.fellows().answerWith(this::report);
    }

    /** Whether a fellow reaches a peer that this leader misses, which is then cut off and not dead. */
    public boolean isCutOff(Duty duty, String peer) {
        int index = duties.indexOf(duty);
        return reports.values().stream()
                .anyMatch(report -> !report.ours().get(index).has(peer)
                        && report.theirs().get(index).has(peer));
    }

    /** Whether this leader knows what becomes of a duty's peers: it reaches some, and those that it misses seem dead. */
    public boolean oversees(Duty duty) {
        List<String> missed = missed(duty);
        return missed.isEmpty()
                || (missed.size() < peers(duty).size() && missed.stream().noneMatch(peer -> isCutOff(duty, peer)));
    }

    /** What each fellow's process may use, as far as it has ever said. Asking has them asked again. */
    public Map<String, Long> heapsOfFellows() {
        poll(context.env().nowNs());
        heaps.keySet().removeIf(log.fellows()::lacks);
        return Collections.unmodifiableMap(heaps);
    }

    public long onTick(long now) {
        if (now < lookAtNs) {
            return lookAtNs;
        }
        lookAtNs = now + LOOK_EVERY_NS;
        if (sake != null && !log.isLeader()) {
            favours.note(sake, now);
        }
        if (!log.isLeader() || now >= handOverAtNs) {
            sake = null;
        }
        if (log.isLeader() && duties.stream().anyMatch(duty -> !missed(duty).isEmpty())) {
            reports.values().removeIf(report -> now - report.askedNs() > REPORT_LIFE_NS);
            poll(now);
            handOverIfOutdone(now);
        } else {
            reports.clear();
            bestPlacedNs = now;
        }
        boolean cutOff = !reports.isEmpty()
                && duties.stream().anyMatch(duty -> missed(duty).stream().anyMatch(peer -> isCutOff(duty, peer)));
        context.env().counters().get("leader_cut_off").set(cutOff ? 1 : 0);
        return lookAtNs;
    }

    /**
     * For a leader that takes on little work while it is behind. If it stays behind all the same, its machine is too slow, and it hands
     * over to a fellow that has time. That happens once in a long while, in case the heir fares no better.
     */
    public void handOverIfTooSlow(long now) {
        if (!log.isLeader() || mesh.hearing().lagNs() < Hearing.LONGEST_WAIT_NS) {
            keptUpNs = now;
        } else {
            poll(now);
        }
        if (now - keptUpNs > SATURATION_EXCUSES_NS && now >= handOverAtNs) {
            standings.values().removeIf(report -> now - report.askedNs() > STANDING_LIFE_NS);
            List<String> heirs = standings.entrySet().stream()
                    .filter(each -> each.getValue().hasTime())
                    .map(Map.Entry::getKey)
                    .toList();
            if (!heirs.isEmpty() && !wasFavoured(SLOW_LEADER, standings)) {
                handOverAtNs = now + HAND_OVER_AGAIN_NS;
                sake = SLOW_LEADER;
                log.fellows().handOver(heirs);
            }
        }
    }

    private void poll(long now) {
        if (now >= pollAtNs) {
            pollAtNs = now + POLL_EVERY_NS;
            List<Reach> ours = reach();
            log.fellows().poll((fellow, bytes) -> {
                Reader in = new Reader(bytes);
                heaps.put(fellow, in.varint());
                Report report = new Report(now, ours, in.list(Reach::read), in.list(Reader::text), in.bool());
                reports.put(fellow, report);
                standings.put(fellow, report);
            });
        }
    }

    private void handOverIfOutdone(long now) {
        List<Reach> ours = reach();
        Map<String, long[]> gains = new TreeMap<>();
        reports.forEach((fellow, report) -> gains.put(
                fellow,
                IntStream.range(0, duties.size())
                        .mapToLong(duty -> gain(duty, ours.get(duty), report))
                        .toArray()));
        // A leader that is not listening misses its peers through its own fault. Only a quicker machine cures that.
        gains.keySet()
                .removeIf(fellow -> !hasListened()
                        && !Objects.requireNonNull(reports.get(fellow)).hasTime());
        List<String> heirs = gains.entrySet().stream()
                .filter(each -> Arrays.compare(each.getValue(), new long[duties.size()]) > 0)
                .sorted((one, other) -> Arrays.compare(other.getValue(), one.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        boolean isExcused =
                (context.env().load() >= SATURATED || !hasListened()) && now - bestPlacedNs < SATURATION_EXCUSES_NS;
        if (heirs.isEmpty()) {
            bestPlacedNs = now;
        } else if (now >= handOverAtNs && !isExcused) {
            handOverAtNs = now + HAND_OVER_AGAIN_NS;
            Report heir = Objects.requireNonNull(reports.get(heirs.getFirst()));
            sake = IntStream.range(0, duties.size())
                    .mapToObj(duty -> onlyCellGained(duty, heir))
                    .flatMap(Optional::stream)
                    .findFirst()
                    .orElse(null);
            log.fellows().handOver(heirs);
        }
    }

    /** For as long as it takes to miss a peer. */
    private boolean hasListened() {
        return mesh.hearing().hasListenedFor(REPORT_LIFE_NS);
    }

    private long gain(int duty, Reach ours, Report report) {
        Reach theirs = report.theirs().get(duty);
        boolean mayGain = onlyCellGained(duty, report)
                .filter(cell -> wasFavoured(cell, reports))
                .isEmpty();
        long gain = 0;
        for (String peer : peers(duties.get(duty))) {
            if (ours.has(peer)) {
                gain -= theirs.has(peer) ? 0 : 1;
            } else if (mayGain && theirs.outdoes(report.ours().get(duty), peer)) {
                gain++;
            }
        }
        return gain;
    }

    /** The one cell that a fellow would add, while this leader has enough of the others to work on without it. */
    private Optional<String> onlyCellGained(int index, Report report) {
        Duty duty = duties.get(index);
        List<String> missed = duty.byCell() ? missed(duty) : List.of();
        List<String> gained = missed.stream()
                .filter(cell -> report.theirs().get(index).outdoes(report.ours().get(index), cell))
                .toList();
        return gained.size() == 1 && 2 * missed.size() <= peers(duty).size()
                ? Optional.of(gained.getFirst())
                : Optional.empty();
    }

    private boolean wasFavoured(String cell, Map<String, Report> byFellow) {
        return favours.recent(context.env().nowNs()).contains(cell)
                || byFellow.values().stream()
                        .anyMatch(report -> report.favoured().contains(cell));
    }

    private byte[] report() {
        return new Writer()
                .varint(context.heapBytes())
                .list(reach(), (out, each) -> each.write(out))
                .list(favours.recent(context.env().nowNs()), Writer::text)
                .bool(hasListened() && context.env().load() < HAS_TIME_BELOW)
                .toBytes();
    }

    private List<Reach> reach() {
        return duties.stream().map(duty -> Reach.of(context.self(), mesh, duty)).toList();
    }

    private List<String> missed(Duty duty) {
        Reach reach = Reach.of(context.self(), mesh, duty);
        return peers(duty).stream().filter(peer -> !reach.has(peer)).toList();
    }

    /** Voice servers talk only to their own cell. */
    private Set<String> peers(Duty duty) {
        return mesh.catalog().nodes(duty.role()).stream()
                .filter(node -> duty.role() != Role.VOICE
                        || node.cell().equals(context.self().cell()))
                .map(node -> duty.peer(node.name(), node.cell()))
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
