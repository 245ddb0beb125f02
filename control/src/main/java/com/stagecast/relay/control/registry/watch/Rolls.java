package com.stagecast.relay.control.registry.watch;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.ConnectedSpeakers;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.census.Census;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.core.mesh.Hearing;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** What the brokers' {@link Census} says. Every member hears them, so a new leader has it at hand. */
public final class Rolls {
    /** A burst takes this thread about 0.7 ms, so recounts take under a tenth of it, however many brokers need one. */
    private static final long REST_PER_BURST_NS = 8 * Timing.MS;

    public final Attendance speakers;

    private final Env env;
    private final ClusterClock clock;
    private final Catalog catalog;
    private final Hearing hearing;
    private final Map<String, CallRun> runs = new HashMap<>();

    /** As the last look found them: each run that had not lapsed, and whether it had settled. */
    private final Map<CallRun, Boolean> unlapsed = new LinkedHashMap<>();

    private final Map<String, Long> nodesUntilNs = new HashMap<>();
    private final Map<OnLane, Long> onLaneUntilNs = new HashMap<>();
    private Set<Slot> slots = Set.of();
    private boolean isRecounting;
    private LongConsumer onMonitored = _ -> {};
    private long tendAtNs;
    private long recountAtNs;

    private record OnLane(String node, Lane lane) {}

    public Rolls(Env env, Mesh mesh, ConnectedSpeakers recorded) {
        this.env = env;
        clock = mesh.clock();
        catalog = mesh.catalog();
        hearing = mesh.hearing();
        speakers = new Attendance(env, catalog, recorded, this::witnessesOf);
    }

    /** Calls back at each roll call with the rooms that a monitor keeps from timing out. */
    public void watchMonitors(LongConsumer watcher) {
        onMonitored = watcher;
    }

    public void onMessage(Link from, Reader in) {
        if (from.role() != Role.BROKER) {
            throw new MalformedException("only brokers call the roll");
        }
        long nowNs = env.nowNs();
        CallRun run = runOf(from, nowNs);
        Node broker = catalog.node(from.node());
        Census.read(in, line -> {
            switch (line) {
                case Census.Server(String name) -> {
                    if (catalog.node(name) != null) {
                        nodesUntilNs.put(name, CallRun.lapseNs(nowNs, 1));
                        if (broker != null) {
                            onLaneUntilNs.put(new OnLane(name, broker.lane()), CallRun.lapseNs(nowNs, 1));
                        }
                    }
                }
                case Census.Present present -> speakers.onPresent(run, present, nowNs);
                case Census.Monitored(long room) -> onMonitored.accept(room);
                case Census.Absent absent -> speakers.onAbsent(from.node(), absent);
                case Census.Recounted span -> run.onRecounted(span, nowNs);
                case Census.Query _, Census.Recount _ ->
                    throw new MalformedException("only the registry asks about speakers");
            }
        });
    }

    private CallRun runOf(Link broker, long nowNs) {
        CallRun run = runs.get(broker.node());
        if (run == null || !run.continuesWith(broker, nowNs)) {
            run = new CallRun(broker, nowNs);
            runs.put(broker.node(), run);
            unlapsed.put(run, false);
            isRecounting = true;
        }
        return run;
    }

    /** Asks one broker, whichever has been due the longest. Returns when to call again. */
    private long recount(long nowNs) {
        if (isRecounting && nowNs >= recountAtNs) {
            recountAtNs = nowNs + REST_PER_BURST_NS;
            isRecounting = runs.values().stream().anyMatch(run -> !run.isRecounted());
            runs.values().stream()
                    .filter(run -> run.askAtNs() <= nowNs && isCurrent(run) && hearing.isListening())
                    .min(Comparator.comparingLong(CallRun::askAtNs))
                    .ifPresent(run -> run.askForRecount(nowNs));
        }
        return isRecounting ? recountAtNs : Long.MAX_VALUE;
    }

    /** The slots that have changed, and those whose broker's word has begun or ceased to count. */
    private IntSet slotsInDoubt() {
        Set<String> brokers = new HashSet<>();
        for (Map.Entry<CallRun, Boolean> each : unlapsed.entrySet()) {
            CallRun run = each.getKey();
            if (each.setValue(run.isSettled()) != run.isSettled() || !isCurrent(run)) {
                brokers.add(run.link.node());
            }
        }
        unlapsed.keySet().removeIf(run -> !isCurrent(run));
        Set<Slot> before = slots;
        slots = Set.copyOf(catalog.slots());
        return IntOpenHashSet.toSet(slots.stream()
                .filter(slot -> !before.contains(slot) || brokers.contains(slot.lastHolder()))
                .mapToInt(Slot::id));
    }

    /** Whether a bridge of its cell hears a node. */
    public boolean hears(String node) {
        return env.nowNs() < nodesUntilNs.getOrDefault(node, Long.MIN_VALUE);
    }

    /** Whether a broker of that lane calls the roll, and none says that a bridge hears the node. */
    public boolean isMissedOn(Lane lane, String node) {
        return hasHeardEveryCall()
                && env.nowNs() >= onLaneUntilNs.getOrDefault(new OnLane(node, lane), Long.MIN_VALUE)
                && catalog.slots().stream().anyMatch(slot -> slot.lane() == lane && isCalledBy(slot.broker()));
    }

    /** Whether a node of a cell may be getting audio: a bridge hears it, or this member may have missed a broker that says so. */
    public boolean mayBeFed(String node) {
        return hears(node)
                || !hasHeardEveryCall()
                || catalog.slots().stream()
                        .map(Slot::lastHolder)
                        .anyMatch(broker -> !broker.isEmpty() && !isCalledBy(broker));
    }

    /** A directory forgets nobody while a server that it misses may be playing. */
    public void onMissing(Link from, Reader in) {
        if (from.role() != Role.DIRECTORY
                || !(DirectoryMessage.read(in) instanceof DirectoryMessage.Missing(String server))) {
            throw new MalformedException("not a directory's question for the registry");
        }
        from.send(new DirectoryMessage.Sighting(server, !catalog.hasCaughtUp() || mayBeFed(server), hears(server))
                .write(new Writer()));
    }

    /** Whether a name that has lapsed was left out of the calls, and not dropped here. */
    private boolean hasHeardEveryCall() {
        return hearing.hasListenedFor(CallRun.lapseNs(0, 1));
    }

    boolean isCalledByAny() {
        return hasHeardEveryCall() && runs.values().stream().anyMatch(this::isCurrent);
    }

    public boolean isCalledBy(String broker) {
        CallRun run = runs.get(broker);
        return run != null && isCurrent(run);
    }

    /** Whether the holder of one of a slot's rooms has had the time to reach both brokers, and has reached only this one. */
    public boolean hasHolderToItself(Slot slot) {
        return speakers.hasHolderToItself(slot);
    }

    /** Forgets who has gone. The leader also proposes what the records have yet to show. */
    public long onTick(long nowNs, boolean leading, Consumer<Command> propose) {
        if (nowNs >= tendAtNs) {
            tend(nowNs, leading, propose);
        }
        return Math.min(tendAtNs, recount(nowNs));
    }

    private void tend(long nowNs, boolean leading, Consumer<Command> propose) {
        tendAtNs = nowNs + SpeakerState.ROLL_CALL_NS;
        runs.values().removeIf(run -> !isCurrent(run));
        speakers.doubt(slotsInDoubt());
        nodesUntilNs.values().removeIf(untilNs -> untilNs < nowNs);
        onLaneUntilNs.values().removeIf(untilNs -> untilNs < nowNs);
        speakers.tend(nowNs);
        speakers.unmixed.tend(leading, clock.nowMs(), propose);
        if (leading) {
            speakers.changes(clock.nowMs()).forEach(propose);
        }
    }

    /** The runs of all brokers that may be carrying the room, or none if one of them is not heard. */
    private List<CallRun> witnessesOf(Room room) {
        List<CallRun> heard = new ArrayList<>(2);
        for (Lane lane : Lane.values()) {
            Slot slot = catalog.slot(room.slot(lane));
            if (slot != null && !slot.lastHolder().isEmpty()) {
                CallRun run = runs.get(slot.lastHolder());
                if (run == null || !run.isSettled() || !isCurrent(run)) {
                    return List.of();
                }
                heard.add(run);
            }
        }
        return heard;
    }

    private boolean isCurrent(CallRun run) {
        return run.isCurrent(env.nowNs());
    }
}
