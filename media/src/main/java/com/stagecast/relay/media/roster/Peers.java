package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The voice servers of this cell, this one included: which are alive, how full, and where a room's listeners belong.
 * They tell each other directly, so none of it needs the directory.
 */
public final class Peers {
    private static final long REPORT_NS = 200 * Timing.MS;
    private static final long SILENT_AFTER_NS = 3 * REPORT_NS + 100 * Timing.MS;
    private static final int SEATS_WHEN_STRAINED = 20;

    /** Not so few that the doors, which hear of it late, would all send their crowds to one server without a line. */
    private static final int SEATS_WITH_A_LINE = 200;

    private static final int MIN_CROWD = Placement.LISTENERS_PER_SERVER / 2;

    private final Env env;
    private final Mesh mesh;
    private final Node self;
    private final Map<String, Report> reports = new LinkedHashMap<>();
    private final Long2IntOpenHashMap listenersByRoom = new Long2IntOpenHashMap();
    private final Long2IntOpenHashMap crowdsElsewhere = new Long2IntOpenHashMap();
    private final Writer out = new Writer();
    private final Intake intake = new Intake();
    private int seatsTaken;
    private boolean strained;
    private boolean line;
    private long reportAtNs;
    private boolean stale;
    private boolean anyFlooded;
    private Placement forJoins = Placement.NONE;
    private Placement forTickets = Placement.NONE;
    private Placement forStandbys = Placement.NONE;

    private record Report(Load load, long atNs) {}

    Peers(NodeContext context, Mesh mesh) {
        this.env = context.env();
        this.mesh = mesh;
        self = context.self();
        mesh.dialVoiceServers();
        mesh.feed().watch(change -> stale |= change.touchesNodes());
    }

    /** Whether a server of this cell has lately said that it serves. */
    public boolean isLive(String node) {
        Report report = reports.get(node);
        return report != null && report.load().serving() && env.nowNs() - report.atNs() < SILENT_AFTER_NS;
    }

    /** Whether a server of this cell has lately said anything of itself. */
    public boolean hasReported(String node) {
        return reports.containsKey(node);
    }

    /** A standby for one listener of a room: on another machine if the cell has one, and null if we are alone. */
    public @Nullable Node standby(long room) {
        refresh();
        List<Node> picked = forStandbys.pick(room, listeners(room), 1, env.random());
        return picked.isEmpty() ? null : picked.getFirst();
    }

    /** The servers that can take a listener: by a join, or else by a ticket. */
    public Placement placement(boolean needsDirectory) {
        refresh();
        return needsDirectory ? forJoins : forTickets;
    }

    /** Those of some servers that want one more newcomer, which is all of them unless joins are flooding in. */
    public List<Node> welcoming(List<Node> servers, RandomGenerator random) {
        if (!anyFlooded) {
            return servers;
        }
        int lot = random.nextInt(Intake.ALL);
        List<Node> welcoming = new ArrayList<>(servers);
        welcoming.removeIf(server -> {
            Report report = reports.get(server.name());
            return report != null && lot >= report.load().intake();
        });
        return welcoming;
    }

    /** This server's own, which it reports with its load. */
    public Intake intake() {
        return intake;
    }

    /** A room's listeners in this cell, not counting other servers that have only a few. */
    public int listeners(long room) {
        return listenersByRoom.get(room) + crowdsElsewhere.get(room);
    }

    /** The rooms for which {@link #listeners} is not 0. */
    public LongStream rooms() {
        return LongStream.concat(
                crowdsElsewhere.keySet().longStream(), listenersByRoom.keySet().longStream());
    }

    /** Whether the cell's canary is ours to run: all servers would seat it, and of those alive we are first by name. */
    public boolean runsCanary() {
        return reports.entrySet().stream()
                .allMatch(each ->
                        each.getValue().load().seatsCanaries() && each.getKey().compareTo(self.name()) >= 0);
    }

    /** A server whose network is full is offered, as a server or a standby, only if all the others are too. */
    public void setStrained(boolean isStrained) {
        strained = isStrained;
    }

    /** A server with a line at its door is offered less, so that a cold or slow one does not collect the crowd. */
    public void setLine(boolean hasLine) {
        line = hasLine;
    }

    void count(long room, int change) {
        seatsTaken += change;
        if (listenersByRoom.addTo(room, change) + change == 0) {
            listenersByRoom.remove(room);
        }
    }

    void onReport(Link from, Reader in) {
        note(from.node(), Load.read(in));
    }

    long onTick(long now, boolean feedAlive, boolean committing) {
        if (now >= reportAtNs) {
            reportAtNs = now + REPORT_NS;
            Load load = new Load(feedAlive, committing, seatsToReport(), crowds(), true, intake.nextShare());
            note(self.name(), load);
            load.write(out);
            mesh.links(Role.VOICE).stream().filter(Link::isDialed).forEach(peer -> peer.send(out));
            reports.values().removeIf(report -> now - report.atNs() >= SILENT_AFTER_NS);
            stale = true;
            refresh();
        }
        return reportAtNs;
    }

    private int seatsToReport() {
        Node current = mesh.catalog().node(self.name());
        // In a flood the doors keep the lines short, and weights that came and went would upset them.
        if (current == null || !(strained || line || anyFlooded)) {
            return seatsTaken;
        }
        return Math.max(seatsTaken, current.seats() - (strained ? SEATS_WHEN_STRAINED : SEATS_WITH_A_LINE));
    }

    private void note(String node, Load load) {
        Report before = reports.put(node, new Report(load, env.nowNs()));
        stale |= before == null
                || before.load().serving() != load.serving()
                || before.load().committing() != load.committing();
    }

    private Long2IntMap crowds() {
        Long2IntMap crowds = new Long2IntLinkedOpenHashMap();
        listenersByRoom.long2IntEntrySet().stream()
                .filter(room -> room.getIntValue() >= MIN_CROWD)
                .sorted(Comparator.comparingInt(room -> -room.getIntValue()))
                .limit(Load.MAX_CROWDS)
                .forEach(room -> crowds.put(room.getLongKey(), room.getIntValue()));
        return crowds;
    }

    private void refresh() {
        if (!stale) {
            return;
        }
        stale = false;
        Catalog catalog = mesh.catalog();
        List<Placement.Server> serving = new ArrayList<>();
        List<Placement.Server> committing = new ArrayList<>();
        crowdsElsewhere.clear();
        reports.forEach((name, report) -> {
            Node node = catalog.node(name);
            if (!name.equals(self.name())) {
                report.load().crowds().forEach(crowdsElsewhere::addTo);
            }
            if (node != null && node.drainByMs() == 0 && isLive(name)) {
                serving.add(
                        new Placement.Server(node, node.seats() - report.load().seatsTaken()));
                if (report.load().committing()) {
                    committing.add(serving.getLast());
                }
            }
        });
        anyFlooded = reports.values().stream().anyMatch(report -> report.load().intake() < Intake.ALL);
        forTickets = new Placement(serving);
        forJoins = new Placement(committing);
        forStandbys = new Placement(standbys(serving));
        env.counters().get("cell_servers_live").set(serving.size());
    }

    /** A lost server's listeners may overfill the others by half. Even past that, a standby is better than none. */
    private List<Placement.Server> standbys(List<Placement.Server> serving) {
        List<Placement.Server> others = serving.stream()
                .filter(server -> !server.node().name().equals(self.name()))
                .map(server -> new Placement.Server(
                        server.node(),
                        Math.max(1, server.freeSeats() + server.node().seats() / 2)))
                .toList();
        List<Placement.Server> apart = others.stream()
                .filter(server -> !server.node().machine().equals(self.machine()))
                .toList();
        return apart.isEmpty() ? others : apart;
    }
}
