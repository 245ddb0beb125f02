package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.server.config.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What a drill plays. Times count from when the cluster is ready.
 *
 * @param source the TOML text, which with the seed is all that another host needs to play its part
 * @param faults in the order in which they fire
 */
public record Scenario(
        String source,
        String name,
        long seed,
        String about,
        long runNs,
        Scale scale,
        List<RoomGroup> rooms,
        Link speakerLink,
        List<LinkShare> listenerLinks,
        Habits habits,
        List<Event> events,
        List<TimedFault> faults,
        List<Theft> thefts,
        Map<Key, Double> limits,
        Map<Key, Double> goal) {
    /** The share of listeners who are on one kind of link. */
    public record LinkShare(Link link, double share) {}

    public static Scenario read(Path file) throws IOException {
        return parse(Table.load(file));
    }

    public static Scenario parse(String toml) {
        return parse(toml, null);
    }

    /** The same scenario, with everything drawn again. */
    public Scenario withSeed(long newSeed) {
        return parse(source, newSeed);
    }

    /** The same scenario, with the bursts of all listeners' links counted in one way. Choose the seed first. */
    public Scenario withBursts(Bursts bursts) {
        List<LinkShare> links = listenerLinks.stream()
                .map(each -> new LinkShare(each.link.with(bursts), each.share))
                .toList();
        return new Scenario(
                source,
                name,
                seed,
                about,
                runNs,
                scale,
                rooms,
                speakerLink,
                links,
                habits,
                events,
                faults,
                thefts,
                limits,
                goal);
    }

    /** The places in all audiences: those of the rooms, and those of the listeners who arrive in events. */
    public long places() {
        return rooms.stream().mapToLong(RoomGroup::listeners).sum()
                + events.stream()
                        .mapToLong(event -> event.action() instanceof Event.Arrive arrive ? arrive.listeners() : 0)
                        .sum();
    }

    /** Whether the listeners of a group ever react. They then also ask for the totals. */
    public boolean hasReactions(RoomGroup group) {
        return group.signals().reactEveryS().max() > 0
                || events.stream()
                        .anyMatch(event -> event.action() instanceof Event.React react
                                && rooms.get(react.room().group()).id().equals(group.id()));
    }

    public Seeds seeds() {
        return new Seeds(seed);
    }

    /** Draws a listener's link. */
    public Link listenerLink(RandomGenerator random) {
        return Shares.draw(listenerLinks, LinkShare::share, random).link;
    }

    private static Scenario parse(String toml, @Nullable Long seed) {
        return Table.parse(toml, in -> fromTable(in, toml, seed));
    }

    private static Scenario fromTable(Table in, String source, @Nullable Long chosenSeed) {
        in.require("name", "scale", "rooms");
        if (in.text("name", "").isBlank()) {
            throw in.bad("name", "is empty");
        }
        long writtenSeed = in.wholeLong("seed", 1);
        long seed = chosenSeed == null ? writtenSeed : chosenSeed;
        Extent extent = in.table("scale", Extent::read);
        Map<String, Link> links = in.table("link", all -> byName(all, Link::read));
        links.putIfAbsent(Link.PERFECT.name(), Link.PERFECT);
        Map<String, Talk> talks = in.table("talk", all -> byName(all, (_, table) -> Talk.read(table)));
        talks.putIfAbsent("steady", Talk.STEADY);
        List<RoomGroup> rooms = groups(in, extent.scale(), talks);
        Habits habits = Habits.read(in);
        if (rooms.stream()
                .anyMatch(group -> group.turns().onStage()
                        && (group.tier() == Tier.MAIN || habits.clients().hasBrowsers()))) {
            throw in.bad(
                    "rooms",
                    "can have stages only as standard rooms with listeners on the SDK, since a drill's frames cannot be mixed");
        }
        RandomGenerator random = new Seeds(seed).stream("faults", 0);
        return new Scenario(
                source,
                in.text("name", ""),
                seed,
                in.text("about", ""),
                extent.runNs(),
                extent.scale()
                        .forRooms(rooms.stream().mapToInt(RoomGroup::count).sum()),
                rooms,
                named(in, "speaker_link", in.text("speaker_link", Link.PERFECT.name()), "link", links),
                listenerLinks(in, links),
                habits,
                in.tables("events", table -> Event.read(table, extent, rooms)).stream()
                        .sorted(Comparator.comparingLong(Event::atNs))
                        .toList(),
                in.tables("faults", table -> TimedFault.read(table, extent.runNs(), rooms, random)).stream()
                        .flatMap(List::stream)
                        .sorted(Comparator.comparingLong(TimedFault::atNs))
                        .toList(),
                in.tables("stolen_time", table -> Theft.read(table, extent.runNs(), random)),
                in.table("pass", Key::readPass),
                in.table("goal", Key::readLimits));
    }

    private static List<RoomGroup> groups(Table in, Scale scale, Map<String, Talk> talks) {
        List<RoomGroup> groups = in.tables("rooms", table -> RoomGroup.read(table, scale, talks));
        if (groups.isEmpty()) {
            throw in.bad("rooms", "needs at least one group");
        }
        Set<String> ids = new HashSet<>();
        for (RoomGroup group : groups) {
            if (!ids.add(group.id())) {
                throw in.bad("rooms", "has two groups with the id \"" + group.id() + "\"");
            }
        }
        return groups;
    }

    private static List<LinkShare> listenerLinks(Table in, Map<String, Link> links) {
        List<LinkShare> shares = in.table(
                "listener_links",
                table -> table.keys().stream()
                        .map(name -> new LinkShare(named(table, name, name, "link", links), table.share(name)))
                        .toList());
        Shares.check(in, "listener_links", shares.stream().map(LinkShare::share).toList());
        return shares.isEmpty() ? List.of(new LinkShare(Link.PERFECT, 1)) : shares;
    }

    private static <T> Map<String, T> byName(Table all, BiFunction<String, Table, T> reader) {
        Map<String, T> values = new LinkedHashMap<>();
        all.keys().forEach(name -> values.put(name, all.table(name, table -> reader.apply(name, table))));
        return values;
    }

    static <T> T named(Table in, String key, String name, String table, Map<String, T> defined) {
        T value = defined.get(name);
        if (value == null) {
            throw in.bad(key, "names \"" + name + "\", but there is no [" + table + "." + name + "]");
        }
        return value;
    }

    static int group(Table in, String key, String id, List<RoomGroup> groups) {
        List<String> ids = groups.stream().map(RoomGroup::id).toList();
        if (!ids.contains(id)) {
            throw in.bad(key, "must name one of the room groups " + ids + ", not \"" + id + "\"");
        }
        return ids.indexOf(id);
    }
}
