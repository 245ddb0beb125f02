package com.stagecast.relay.control.registry.watch;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.ConnectedSpeakers;
import com.stagecast.relay.control.registry.state.ConnectedSpeakers.Speaker;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.census.Census;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.env.Env;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What the brokers say of their speakers. A speaker is lost only when each broker of their room has said that they are
 * absent, never because word of them has stopped coming. When it has, the brokers are asked.
 */
public final class Attendance {
    /** With each roll call. The rest wait for the next, so that a crowd of speakers holds up no caller's write. */
    private static final int MAX_PROPOSALS = 512;

    private static final int MAX_QUERIES = 512;

    private final Env env;
    private final Catalog catalog;
    private final ConnectedSpeakers recorded;
    private final Function<Room, List<Link>> witnesses;
    private final Map<Speaker, Sighting> sightings = new LinkedHashMap<>();

    private record Report(String broker, Census.Present line, long untilNs) {}

    /** Each broker's last report of one speaker, and the brokers that have called them absent since any did. */
    private static final class Sighting {
        final List<Report> reports = new ArrayList<>(2);
        final List<String> absentAt = new ArrayList<>();

        Stream<Census.Present> current(long nowNs) {
            return reports.stream().filter(report -> nowNs < report.untilNs()).map(Report::line);
        }
    }

    /** {@code witnesses} gives the links to all of a room's brokers, or none unless all of them are heard. */
    public Attendance(Env env, Catalog catalog, ConnectedSpeakers recorded, Function<Room, List<Link>> witnesses) {
        this.env = env;
        this.catalog = catalog;
        this.recorded = recorded;
        this.witnesses = witnesses;
    }

    void onPresent(String broker, Census.Present line, long untilNs) {
        Speaker speaker = new Speaker(line.room(), line.participant());
        if (sightings.size() < ConnectedSpeakers.MAX || sightings.containsKey(speaker)) {
            Sighting sighting = sightings.computeIfAbsent(speaker, _ -> new Sighting());
            sighting.reports.removeIf(report -> report.broker().equals(broker));
            sighting.reports.add(new Report(broker, line, untilNs));
            sighting.absentAt.clear();
        }
    }

    void onAbsent(String broker, Census.Absent line) {
        Sighting sighting = sightings.get(new Speaker(line.room(), line.participant()));
        if (sighting != null && !sighting.absentAt.contains(broker)) {
            sighting.reports.removeIf(report -> report.broker().equals(broker));
            sighting.absentAt.add(broker);
        }
    }

    /** Whether this member would know if one of the room's speakers came or went. */
    public boolean oversees(Room room) {
        return !witnesses.apply(room).isEmpty();
    }

    /** The better of the two brokers' reports counts, since listeners need only one lane. */
    public Read.Air air(Room room) {
        if (!room.floor().isHeldBy(room.floor().speaker())) {
            return Read.Air.NONE;
        }
        return reportsOfHolder(room)
                .map(Census.Present::sound)
                .max(Comparator.naturalOrder())
                .map(sound -> switch (sound) {
                    case IN_TIME -> Read.Air.ON_AIR;
                    case LATE -> Read.Air.LATE;
                    case SILENT -> Read.Air.SILENT;
                })
                .orElseGet(() -> {
                    Speaker holder = new Speaker(room.id(), room.floor().speaker());
                    return (recorded.has(holder) ? hasLeft(holder) : oversees(room)) ? Read.Air.LOST : Read.Air.UNKNOWN;
                });
    }

    /** Of a room that is on air, and otherwise 0. */
    public int kbitPerS(Room room) {
        return reportsOfHolder(room)
                .filter(line -> line.sound() == Census.Sound.IN_TIME)
                .mapToInt(Census.Present::kbitPerS)
                .max()
                .orElse(0);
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
        return sightings.values().stream()
                .flatMap(each -> each.current(env.nowNs()))
                .anyMatch(line -> line.ingestNodes().indexOf(node) == 0);
    }

    /** Whether all of the holder's audio comes in through one machine, whose loss would silence the room. */
    public boolean isUnprotected(Room room) {
        return ingestNodes(room).stream()
                        .map(catalog::node)
                        .filter(Objects::nonNull)
                        .map(Node::machine)
                        .distinct()
                        .count()
                == 1;
    }

    /** Once for each roll call. */
    void tend(long nowNs) {
        recorded.all().forEach(speaker -> sightings.computeIfAbsent(speaker, _ -> new Sighting()));
        int queriesLeft = MAX_QUERIES;
        int unprotected = 0;
        for (var all = sightings.entrySet().iterator(); all.hasNext(); ) {
            Map.Entry<Speaker, Sighting> each = all.next();
            Speaker speaker = each.getKey();
            Sighting sighting = each.getValue();
            Room room = catalog.room(speaker.room());
            sighting.reports.removeIf(report -> report.untilNs() <= nowNs);
            if (room == null || (sighting.reports.isEmpty() && !recorded.has(speaker))) {
                all.remove();
            } else if (sighting.reports.isEmpty() || !sighting.absentAt.isEmpty()) {
                for (Link broker : witnesses.apply(room)) {
                    if (!sighting.absentAt.contains(broker.node()) && queriesLeft-- > 0) {
                        new Census(List.of(broker))
                                .add(new Census.Query(speaker.room(), speaker.participant()))
                                .finish();
                    }
                }
            } else if (!sighting.reports.getLast().line().ingestNodes().isEmpty() && isUnprotected(room)) {
                unprotected++;
            }
        }
        env.counters().get("unprotected_rooms").set(unprotected);
    }

    /** What the records have yet to show, just after {@link #tend}. */
    Stream<Command> changes(long wallMs) {
        return sightings.entrySet().stream()
                .filter(each ->
                        each.getValue().reports.isEmpty() ? hasLeft(each.getKey()) : !recorded.has(each.getKey()))
                .limit(MAX_PROPOSALS)
                .map(each -> new Command.Attend(
                        each.getKey(), !each.getValue().reports.isEmpty(), wallMs));
    }

    private boolean hasLeft(Speaker speaker) {
        Room room = catalog.room(speaker.room());
        Sighting sighting = sightings.get(speaker);
        return room != null
                && sighting != null
                && oversees(room)
                && witnesses.apply(room).stream().map(Link::node).allMatch(sighting.absentAt::contains);
    }

    private Stream<Census.Present> reportsOfHolder(Room room) {
        Sighting holder = room.floor().pending()
                ? null
                : sightings.get(new Speaker(room.id(), room.floor().speaker()));
        return holder == null ? Stream.empty() : holder.current(env.nowNs());
    }
}
