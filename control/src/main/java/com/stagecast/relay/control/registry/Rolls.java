package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.ConnectedSpeakers;
import com.stagecast.relay.control.registry.state.ConnectedSpeakers.Speaker;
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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the brokers' {@link Census} says. Every member hears them, so a new leader has them at hand. A speaker is lost
 * only when each broker of their room goes on calling the roll without them, never because the calls have stopped
 * or parts of them are lost.
 */
final class Rolls {
    /** With each roll call. The rest wait for the next, so that a crowd of speakers holds up no caller's write. */
    private static final int MAX_PROPOSALS = 512;

    private final Env env;
    private final ClusterClock clock;
    private final Catalog catalog;
    private final ConnectedSpeakers recorded;
    private final Map<String, Run> runs = new HashMap<>();
    private final Map<String, Long> nodesUntilNs = new HashMap<>();
    private final Map<Naming, Long> namingsUntilNs = new HashMap<>();
    private final Map<Speaker, Sighting> sightings = new LinkedHashMap<>();
    private final Map<String, Map<Long, Stay>> holdersByBroker = new HashMap<>();
    private long tendAtNs;

    /** A broker's unbroken run of calls, in which it has named everybody by {@code completeAtNs}. */
    private record Run(long completeAtNs, long lastNs, WholeCalls whole) {}

    private record Naming(String broker, String node) {}

    /** A room's holder at one broker. */
    private record Stay(long sinceNs, long untilNs) {}

    /** They are speaking while either broker says so. */
    private record Sighting(long untilNs, long speakingUntilNs, Bitrate bitrate) {}

    /** One broker may admit nothing, so the higher of two reports stands until its own broker's next is due. */
    private record Bitrate(int kbitPerS, long untilNs) {
        Bitrate then(int newKbitPerS, long nowNs) {
            return newKbitPerS < kbitPerS && nowNs < untilNs
                    ? this
                    : new Bitrate(newKbitPerS, nowNs + 3 * SpeakerState.ROLL_CALL_NS / 2);
        }
    }

    Rolls(Env env, ClusterClock clock, Catalog catalog, ConnectedSpeakers recorded) {
        this.env = env;
        this.clock = clock;
        this.catalog = catalog;
        this.recorded = recorded;
    }

    void onMessage(Link from, Reader in) {
        if (from.role() != Role.BROKER) {
            throw new MalformedException("only brokers call the roll");
        }
        long nowNs = env.nowNs();
        Census.read(in, new Census.Hearer() {
            @Override
            public void onCall(Census.Part part) {
                Run before = runs.get(from.node());
                Run run = before != null && isCurrent(before)
                        ? new Run(before.completeAtNs(), nowNs, before.whole())
                        : new Run(after(nowNs, part.longestWait()), nowNs, new WholeCalls());
                run.whole().onPart(part, nowNs);
                runs.put(from.node(), run);
            }

            @Override
            public void onNode(String name) {
                if (catalog.node(name) != null) {
                    nodesUntilNs.put(name, after(nowNs, 1));
                    namingsUntilNs.put(new Naming(from.node(), name), after(nowNs, 1));
                }
            }

            @Override
            public void onSpeaker(long room, String participant, boolean silent, int kbitPerS, int wait) {
                Speaker speaker = new Speaker(room, participant);
                boolean fits = sightings.size() < ConnectedSpeakers.MAX || sightings.containsKey(speaker);
                Room known = catalog.room(room);
                boolean holds = known != null && known.floor().isHeldBy(participant);
                if (holds) {
                    holdersByBroker
                            .computeIfAbsent(from.node(), _ -> new HashMap<>())
                            .merge(
                                    room,
                                    new Stay(nowNs, after(nowNs, 1)),
                                    (old, stay) -> new Stay(old.sinceNs(), stay.untilNs()));
                }
                if (fits && known != null) {
                    Sighting old = sightings.getOrDefault(speaker, new Sighting(0, 0, new Bitrate(0, 0)));
                    // The other broker may be fuller, and name those without the floor less often.
                    long untilNs = Math.max(after(nowNs, wait), holds ? 0 : old.untilNs());
                    sightings.put(
                            speaker,
                            new Sighting(
                                    untilNs,
                                    silent ? old.speakingUntilNs() : after(nowNs, wait),
                                    old.bitrate().then(kbitPerS, nowNs)));
                }
            }
        });
    }

    /** Whether a bridge of its cell hears a node. */
    boolean hears(String node) {
        return env.nowNs() < nodesUntilNs.getOrDefault(node, Long.MIN_VALUE);
    }

    /** The same, of a bridge that reaches this broker. */
    boolean isNamedBy(String broker, String node) {
        return env.nowNs() < namingsUntilNs.getOrDefault(new Naming(broker, node), Long.MIN_VALUE);
    }

    /** Whether a node of a cell may be getting audio: a bridge hears it, or a broker that would say so is not heard. */
    boolean mayBeFed(String node) {
        return hears(node)
                || catalog.slots().stream()
                        .map(Slot::lastHolder)
                        .anyMatch(broker -> !broker.isEmpty() && !isCalledBy(broker));
    }

    /** A directory forgets nobody while a server that it misses may be playing. */
    void onMissing(Link from, Reader in) {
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

    boolean isCalledBy(String broker) {
        Run run = runs.get(broker);
        return run != null && isCurrent(run);
    }

    /** Whether the holder of one of a slot's rooms has had the time to reach both brokers, and has reached only this one. */
    boolean hasHolderToItself(Slot slot) {
        return holdersByBroker.getOrDefault(slot.broker(), Map.of()).entrySet().stream()
                .filter(each ->
                        each.getValue().untilNs() > after(each.getValue().sinceNs(), 2))
                .map(each -> catalog.room(each.getKey()))
                .anyMatch(room -> room != null
                        && room.slot(slot.lane()) == slot.id()
                        && !Stream.of(Lane.values()).allMatch(lane -> hasHolder(catalog.broker(room, lane), room)));
    }

    /** Whether this member would know if one of the room's speakers came or went. */
    boolean oversees(Room room) {
        return env.nowNs() < after(calledUntilNs(room), 1);
    }

    Read.Air air(Room room) {
        if (!room.floor().isHeldBy(room.floor().speaker())) {
            return Read.Air.NONE;
        }
        Sighting holder = sightings.get(new Speaker(room.id(), room.floor().speaker()));
        if (holder != null && env.nowNs() < holder.untilNs()) {
            return env.nowNs() < holder.speakingUntilNs() ? Read.Air.ON_AIR : Read.Air.SILENT;
        }
        return oversees(room) ? Read.Air.LOST : Read.Air.UNKNOWN;
    }

    /** Of a room that is on air, and otherwise 0. */
    int kbitPerS(Room room) {
        Sighting holder = sightings.get(new Speaker(room.id(), room.floor().speaker()));
        return holder != null && air(room) == Read.Air.ON_AIR ? holder.bitrate().kbitPerS() : 0;
    }

    /** Forgets who has gone. The leader also proposes what the records have yet to show. */
    long onTick(long nowNs, boolean leading, Consumer<Command> propose) {
        if (nowNs < tendAtNs) {
            return tendAtNs;
        }
        tendAtNs = nowNs + SpeakerState.ROLL_CALL_NS;
        runs.values().removeIf(run -> !isCurrent(run));
        holdersByBroker.values().forEach(stays -> stays.values().removeIf(stay -> stay.untilNs() < nowNs));
        holdersByBroker.values().removeIf(Map::isEmpty);
        nodesUntilNs.values().removeIf(untilNs -> untilNs < nowNs);
        namingsUntilNs.values().removeIf(untilNs -> untilNs < nowNs);
        sightings.entrySet().removeIf(each -> each.getValue().untilNs() < nowNs && isOver(each));
        if (leading) {
            long wallMs = clock.nowMs();
            Stream<Command> lost = recorded.all()
                    .filter(speaker -> !sightings.containsKey(speaker) && isOverseen(speaker))
                    .map(speaker -> new Command.Attend(speaker, false, wallMs));
            Stream<Command> connected = sightings.entrySet().stream()
                    .filter(each -> nowNs < each.getValue().untilNs() && !recorded.has(each.getKey()))
                    .map(each -> new Command.Attend(each.getKey(), true, wallMs));
            Stream.concat(lost, connected).limit(MAX_PROPOSALS).forEach(propose);
        }
        return tendAtNs;
    }

    private boolean hasHolder(@Nullable Node broker, Room room) {
        return broker != null
                && holdersByBroker.getOrDefault(broker.name(), Map.of()).containsKey(room.id());
    }

    private boolean isOver(Map.Entry<Speaker, Sighting> sighting) {
        Room room = catalog.room(sighting.getKey().room());
        return room == null || sighting.getValue().untilNs() < calledUntilNs(room);
    }

    private boolean isOverseen(Speaker speaker) {
        Room room = catalog.room(speaker.room());
        return room != null && oversees(room);
    }

    /** Until when all who may be carrying the room have been heard in full, each for long enough to name everybody. */
    private long calledUntilNs(Room room) {
        long untilNs = Long.MAX_VALUE;
        for (Lane lane : Lane.values()) {
            Slot slot = catalog.slot(room.slot(lane));
            if (slot != null && !slot.lastHolder().isEmpty()) {
                Run run = runs.get(slot.lastHolder());
                untilNs = Math.min(
                        untilNs,
                        run != null && run.lastNs() >= run.completeAtNs()
                                ? run.whole().lastNs()
                                : Long.MIN_VALUE);
            }
        }
        return untilNs == Long.MAX_VALUE ? Long.MIN_VALUE : untilNs;
    }

    private boolean isCurrent(Run run) {
        return env.nowNs() < after(run.lastNs(), 1);
    }

    private static long after(long ns, int wait) {
        return ns + (long) wait * Census.CHANCES * SpeakerState.ROLL_CALL_NS;
    }
}
