package com.stagecast.relay.media.roll;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.time.PeerClock;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * A voice server's side of the {@link RollCall}: it answers, and learns who does not. A server is absent if every bridge
 * that can be believed says so. One that has fallen silent cannot, nor one that misses this server too. So a bridge's own
 * trouble raises no alarm, and neither does trouble that the whole cell shares. A gray server is covered like
 * an absent one, but keeps its browsers and its part as a standby.
 */
public final class Absences {
    /** A server that is back has a bundle or a beacon to send before its listeners can do without their standbys. */
    private static final long LONGEST_OVERLAP_NS = 200 * Timing.MS;

    /** Longer than a stall. Its listeners are leaving it by then. */
    private static final long GONE_AFTER_NS = 200 * Timing.MS;

    /** Nearly all absences of a machine whose time is stolen are shorter. */
    private static final long LONG_STALL_NS = 700 * Timing.MS;

    /** A server that has lost its listeners through a fault must not pass for a sound standby. */
    private static final long STAY_ON_ROLL_NS = 30 * Timing.SECOND;

    private static final long ENROL_AGAIN_NS = 100 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final String self;
    private final Map<Link, Call> calls = new LinkedHashMap<>();
    private final Map<String, Absence> absent = new LinkedHashMap<>();
    private final List<Watcher> watchers = new ArrayList<>();
    private final List<BooleanSupplier> reasonsToAttend = new ArrayList<>();
    private final Writer out = new Writer();
    private boolean hasNews;
    private long weighAtNs;
    private boolean attends;
    private long attendsUntilNs;
    private boolean plays;
    private boolean gray;
    private long lagNs;
    private long holdNs;
    private long patienceNs;
    private long enrolAtNs;

    public interface Watcher {
        /** The server's listeners may lack every frame that came to this cell since the given time. */
        void onAbsent(String server, long owedSinceNs);

        /** If it has restarted meanwhile, it has forgotten its listeners. */
        void onPresent(String server, boolean restarted);
    }

    /** A bridge's newest call. */
    private static final class Call {
        final Map<String, Long> owedSinceNs = new LinkedHashMap<>();
        final Set<String> missed = new HashSet<>(); // the others who owe frames are gray
        final long firstNs;
        final ReadDelay delay;
        long heardNs;

        Call(long firstNs) {
            this.firstNs = firstNs;
            delay = new ReadDelay(firstNs);
        }
    }

    /** When the bridges first agreed on it, and last did. */
    private static final class Absence {
        final long firstNs;
        long missedSinceNs;
        long lastNs;
        boolean told;
        boolean onlyGray;
        boolean restarted;

        Absence(long firstNs) {
            this.firstNs = firstNs;
            missedSinceNs = firstNs;
        }

        /** A server is covered for as long again as it was away, so that a false alarm is short too. */
        boolean isOver(long nowNs) {
            return nowNs - lastNs >= Math.min(LONGEST_OVERLAP_NS, lastNs - firstNs + Budgets.ABSENT_AFTER_NS);
        }
    }

    public Absences(Env env, Mesh mesh, String self) {
        this.env = env;
        this.mesh = mesh;
        this.self = self;
        mesh.on(Topic.ROLL, this::onCall);
    }

    public void watch(Watcher watcher) {
        watchers.add(watcher);
    }

    /** Only a server that is on the roll hears of absences, so one that stands by without seats says when it does. */
    public void attendWhile(BooleanSupplier standsBy) {
        reasonsToAttend.add(standsBy);
    }

    public boolean isAbsent(String server) {
        Absence absence = absent.get(server);
        return absence != null && absence.told && !absence.onlyGray;
    }

    /** Whether this server has a feed, and all of its threads are at work. */
    public boolean canPlay() {
        return plays;
    }

    /** Whether it has been absent for so long that it is no use as a standby. */
    public boolean isGone(String server) {
        Absence absence = absent.get(server);
        return absence != null && absence.lastNs - absence.missedSinceNs >= GONE_AFTER_NS;
    }

    /** Whether it is absent, but may well be back before a new connection to another would be of use. */
    public boolean mayBeStalling(String server) {
        Absence absence = absent.get(server);
        return absence != null && !absence.onlyGray && absence.lastNs - absence.missedSinceNs < LONG_STALL_NS;
    }

    /** How long datagrams wait in this server's socket, going by the calls. It takes two, since one bridge may be slow. */
    public long readDelayNs() {
        long leastNs = calls.size() < 2 ? 0 : Long.MAX_VALUE;
        for (Call call : calls.values()) {
            leastNs = Math.min(leastNs, call.delay.ns());
        }
        return leastNs;
    }

    /** The same for the call that waited longest since this was last asked. */
    public long takeWorstReadDelayNs() {
        long leastNs = calls.size() < 2 ? 0 : Long.MAX_VALUE;
        for (Call call : calls.values()) {
            leastNs = Math.min(leastNs, call.delay.takeWorstNs());
        }
        return leastNs;
    }

    /**
     * What this server answers from now on.
     *
     * @param cellHasListeners if not, it soon leaves the roll, so that an idle cell calls none. An empty server attends
     *     too, since it may be named as a standby
     * @param canPlay whether it has a feed, and all of its threads are at work. If not, it stays silent
     * @param newLagNs how much later than usual its audio has just left
     * @param newHoldNs how long it may keep a frame before that lag
     * @param newPatienceNs see {@link Patience}
     */
    public void state(boolean cellHasListeners, boolean canPlay, long newLagNs, long newHoldNs, long newPatienceNs) {
        boolean needed = cellHasListeners || reasonsToAttend.stream().anyMatch(BooleanSupplier::getAsBoolean);
        attendsUntilNs = needed ? env.nowNs() + STAY_ON_ROLL_NS : attendsUntilNs;
        attends = env.nowNs() < attendsUntilNs;
        plays = canPlay;
        lagNs = Math.min(newLagNs, Patience.MOST_NS);
        patienceNs = newPatienceNs;
        holdNs = newHoldNs;
    }

    /** Whether it asks, from now on, that its listeners' standbys play although it answers. */
    public void setGray(boolean isGray) {
        gray = isGray;
    }

    /** Call it after reading the socket, so that a server that wakes from a pause acts on the newest calls alone. */
    public void onTick(long nowNs) {
        if (nowNs >= enrolAtNs) {
            enrolAtNs = nowNs + ENROL_AGAIN_NS;
            calls.values().removeIf(call -> nowNs - call.heardNs > ENROL_AGAIN_NS);
            for (Link bridge : mesh.links(Role.BRIDGE)) {
                if (attends && !calls.containsKey(bridge)) {
                    answer(bridge, 0);
                }
            }
        }
        if (hasNews || (!absent.isEmpty() && nowNs >= weighAtNs)) {
            hasNews = false;
            weighAtNs = nowNs + Budgets.ROLL_CALL_NS;
            weigh(nowNs);
        }
    }

    private void onCall(Link bridge, Reader in) {
        if (bridge.role() != Role.BRIDGE) {
            throw new MalformedException("bridges call the roll");
        }
        long calledUs = in.varint();
        answer(bridge, calledUs);
        Call call = calls.computeIfAbsent(bridge, _ -> new Call(env.nowNs()));
        call.heardNs = env.nowNs();
        PeerClock clock = bridge.clock();
        long ageNs = clock.isKnown() ? call.heardNs - clock.earliestLocalNs(calledUs, call.heardNs) : 0;
        call.delay.onCall(ageNs, env.waitedNs(), clock.bestRttNs(), call.heardNs);
        call.owedSinceNs.clear();
        call.missed.clear();
        while (in.remaining() > 0) {
            String server = in.text();
            long owedNs = RollCall.readNs(in);
            if (!in.bool()) {
                call.missed.add(server);
            }
            Absence absence = absent.get(server);
            if (owedNs > 0) {
                call.owedSinceNs.put(server, call.heardNs - owedNs);
                hasNews = true;
            } else if (absence != null) {
                absence.restarted = true;
            }
        }
    }

    private void answer(Link bridge, long calledUs) {
        if (!attends
                && attendsUntilNs != 0) { // one that has restarted stays absent, since it has forgotten its listeners
            bridge.send(out.clear().choice(Topic.ROLL));
        } else if (attends && plays) {
            out.clear().choice(Topic.ROLL).varint(calledUs);
            bridge.send(out.varint(patienceNs / Timing.MS)
                    .varint((lagNs + holdNs) / Timing.MS)
                    .bool(gray));
        }
    }

    private List<Call> believed(long nowNs) {
        return calls.values().stream()
                .filter(call -> nowNs - call.heardNs < 2 * Budgets.ROLL_CALL_NS && !call.missed.contains(self))
                .toList();
    }

    /** Those whom no believable bridge vouches for. One that came after a server had gone has never heard of it. */
    private Map<String, Long> agreed(List<Call> believed) {
        Map<String, Long> agreed = new LinkedHashMap<>();
        believed.forEach(call -> call.owedSinceNs.forEach(agreed::putIfAbsent));
        agreed.remove(self);
        for (Call call : believed) {
            agreed.keySet().removeIf(server -> {
                Absence absence = absent.get(server);
                return !call.owedSinceNs.containsKey(server) && (absence == null || call.firstNs <= absence.firstNs);
            });
        }
        return agreed;
    }

    private void weigh(long nowNs) {
        List<Call> believed = believed(nowNs);
        agreed(believed).forEach((server, owedSinceNs) -> {
            Absence absence = absent.computeIfAbsent(server, _ -> new Absence(nowNs));
            absence.lastNs = nowNs;
            absence.onlyGray = believed.stream()
                    .anyMatch(call -> call.owedSinceNs.containsKey(server) && !call.missed.contains(server));
            absence.missedSinceNs = absence.onlyGray ? nowNs : absence.missedSinceNs;
            // A server that lags itself is patient with its neighbour: they may share the cause.
            if (!absence.told && nowNs - absence.firstNs >= lagNs) {
                absence.told = true;
                env.counters().get("absences_total").increment();
                watchers.forEach(watcher -> watcher.onAbsent(server, owedSinceNs));
            }
        });
        for (var each : new LinkedHashMap<>(absent).entrySet()) {
            if (each.getValue().isOver(nowNs)) {
                absent.remove(each.getKey());
                if (each.getValue().told) {
                    watchers.forEach(watcher -> watcher.onPresent(each.getKey(), each.getValue().restarted));
                }
            }
        }
    }
}
