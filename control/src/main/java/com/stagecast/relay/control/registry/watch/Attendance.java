package com.stagecast.relay.control.registry.watch;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.ConnectedSpeakers;
import com.stagecast.relay.control.registry.state.ConnectedSpeakers.Speaker;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.core.census.Census;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Lane;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the brokers say of their speakers. A speaker is lost only when each broker of their room has said that they are
 * absent, never because word of them has stopped coming. When it has, the brokers are asked.
 */
public final class Attendance {
    /** With each roll call. The rest wait for the next, so that a crowd of speakers holds up no caller's write. */
    private static final int MAX_PROPOSALS = 512;

    private static final int MAX_QUERIES = 512;

    /** Speakers of whom there is no news are looked at in turn, about as fast as ten brokers name them. */
    private static final int SWEPT_PER_CALL = 2500;

    public final Unmixed unmixed;

    private final Env env;
    private final Catalog catalog;
    private final ConnectedSpeakers recorded;
    private final Function<Room, List<CallRun>> witnesses;
    private final SequencedMap<Speaker, Sighting> sightings = new LinkedHashMap<>();

    /** Those that each call looks at: all but the speakers who are on record, and connected straight to two brokers. */
    private final Map<Speaker, Sighting> watched = new LinkedHashMap<>();

    /** How many sightings each room has, less those of a stage's mixers. */
    private final Long2IntOpenHashMap sightedByRoom = new Long2IntOpenHashMap();

    private Speaker sweptTo = ConnectedSpeakers.BEFORE_ALL;

    private record Report(CallRun run, Census.Present line, long sinceNs, long untilNs) {
        String broker() {
            return run.link.node();
        }

        boolean holdsAt(long nowNs) {
            return nowNs < untilNs && run.isCurrent(nowNs);
        }
    }

    /** Each broker's last report of one speaker, and the brokers that have called them absent since any did. */
    private static final class Sighting {
        final List<Report> reports = new ArrayList<>(2);
        final List<String> absentAt = new ArrayList<>();

        Stream<Census.Present> current(long nowNs) {
            return reports.stream().filter(report -> report.holdsAt(nowNs)).map(Report::line);
        }

        boolean hasLapsed(long nowNs) {
            for (Report report : reports) {
                if (!report.holdsAt(nowNs)) {
                    return true;
                }
            }
            return reports.isEmpty();
        }

        @Nullable
        Report reportOf(String broker, long nowNs) {
            for (Report report : reports) {
                if (report.broker().equals(broker) && report.holdsAt(nowNs)) {
                    return report;
                }
            }
            return null;
        }
    }

    /** {@code witnesses} gives the runs of all of a room's brokers, or none unless all of them are heard. */
    Attendance(Env env, Catalog catalog, ConnectedSpeakers recorded, Function<Room, List<CallRun>> witnesses) {
        this.env = env;
        this.catalog = catalog;
        this.recorded = recorded;
        this.witnesses = witnesses;
        unmixed = new Unmixed(
                env,
                catalog,
                room -> reportsOf(new Speaker(room.id(), Names.STAGE)).findAny().isPresent());
    }

    void onPresent(CallRun run, Census.Present line, long nowNs) {
        Speaker speaker = new Speaker(line.room(), line.participant());
        Sighting known = sightings.get(speaker);
        if (known != null || (sightings.size() < ConnectedSpeakers.MAX && catalog.room(line.room()) != null)) {
            Sighting sighting = known != null ? known : watch(speaker);
            Report last = sighting.reportOf(run.link.node(), nowNs);
            if (last == null
                    || !line.ingestNodes().isEmpty()
                    || !line.sources().equals(last.line().sources())) {
                watched.put(speaker, sighting);
            }
            sighting.reports.removeIf(report -> report.broker().equals(run.link.node()));
            sighting.reports.add(new Report(
                    run, line, last == null ? nowNs : last.sinceNs(), CallRun.lapseNs(nowNs, line.callsToNext())));
            sighting.absentAt.clear();
        }
    }

    /** Has the next call look at the speakers in these slots' rooms. */
    void doubt(IntSet slots) {
        if (!slots.isEmpty()) {
            sightings.forEach((speaker, sighting) -> {
                Room room = catalog.room(speaker.room());
                if (room != null && (slots.contains(room.slotA()) || slots.contains(room.slotB()))) {
                    watched.put(speaker, sighting);
                }
            });
        }
    }

    boolean hasHolderToItself(Slot slot) {
        long nowNs = env.nowNs();
        return watched.entrySet().stream().anyMatch(each -> {
            Report here = each.getValue().reportOf(slot.broker(), nowNs);
            Room room = here != null && nowNs > CallRun.lapseNs(here.sinceNs(), 1)
                    ? catalog.room(each.getKey().room())
                    : null;
            if (room == null
                    || room.slot(slot.lane()) != slot.id()
                    || !(room.floor().isHeldBy(each.getKey().participant())
                            || room.stageWithFloor().voice(each.getKey().participant()) != null)) {
                return false;
            }
            Node other = catalog.broker(room, slot.lane().other());
            return other == null || each.getValue().reportOf(other.name(), nowNs) == null;
        });
    }

    /** Whether each who has the floor is connected to both of the room's brokers, or to neither. */
    public boolean areAtBothBrokers(Room room) {
        return Stream.concat(
                        Stream.of(room.floor().speaker()),
                        room.stageWithFloor().voices().stream().map(Stage.Voice::participant))
                .flatMap(name -> Stream.ofNullable(sightings.get(new Speaker(room.id(), name))))
                .allMatch(sighting -> sighting.reports.isEmpty() || isAtBothBrokers(sighting, room, env.nowNs()));
    }

    void onAbsent(String broker, Census.Absent line) {
        Speaker speaker = new Speaker(line.room(), line.participant());
        Sighting sighting = sightings.get(speaker);
        if (sighting != null && !sighting.absentAt.contains(broker)) {
            sighting.reports.removeIf(report -> report.broker().equals(broker));
            sighting.absentAt.add(broker);
            watched.put(speaker, sighting);
        }
    }

    /** Whether this member would know if one of the room's speakers came or went. */
    public boolean oversees(Room room) {
        List<CallRun> runs = witnesses.apply(room);
        return !runs.isEmpty() && runs.stream().allMatch(CallRun::isRecounted);
    }

    /** Whether the brokers have named no speaker of the room. The records can be many seconds behind them, when a crowd connects. */
    public boolean isSureOfNoneIn(Room room) {
        return oversees(room) && !sightedByRoom.containsKey(room.id()) && sightings.size() < ConnectedSpeakers.MAX;
    }

    /** A stage is as good as the best of its voices that are not muted. One that is always mixed is also no better than its mixer. */
    public Read.Air air(Room room) {
        Read.Air ofHolder = air(room, room.floor().speaker());
        boolean needsNoMixer = room.floor().isHeldBy(Names.STAGE) && !room.isMain() && !unmixed.contains(room);
        Read.Air holder = needsNoMixer && ofHolder.compareTo(Read.Air.SILENT) > 0 ? Read.Air.ON_AIR : ofHolder;
        return room.stageWithFloor().isEmpty() || holder.compareTo(Read.Air.SILENT) > 0
                ? holder
                : room.stage().voices().stream()
                        .filter(voice -> !voice.muted())
                        .map(voice -> air(room, voice.participant()))
                        .min(Comparator.naturalOrder())
                        .map(best -> best == Read.Air.ON_AIR ? holder : best)
                        .orElse(Read.Air.SILENT);
    }

    public List<Read.Source> sources(Speaker speaker) {
        return Sources.of(reportsOf(speaker).toList());
    }

    /** The better of the two brokers' reports counts, since listeners need only one lane. */
    public Read.Air air(Room room, String participant) {
        if (!room.givesFloorTo(participant)) {
            return Read.Air.NONE;
        }
        Speaker holder = new Speaker(room.id(), participant);
        return reportsOf(holder)
                .map(Census.Present::sound)
                .max(Comparator.naturalOrder())
                .map(sound -> switch (sound) {
                    case IN_TIME -> Read.Air.ON_AIR;
                    case LATE -> Read.Air.LATE;
                    case SILENT -> Read.Air.SILENT;
                })
                .orElseGet(() ->
                        (recorded.has(holder) ? hasLeft(holder) : oversees(room)) ? Read.Air.LOST : Read.Air.UNKNOWN);
    }

    /** Of a room that is on air, and otherwise 0. */
    public int kbitPerS(Room room) {
        return reportsOfHolder(room)
                .filter(line -> line.sound() == Census.Sound.IN_TIME)
                .mapToInt(Census.Present::kbitPerS)
                .max()
                .orElse(0);
    }

    /** The same for any audio that the holder sends, be it silence. */
    public int sentKbitPerS(Room room) {
        return reportsOfHolder(room).mapToInt(Census.Present::kbitPerS).max().orElse(0);
    }

    /** The nodes that take in the holder's audio, the one on air first. There are none for a speaker with the SDK. */
    List<String> ingestNodes(Room room) {
        return reportsOfHolder(room)
                .flatMap(line -> line.ingestNodes().stream())
                .distinct()
                .toList();
    }

    /** Whether some holder's live source comes in through this node. */
    boolean isOnAirThrough(String node) {
        return watched.entrySet().stream()
                .filter(each -> !each.getKey().participant().equals(Names.STAGE))
                .flatMap(each -> each.getValue().current(env.nowNs()))
                .anyMatch(line -> line.ingestNodes().indexOf(node) == 0);
    }

    /** Whether all of the holder's audio comes in through one machine, whose loss would silence the room, or all of some voice's. */
    public boolean isUnprotected(Room room) {
        return dependsOnOneMachine(reportsOfHolder(room))
                || room.stageWithFloor().voices().stream()
                        .anyMatch(voice -> dependsOnOneMachine(reportsOf(new Speaker(room.id(), voice.participant()))));
    }

    /** For each node, how many of the speakers who are on air through it have no source on another machine. */
    public Map<String, Integer> unprotectedByNode() {
        Map<String, Integer> counts = new HashMap<>();
        watched.forEach((speaker, sighting) -> {
            Room room = catalog.room(speaker.room());
            if (room != null
                    && room.givesFloorTo(speaker.participant())
                    && !speaker.participant().equals(Names.STAGE)
                    && dependsOnOneMachine(sighting.current(env.nowNs()))) {
                sighting.current(env.nowNs())
                        .flatMap(line -> line.ingestNodes().stream().limit(1))
                        .distinct()
                        .forEach(node -> counts.merge(node, 1, Integer::sum));
            }
        });
        return counts;
    }

    private boolean dependsOnOneMachine(Stream<Census.Present> reports) {
        return reports.flatMap(line -> line.ingestNodes().stream())
                        .map(catalog::node)
                        .filter(Objects::nonNull)
                        .map(Node::machine)
                        .distinct()
                        .count()
                == 1;
    }

    /** Once for each roll call. */
    void tend(long nowNs) {
        sweep(nowNs);
        int queriesLeft = MAX_QUERIES;
        Set<Long> unprotected = new HashSet<>();
        for (var all = watched.entrySet().iterator(); all.hasNext(); ) {
            Map.Entry<Speaker, Sighting> each = all.next();
            Speaker speaker = each.getKey();
            Sighting sighting = each.getValue();
            Room room = catalog.room(speaker.room());
            sighting.reports.removeIf(report -> !report.holdsAt(nowNs));
            if (room == null || (sighting.reports.isEmpty() && !recorded.has(speaker))) {
                all.remove();
                sightings.remove(speaker);
                count(speaker, -1);
            } else if (sighting.reports.isEmpty() && witnesses.apply(room).isEmpty()) {
                all.remove(); // There is nobody to ask. It is doubted again once the room's brokers are heard.
            } else if (sighting.reports.isEmpty() || !sighting.absentAt.isEmpty()) {
                for (CallRun run : witnesses.apply(room)) {
                    if (!sighting.absentAt.contains(run.link.node()) && queriesLeft-- > 0) {
                        new Census(List.of(run.link))
                                .add(new Census.Query(speaker.room(), speaker.participant()))
                                .finish();
                    }
                }
            } else if (sighting.current(nowNs)
                    .anyMatch(line -> !line.ingestNodes().isEmpty())) {
                if (!sighting.reports.getLast().line().ingestNodes().isEmpty() && isUnprotected(room)) {
                    unprotected.add(room.id());
                }
            } else if (isAtBothBrokers(sighting, room, nowNs)
                    && recorded.has(speaker)
                    && backupOnAir(speaker) == recorded.backupOnAir(speaker)) {
                all.remove();
            }
        }
        env.counters().get("unprotected_rooms").set(unprotected.size());
    }

    /** What the records have yet to show, just after {@link #tend}. */
    Stream<Command> changes(long wallMs) {
        return watched.entrySet().stream()
                .flatMap(each -> Stream.ofNullable(
                        change(each.getKey(), !each.getValue().reports.isEmpty(), wallMs)))
                .limit(MAX_PROPOSALS);
    }

    private @Nullable Command change(Speaker speaker, boolean isReported, long wallMs) {
        if (isReported ? !recorded.has(speaker) : hasLeft(speaker)) {
            return new Command.Attend(speaker, isReported, wallMs);
        }
        long backup = backupOnAir(speaker);
        return backup != recorded.backupOnAir(speaker) ? new Command.TakeOver(speaker, backup, wallMs) : null;
    }

    private long backupOnAir(Speaker speaker) {
        return Sources.backupOnAir(reportsOf(speaker).toList(), recorded.backupOnAir(speaker));
    }

    private boolean isAtBothBrokers(Sighting sighting, Room room, long nowNs) {
        return Stream.of(Lane.values())
                .map(lane -> catalog.broker(room, lane))
                .allMatch(broker -> broker != null && sighting.reportOf(broker.name(), nowNs) != null);
    }

    /** Finds what no line announces: a name that has lapsed, a room's end, and a speaker who is only on record. */
    private void sweep(long nowNs) {
        for (int left = Math.min(SWEPT_PER_CALL, sightings.size()); left > 0; left--) {
            Map.Entry<Speaker, Sighting> first = sightings.firstEntry();
            sightings.putLast(first.getKey(), first.getValue());
            if (first.getValue().hasLapsed(nowNs)
                    || !recorded.has(first.getKey())
                    || catalog.room(first.getKey().room()) == null) {
                watch(first.getKey());
            }
        }
        List<Speaker> onRecord = recorded.after(sweptTo, SWEPT_PER_CALL);
        sweptTo = onRecord.size() < SWEPT_PER_CALL ? ConnectedSpeakers.BEFORE_ALL : onRecord.getLast();
        onRecord.stream().filter(speaker -> !sightings.containsKey(speaker)).forEach(this::watch);
    }

    private Sighting watch(Speaker speaker) {
        Sighting sighting = sightings.computeIfAbsent(speaker, _ -> {
            count(speaker, 1);
            return new Sighting();
        });
        watched.put(speaker, sighting);
        return sighting;
    }

    private void count(Speaker speaker, int change) {
        if (!speaker.participant().equals(Names.STAGE) && sightedByRoom.addTo(speaker.room(), change) + change == 0) {
            sightedByRoom.remove(speaker.room());
        }
    }

    private boolean hasLeft(Speaker speaker) {
        Room room = catalog.room(speaker.room());
        Sighting sighting = sightings.get(speaker);
        return room != null
                && sighting != null
                && !witnesses.apply(room).isEmpty()
                && witnesses.apply(room).stream().map(run -> run.link.node()).allMatch(sighting.absentAt::contains);
    }

    private Stream<Census.Present> reportsOfHolder(Room room) {
        return room.floor().pending()
                ? Stream.empty()
                : reportsOf(new Speaker(room.id(), room.floor().speaker()));
    }

    private Stream<Census.Present> reportsOf(Speaker speaker) {
        Sighting sighting = sightings.get(speaker);
        return sighting == null ? Stream.empty() : sighting.current(env.nowNs());
    }
}
