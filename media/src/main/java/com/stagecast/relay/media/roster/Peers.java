package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.admit.QueueState;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Machines;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The voice servers of this cell, this one included: which are alive, how full, and where a room's listeners belong.
 * They tell each other directly, so none of it needs the directory.
 */
public final class Peers {
    static final int REPORTS_A_SECOND = 5;

    private static final long REPORT_NS = Timing.SECOND / REPORTS_A_SECOND;
    private static final long SILENT_AFTER_NS = 3 * REPORT_NS + 100 * Timing.MS;
    /** For a server of up to 8,000 seats. A larger one is taken to have more cores. */
    private static final int JOINS_A_SECOND = 2000;

    private final Env env;
    private final Mesh mesh;
    private final Node self;
    private final Map<String, Report> reports = new LinkedHashMap<>();
    private final Long2IntOpenHashMap listenersByRoom = new Long2IntOpenHashMap();
    private final Long2IntOpenHashMap crowdsElsewhere = new Long2IntOpenHashMap();
    private final Unseated unseated = new Unseated();
    private final Weight weight = new Weight();
    private final Writer out = new Writer();
    private QueueState queue = QueueState.EMPTY;
    private Machines machines = new Machines(List.of());
    private Predicate<String> isSuspect = _ -> false;
    private int seats;
    private int seatsWithReserve;
    private int seatsTaken;
    private int deserted;
    private int seatsOwed;
    private double evenSeats; // taken here, if every server were equally full
    private int room = Integer.MAX_VALUE;
    private boolean busy;
    private boolean overworked;
    private int inheritance;
    private long latenessNs;
    private long reportAtNs;
    private boolean stale = true;
    private boolean keepsSeats;
    private boolean isNearlyFull;
    private long longestJoinWaitNs;

    private double cellsWelcome;
    private boolean anyFlooded;
    private boolean hasIdlePeers;
    private Placement forJoins = Placement.NONE;
    private Placement forFreeSeats = Placement.NONE;
    private Placement forTickets = Placement.NONE;

    /** @param standingBy for how many of that server's listeners this one is the standby */
    private record Report(Load load, byte[] voucherKey, int standingBy, long atNs) {}

    Peers(NodeContext context, Mesh mesh) {
        this.env = context.env();
        this.mesh = mesh;
        self = context.self();
        mesh.dialVoiceServers();
        mesh.feed().watch(change -> {
            if (change.touchesNodes()) {
                onNodes();
            }
        });
        onNodes();
    }

    /** Whether a server of this cell has lately said that it serves. */
    public boolean isLive(String node) {
        Report report = reports.get(node);
        return report != null && report.load().serving() && env.nowNs() - report.atNs() < SILENT_AFTER_NS;
    }

    /** Whether it serves, and its next report is not overdue. */
    boolean hasMissedNoReport(String node) {
        Report report = reports.get(node);
        return report != null && report.load().serving() && env.nowNs() - report.atNs() <= REPORT_NS + REPORT_NS / 10;
    }

    /** How many more listeners this server would have if the machine that is worst for it were lost now. */
    public int inheritance() {
        return inheritance;
    }

    /** Its seats, less those that it keeps for listeners who sit in other servers' reserves. */
    public int seatsNotOwed() {
        return seats - seatsOwed;
    }

    /** How many listeners this server may have before it turns newcomers away. */
    public int seatsForNewcomers() {
        return seatsNotOwed() + deserted;
    }

    /** Takes how many of the seated have probably gone. Their seats are offered, even by a server that is short of time. */
    public void setDeserted(int count) {
        deserted = count;
    }

    public int seatsTaken() {
        return seatsTaken;
    }

    /** Whether this server's processor and network would bear more listeners. */
    public boolean hasTimeForMore() {
        return room > 0;
    }

    public int seatsWithReserve() {
        return seatsWithReserve;
    }

    /** How many it may stand by for. A sold-out cell asks for at most half, and more only once it has lost servers. */
    public long mostStandbys() {
        return 2L * seatsWithReserve;
    }

    /**
     * Takes the measure of this server's processor and network.
     *
     * @param listeners how many more they would bear, which is all that the doors are asked for
     * @param isBusy whether they have no time for work that can wait
     */
    public void setRoom(int listeners, boolean isBusy) {
        room = listeners;
        busy = isBusy;
    }

    /** Takes note of whether the processor lacks the time for what this server would inherit. */
    public void setOverworked(boolean isOverworked) {
        overworked = isOverworked;
    }

    /** Takes how late this server has been over the last minute, and just now. */
    public void setLateness(long ns, long recentNs) {
        latenessNs = ns;
        weight.setRecentDelay(recentNs);
    }

    /** The servers that can take a listener: by a join, or else by a ticket. */
    public Placement placement(boolean needsDirectory) {
        refresh();
        return needsDirectory ? forJoins : forTickets;
    }

    /** The servers that can take a join which replaces no seat. */
    public Placement freeSeats() {
        refresh();
        return forFreeSeats;
    }

    /** Whether this server has well over the mean share of its cell's listeners, by the last reports. */
    public boolean isFullerThanPeers() {
        return seatsTaken > evenSeats * Standbys.UNEVEN + Placement.LISTENERS_PER_SERVER / 4.0
                || seatsTaken >= seatsForNewcomers();
    }

    /** This server's door has answered a listener who lost its seat. One that is sent to the last few seats may find them taken. */
    public void onDisplaced(boolean foundFull) {
        if (foundFull || (keepsSeats && isNearlyFull)) {
            unseated.add(env.nowNs());
        }
    }

    /** Whether such listeners are likely to come back for all the seats that are free, so that newcomers are to get none. */
    public boolean keepsSeatsForDisplaced() {
        return keepsSeats;
    }

    /** Among the servers that have a seat, by their last reports. */
    public long longestJoinWaitNs() {
        return longestJoinWaitNs;
    }

    /** The wait here beyond which a join does better at another server. */
    public long handOverNs() {
        return queue.waiting() == 0 ? Long.MAX_VALUE : evenWait(placement(true)).handOverNs();
    }

    private EvenWait evenWait(Placement servers) {
        EvenWait even = new EvenWait(queue);
        for (Placement.Server server : servers.withSeats()) {
            Report report = reports.get(server.node().name());
            if (report != null && !server.node().name().equals(self.name())) {
                even.add(
                        report.load().queue(),
                        env.nowNs() - report.atNs(),
                        server.node().seats() - report.load().seatsTaken());
            }
        }
        return even;
    }

    /** Whether the doors have another server to offer a newcomer. */
    public boolean hasSeatElsewhere() {
        return placement(true).hasSeatBesides(self.name());
    }

    /**
     * Whether this server is busy, and over a quarter of the cell's are not, and have free seats and no queue. So no two servers
     * take each other for the better one.
     */
    public boolean hasIdlePeers() {
        return busy && hasIdlePeers;
    }

    /** Whether the doors have stopped offering this server for lack of a feed, while others play this room and have seats. */
    public boolean isPassedOver(long room) {
        return !isLive(self.name()) && hasSeatElsewhere() && crowdsElsewhere.containsKey(room);
    }

    /** Those of some servers that want one more newcomer, which is all of them unless joins are flooding in. */
    public List<Node> welcoming(List<Node> servers, RandomGenerator random) {
        if (!anyFlooded && queue.welcome() == 1) {
            return servers;
        }
        double lot = random.nextDouble();
        List<Node> welcoming = new ArrayList<>(servers);
        welcoming.removeIf(
                server -> lot >= Math.max(cellsWelcome, queueOf(server).welcome()));
        return welcoming;
    }

    /** How long a newcomer should stay away from servers of which none is welcoming. */
    public int retryMs(List<Node> servers, RandomGenerator random) {
        return (int) (queueOf(servers.getFirst()).retryNs(random.nextDouble()) / Timing.MS);
    }

    /** A flood fills a queue between two reports, so this server's own is taken as it is now. */
    private QueueState queueOf(Node server) {
        Report report = reports.get(server.name());
        return server.name().equals(self.name())
                ? queue
                : report == null ? QueueState.EMPTY : report.load().queue();
    }

    /** Takes the state of this server's own admission queues, which it reports with its load. */
    public void setQueue(QueueState state) {
        queue = state;
    }

    /** A room's listeners in this cell, not counting other servers of whose listeners it has under 1%. */
    public int listeners(long room) {
        return listenersByRoom.get(room) + crowdsElsewhere.get(room);
    }

    /** This server's own listeners, by room. Do not change it. */
    public Long2IntMap listenersHere() {
        return listenersByRoom;
    }

    /** The rooms for which {@link #listeners} is not 0. */
    public LongStream rooms() {
        return LongStream.concat(
                crowdsElsewhere.keySet().longStream(), listenersByRoom.keySet().longStream());
    }

    /** Whether the cell's canary is ours to run, since of the servers that are alive we are first by name. */
    public boolean runsCanary() {
        return reports.keySet().stream().allMatch(name -> name.compareTo(self.name()) >= 0);
    }

    /** Whether any server of the cell has a listener. */
    public boolean anyListeners() {
        return seatsTaken > 0
                || reports.values().stream().anyMatch(report -> report.load().seatsTaken() > 0);
    }

    /** The doors stop offering a server that passes this test as soon as it has missed one report. */
    void setSuspects(Predicate<String> test) {
        isSuspect = test;
    }

    byte @Nullable [] voucherKey(String node) {
        Report report = reports.get(node);
        return report == null ? null : report.voucherKey();
    }

    int seats() {
        return seats;
    }

    boolean isBusy() {
        return busy;
    }

    /**
     * How many of the cell's listeners another server should take over, so that those like this one have their reserve
     * again: of seats, or of time. For the sake of time it takes no more than makes it as full as they are.
     */
    double reliefFrom(Node other) {
        int spare = overworked || seatsTaken > seats ? seatsToSpare(other.name()) : 0;
        if (seatsTaken > seats || spare <= 0) {
            return spare;
        }
        int taken = other.seats() - spare;
        double level = (double) seatsTaken * other.seats() / seats;
        return level > Standbys.UNEVEN * (taken + 1) ? level - taken : 0;
    }

    /** Whether a server has lately said that it serves, and is not busy. It says at once when it turns busy. */
    boolean hasTime(String name) {
        Report report = reports.get(name);
        return report != null && !report.load().busy() && isLive(name);
    }

    /** Whether most of the cell's servers that are alive, this one included, have time for work that can wait. */
    public boolean cellHasTime() {
        int lead = 0;
        for (Report report : reports.values()) {
            lead += report.load().busy() ? -1 : 1;
        }
        return lead > 0;
    }

    /** Whether this server has more listeners than its {@link Weight} allows. */
    boolean isOverweight() {
        return weight.isExceededBy(seatsTaken, evenSeats);
    }

    /** Whether another server is less slow than this one, and has the seats and the time for one more listener. */
    boolean isBetterPlace(String name) {
        Report report = reports.get(name);
        return report != null
                && report.load().weight() > weight.percent()
                && report.load().forJoins() > 0
                && seatsToSpare(name) > 0;
    }

    /** A server that has yet to report has its full weight. */
    int weightOf(String name) {
        Report report = reports.get(name);
        return report == null ? Weight.FULL : report.load().weight();
    }

    /** 0 if it is busy, however few sit there. */
    int seatsToSpare(String name) {
        return hasTime(name) ? healthySeats(name) : 0;
    }

    /** Its free seats, counting only its weight's share of all that it has. */
    int healthySeats(String name) {
        Report report = reports.get(name);
        Node node = mesh.catalog().node(name);
        return report == null || node == null
                ? 0
                : weighted(node.seats(), report.load().weight()) - report.load().seatsTaken();
    }

    private static int weighted(int seats, int weight) {
        return (int) ((long) seats * weight / Weight.FULL);
    }

    void count(long room, int change) {
        seatsTaken += change;
        if (listenersByRoom.addTo(room, change) + change == 0) {
            listenersByRoom.remove(room);
        }
    }

    void onReport(Link from, Reader in) {
        note(from.node(), new Report(Load.read(in), in.raw(Keys.BYTES), in.count(), env.nowNs()));
    }

    long onTick(long now, boolean feedAlive, boolean committing, Standbys standbys) {
        if (reportAtNs != 0 && now - reportAtNs >= SILENT_AFTER_NS) {
            reportAtNs = now + REPORT_NS; // After a stall there is a full socket to read, before any newcomer.
            stale = true;
        }
        if (now >= reportAtNs
                || hasJustFilled()
                || hasJustFoundSeats()
                || (busy && seatsTaken > 0 && hasTime(self.name()))) {
            reportAtNs = now + REPORT_NS;
            reports.values().removeIf(report -> now - report.atNs() >= SILENT_AFTER_NS);
            takeStock();
            weigh(now);
            int joins = offer(Math.min(seatsForNewcomers() - seatsTaken, Math.max(room, deserted)));
            // Even past its reserve, only a server that is really out of room sends the cell's own listeners away.
            int tickets = Math.max(
                    (int) ((seatsWithReserve - seatsTaken) * queue.room()),
                    room > 0 || seatsTaken < seatsWithReserve ? 1 : 0);
            Load load = new Load(
                    feedAlive,
                    committing,
                    busy,
                    (int) (latenessNs / Timing.MS),
                    weight.percent(),
                    seatsTaken,
                    joins,
                    offer(Math.min(seatsNotOwed() - seatsTaken, room)),
                    tickets,
                    unseated.recent(now),
                    queue,
                    crowds());
            note(self.name(), new Report(load, mesh.voucherKey(), 0, now));
            int length = load.write(out).raw(mesh.voucherKey()).length();
            for (Link peer : mesh.links(Role.VOICE)) {
                if (peer.isDialed()) {
                    out.truncate(length);
                    peer.send(out.varint(standbys.listenersOn(peer.node())));
                }
            }
            stale = true;
            refresh();
        }
        return reportAtNs;
    }

    /**
     * How many of its free seats to offer: those that it could fill in a second. In a stampede time is short and seats are not, so
     * an empty server is worth no more than another, and one with a long queue is worth less.
     */
    private int offer(int free) {
        int most = Math.min(free - queue.waiting(), Math.max(JOINS_A_SECOND, seats / 4));
        return free <= 0 ? 0 : Math.max(1, (int) (most * queue.room() * weight.inRush()));
    }

    /** The doors are told at once, or they would go on sending a rush here. */
    private boolean hasJustFilled() {
        Report last = seatsTaken < seatsNotOwed() ? null : reports.get(self.name());
        return last != null
                && (last.load().forFreeSeats() > 0
                        || (seatsTaken >= seatsForNewcomers() && last.load().forJoins() > 0));
    }

    /** Those whom the doors have turned away ask again in 100 ms. */
    private boolean hasJustFoundSeats() {
        Report last = deserted > 0 && seatsTaken < seatsForNewcomers() ? reports.get(self.name()) : null;
        return last != null && last.load().forJoins() == 0;
    }

    private void onNodes() {
        Node current = Objects.requireNonNullElse(mesh.catalog().node(self.name()), self);
        machines = new Machines(mesh.catalog().nodes(Role.VOICE, self.cell()));
        seats = current.seats();
        seatsWithReserve = Math.clamp(machines.seatsWithReserve(current), 0, Integer.MAX_VALUE);
        env.counters().get("cell_has_reserve").set(machines.hasReserve() ? 1 : 0);
        stale = true;
    }

    /** Those who sit in a reserve or on a draining server come before newcomers, so free seats are kept for them. */
    private void takeStock() {
        Map<Node, Integer> standingBy = new HashMap<>();
        long freeHere = Math.max(0, seats - seatsTaken);
        long free = freeHere;
        long owed = 0;
        int stray = 0;
        long wanted = unseated.recent(env.nowNs());
        long cellSeats = seats;
        long cellTaken = seatsTaken;
        for (Map.Entry<String, Report> each : reports.entrySet()) {
            Node node = mesh.catalog().node(each.getKey());
            if (node != null && !node.name().equals(self.name())) {
                standingBy.put(node, each.getValue().standingBy());
                int left = (node.drainByMs() == 0 ? node.seats() : 0)
                        - each.getValue().load().seatsTaken();
                free += Math.max(0, left);
                owed += Math.max(0, -left);
                Load load = each.getValue().load();
                wanted += load.unseated();
                cellSeats += node.seats();
                cellTaken += load.seatsTaken();
                stray += load.seatsTaken() > 0 && !load.committing() ? 1 : 0;
            }
        }
        seatsOwed = (int) (owed >= free ? freeHere : Math.ceilDiv(owed * freeHere, free));
        keepsSeats = wanted > 0 && wanted >= free;
        isNearlyFull =
                10 * free <= cellSeats; // Anybody can say that it is displaced, but keeps no more than this empty.
        evenSeats = (double) cellTaken * seats / Math.max(1, cellSeats);
        inheritance = machines.worstLoss(standingBy);
        env.counters().get("inheritance").set(inheritance);
        env.counters().get(Vitals.STRAY_PEERS_GAUGE).set(stray);
    }

    private void weigh(long nowNs) {
        long[] othersNs = reports.entrySet().stream()
                .filter(each -> !each.getKey().equals(self.name())
                        && each.getValue().load().serving())
                .mapToLong(each -> each.getValue().load().latenessMs() * Timing.MS)
                .toArray();
        weight.update(latenessNs, othersNs, nowNs);
        env.counters().get("lateness_ms").set(latenessNs / Timing.MS);
        env.counters().get("weight_percent").set(weight.percent());
    }

    private void note(String node, Report report) {
        Report before = reports.put(node, report);
        stale |= before == null
                || (before.load().forJoins() == 0) != (report.load().forJoins() == 0)
                || (before.load().forFreeSeats() == 0) != (report.load().forFreeSeats() == 0)
                || before.load().serving() != report.load().serving()
                || before.load().committing() != report.load().committing();
    }

    /** The rooms that have so large a share of this server that all of them fit a report. */
    private Long2IntMap crowds() {
        Long2IntMap crowds = new Long2IntLinkedOpenHashMap();
        for (Long2IntMap.Entry each : Long2IntMaps.fastIterable(listenersByRoom)) {
            if ((long) each.getIntValue() * Load.MAX_CROWDS >= seatsTaken) {
                crowds.put(each.getLongKey(), each.getIntValue());
            }
        }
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
        List<Placement.Server> free = new ArrayList<>();
        crowdsElsewhere.clear();
        reports.forEach((name, report) -> {
            Node node = catalog.node(name);
            if (!name.equals(self.name())) {
                report.load().crowds().forEach(crowdsElsewhere::addTo);
            }
            if (node != null
                    && node.drainByMs() == 0
                    && isLive(name)
                    && (env.nowNs() - report.atNs() <= REPORT_NS || !isSuspect.test(name))) {
                serving.add(new Placement.Server(
                        node, report.load().forTickets(), report.load().weight()));
                if (report.load().committing()) {
                    committing.add(new Placement.Server(
                            node, report.load().forJoins(), report.load().weight()));
                    free.add(new Placement.Server(
                            node, report.load().forFreeSeats(), report.load().weight()));
                }
            }
        });
        anyFlooded = reports.values().stream()
                .anyMatch(report -> report.load().queue().welcome() < 1);
        long idle = free.stream()
                .filter(server -> server.freeSeats() > 0 && server.weight() > 0)
                .map(server -> server.node().name())
                .filter(name -> !name.equals(self.name()) && hasTime(name))
                .filter(name ->
                        Objects.requireNonNull(reports.get(name)).load().queue().waiting() == 0)
                .count();
        hasIdlePeers = 4 * idle > serving.size();
        longestJoinWaitNs = reports.values().stream()
                .filter(report -> report.load().forJoins() > 0)
                .mapToLong(report -> report.load().queue().waitNs())
                .max()
                .orElse(0);

        long joinWaitNs = (long) reports.values().stream()
                .mapToLong(report -> report.load().queue().waitNs())
                .average()
                .orElse(0);
        forTickets = Placement.byWeight(serving, joinWaitNs);
        forJoins = Placement.byWeight(committing, joinWaitNs);
        forFreeSeats = Placement.byWeight(free, joinWaitNs);
        cellsWelcome = QueueState.welcomeAt(evenWait(forJoins).waitNs());
        env.counters().get("cell_servers_live").set(serving.size());
    }
}
