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
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the brokers' {@link Census} says. Every member hears them, so a new leader has it at hand. */
public final class Rolls {
    public final Attendance speakers;

    private final Env env;
    private final ClusterClock clock;
    private final Catalog catalog;
    private final Map<String, Run> runs = new HashMap<>();
    private final Map<String, Long> nodesUntilNs = new HashMap<>();
    private final Map<String, Map<Long, Stay>> holdersByBroker = new HashMap<>();
    private long tendAtNs;

    /** A broker's unbroken run of calls. Its speakers have had the time to find it by {@code settledAtNs}. */
    private record Run(Link link, long settledAtNs, long lastNs) {}

    /** A room's holder at one broker. */
    private record Stay(long sinceNs, long untilNs) {}

    public Rolls(Env env, ClusterClock clock, Catalog catalog, ConnectedSpeakers recorded) {
        this.env = env;
        this.clock = clock;
        this.catalog = catalog;
        speakers = new Attendance(env, catalog, recorded, this::witnessesOf);
    }

    public void onMessage(Link from, Reader in) {
        if (from.role() != Role.BROKER) {
            throw new MalformedException("only brokers call the roll");
        }
        long nowNs = env.nowNs();
        Run before = runs.get(from.node());
        runs.put(
                from.node(),
                new Run(from, before != null && isCurrent(before) ? before.settledAtNs() : after(nowNs, 1), nowNs));
        Census.read(in, line -> {
            switch (line) {
                case Census.Server(String name) -> {
                    if (catalog.node(name) != null) {
                        nodesUntilNs.put(name, after(nowNs, 1));
                    }
                }
                case Census.Present present -> onPresent(from.node(), present, nowNs);
                case Census.Absent absent -> speakers.onAbsent(from.node(), absent);
                case Census.Query _ -> throw new MalformedException("only the registry asks about speakers");
            }
        });
    }

    private void onPresent(String broker, Census.Present line, long nowNs) {
        Room room = catalog.room(line.room());
        if (room == null) {
            return;
        }
        speakers.onPresent(broker, line, after(nowNs, line.callsToNext()));
        if (room.floor().isHeldBy(line.participant())) {
            holdersByBroker
                    .computeIfAbsent(broker, _ -> new HashMap<>())
                    .merge(
                            room.id(),
                            new Stay(nowNs, after(nowNs, 1)),
                            (old, stay) -> new Stay(old.sinceNs(), stay.untilNs()));
        }
    }

    /** Whether a bridge of its cell hears a node. */
    public boolean hears(String node) {
        return env.nowNs() < nodesUntilNs.getOrDefault(node, Long.MIN_VALUE);
    }

    /** Whether a node of a cell may be getting audio: a bridge hears it, or a broker that would say so is not heard. */
    public boolean mayBeFed(String node) {
        return hears(node)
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
        from.send(
                new DirectoryMessage.Sighting(server, !catalog.hasCaughtUp() || mayBeFed(server)).write(new Writer()));
    }

    boolean isCalledByAny() {
        return runs.values().stream().anyMatch(this::isCurrent);
    }

    public boolean isCalledBy(String broker) {
        Run run = runs.get(broker);
        return run != null && isCurrent(run);
    }

    /** Whether the holder of one of a slot's rooms has had the time to reach both brokers, and has reached only this one. */
    public boolean hasHolderToItself(Slot slot, Predicate<Room> counts) {
        return holdersByBroker.getOrDefault(slot.broker(), Map.of()).entrySet().stream()
                .filter(each ->
                        each.getValue().untilNs() > after(each.getValue().sinceNs(), 2))
                .map(each -> catalog.room(each.getKey()))
                .anyMatch(room -> room != null
                        && room.slot(slot.lane()) == slot.id()
                        && counts.test(room)
                        && !Stream.of(Lane.values()).allMatch(lane -> hasHolder(catalog.broker(room, lane), room)));
    }

    /** Forgets who has gone. The leader also proposes what the records have yet to show. */
    public long onTick(long nowNs, boolean leading, Consumer<Command> propose) {
        if (nowNs < tendAtNs) {
            return tendAtNs;
        }
        tendAtNs = nowNs + SpeakerState.ROLL_CALL_NS;
        runs.values().removeIf(run -> !isCurrent(run));
        holdersByBroker.values().forEach(stays -> stays.values().removeIf(stay -> stay.untilNs() < nowNs));
        holdersByBroker.values().removeIf(Map::isEmpty);
        nodesUntilNs.values().removeIf(untilNs -> untilNs < nowNs);
        speakers.tend(nowNs);
        if (leading) {
            speakers.changes(clock.nowMs()).forEach(propose);
        }
        return tendAtNs;
    }

    private boolean hasHolder(@Nullable Node broker, Room room) {
        return broker != null
                && holdersByBroker.getOrDefault(broker.name(), Map.of()).containsKey(room.id());
    }

    /** The links to all brokers that may be carrying the room, or none if one of them is not heard. */
    private List<Link> witnessesOf(Room room) {
        List<Link> links = new ArrayList<>(2);
        for (Lane lane : Lane.values()) {
            Slot slot = catalog.slot(room.slot(lane));
            if (slot != null && !slot.lastHolder().isEmpty()) {
                Run run = runs.get(slot.lastHolder());
                if (run == null || run.lastNs() < run.settledAtNs() || !isCurrent(run)) {
                    return List.of();
                }
                links.add(run.link());
            }
        }
        return links;
    }

    private boolean isCurrent(Run run) {
        return env.nowNs() < after(run.lastNs(), 1);
    }

    private static long after(long ns, int wait) {
        return ns + (long) wait * Census.CHANCES * SpeakerState.ROLL_CALL_NS;
    }
}
