package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.counts.CountLog;
import com.stagecast.relay.control.counts.CountMessage;
import com.stagecast.relay.control.directory.Command;
import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.lead.Duty;
import com.stagecast.relay.control.lead.Stewardship;
import com.stagecast.relay.control.seating.CellSeats;
import com.stagecast.relay.control.seating.RaisedHands;
import com.stagecast.relay.control.seating.SeatClaim;
import com.stagecast.relay.control.uplink.CellRecords;
import com.stagecast.relay.control.uplink.PresenceLog;
import com.stagecast.relay.control.uplink.Uplink;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedState.Testimony;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One member of a cell's control group. It keeps a replica of the cell's {@link Directory}, and is the cell's way to
 * the registry. The member that leads keeps the voice servers' claims and answers for the cell. Listeners never talk
 * to it, and audio never waits for it.
 */
public final class RoomServer implements Machine, CellRecords {
    static final Duty VOICE_SERVERS = Duty.toEachNode(Role.VOICE);
    private static final long ERAS = 1L << 40;

    /** A seat whose listener left without a word is released within this time. */
    private static final long SEAT_LINGERS_NS = 10 * Timing.SECOND;

    private final NodeContext context;
    private final Env env;
    private final String cell;
    private final Mesh mesh;
    private final Uplink uplink;
    private final Directory directory;
    private final ReplicatedLog log;
    private final Committer committer;
    private final Stewardship stewardship;
    private final Lookout lookout;
    private long roundAtNs;
    private @Nullable Era era;
    private boolean isBeginningEra;

    public RoomServer(NodeContext context, ReplicatedLog.Opener opener) {
        this.context = context;
        env = context.env();
        cell = context.self().cell();
        mesh = new Mesh(context, Role.DIRECTORY);
        uplink = Uplink.serve(context, mesh, this);
        directory = new Directory(context.levels(), this::testimony);
        log = opener.open(directory);
        committer = new Committer(env, log);
        lookout = new Lookout(context, mesh, server -> era == null ? null : era.table.lease(server));
        stewardship = new Stewardship(context, mesh, log, List.of(VOICE_SERVERS, Duty.toEachNode(Role.REGISTRY)));
        mesh.on(Topic.DIRECTORY, this::onMessage);
        mesh.on(Topic.COUNTS, this::onCounts);
        mesh.histories().claim(log::historyStart);
        mesh.tellWhetherInGroup(log::isInGroup);
        mesh.levels().govern(log, directory);
        mesh.on(Topic.FOUNDING, (from, in) -> {
            if (from.role() == Role.REGISTRY) {
                log.letFound(in.varint());
            }
        });
    }

    public Catalog catalog() {
        return mesh.catalog();
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        mesh.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        if (mesh.levels().standsAside()) {
            return mesh.onTick();
        }
        long now = env.nowNs();
        if (ownEra() == null && log.isLeader() && !isBeginningEra) {
            beginEra();
        }
        if (now >= roundAtNs) {
            roundAtNs = now + Upkeep.ROUND_NS;
            if (log.lacksFounder()) {
                mesh.links(Role.REGISTRY).forEach(member -> member.send(new Writer().choice(Topic.FOUNDING)));
            }

            if (ownEra() != null && log.isLeader()) {
                followLevel();
            }
            lookout.onRound();
            if (era != null) {
                era.onRound(log.isLeader(), isCurrent(), now);
            }
            env.counters().get("directory_assignments").set(directory.size());
            env.counters().get("directory_listed").set(era == null ? 0 : era.table.listedCount());
            env.counters()
                    .get("directory_servers")
                    .set(era == null ? 0 : era.table.leases().size());
        }
        long next =
                Math.min(era == null ? Long.MAX_VALUE : era.onTick(now), Math.min(roundAtNs, stewardship.onTick(now)));
        next = Math.min(next, uplink.onTick(now));
        return Math.min(Math.min(next, committer.flush(now)), mesh.onTick());
    }

    @Override
    public boolean isLeader() {
        return log.isLeader();
    }

    @Override
    public boolean isCurrent() {
        return ownEra() != null && stewardship.oversees(VOICE_SERVERS) && lookout.isCurrent();
    }

    @Override
    public List<String> unaccounted() {
        return lookout.unaccounted();
    }

    @Override
    public void catchUp(Runnable done) {
        committer.submitAtOnce(new Command.Read(), applied -> {
            if (applied && ownEra() != null) {
                done.run();
            }
        });
    }

    @Override
    public long era() {
        Era own = ownEra();
        return own == null ? 0 : own.id;
    }

    @Override
    public PresenceLog presence() {
        return Objects.requireNonNull(era).presence;
    }

    @Override
    public RaisedHands hands() {
        return Objects.requireNonNull(era).hands;
    }

    @Override
    public long count(long room) {
        return table().listedCount(room);
    }

    @Override
    public Collection<Long> rooms() {
        return table().rooms();
    }

    @Override
    public List<Server> servers() {
        return lookout.servers();
    }

    @Override
    public List<String> partners(String server) {
        return lookout.partners(server);
    }

    @Override
    public List<String> members() {
        return catalog().nodes(Role.DIRECTORY, cell).stream()
                .map(Node::name)
                .filter(name -> !log.fellows().lacks(name))
                .toList();
    }

    @Override
    public List<Entry> listeners(long room, String after, int limit) {
        return listed(room, table().page(room, after, limit));
    }

    @Override
    public List<Entry> listed(long room, List<String> participants) {
        return participants.stream()
                .flatMap(name -> Stream.ofNullable(table().listed(new Seat(room, name)))
                        .map(claim -> entry(new Seat(room, name), claim)))
                .toList();
    }

    @Override
    public List<Entry> find(long room, String participant) {
        Seat seat = new Seat(room, participant);
        SeatClaim newest = table().newest(seat);
        if (newest != null) {
            return Stream.concat(Stream.of(entry(seat, newest)), listed(room, List.of(participant)).stream())
                    .distinct()
                    .toList();
        }
        long generation = directory.generation(seat);
        return generation == 0 ? List.of() : List.of(new Entry(participant, generation, "", false, false));
    }

    private Entry entry(Seat seat, SeatClaim claim) {
        boolean isRecent = table().roundsSinceArrival(seat) * Upkeep.ROUND_NS < SEAT_LINGERS_NS;
        return new Entry(seat.participant(), claim.generation(), claim.lease().server(), claim.hears(), isRecent);
    }

    private Testimony testimony() {
        return ownEra() != null && lookout.hasEveryReport() ? Testimony.WHOLE : Testimony.NONE;
    }

    private CellSeats table() {
        return Objects.requireNonNull(era).table;
    }

    /** Null unless this member was the last to lead. */
    private @Nullable Era ownEra() {
        if (era != null && era.id != directory.era()) {
            era = null;
        }
        return era;
    }

    /** The catalog may name a level that this build lacks, while a restored one is on its way. */
    private void followLevel() {
        int level = catalog().level(cell);
        if (level > directory.level()
                && level <= context.levels().highest()
                && catalog().hasCaughtUp()) {
            committer.submitAtOnce(new Command.RaiseLevel(level), _ -> {});
        }
    }

    private void beginEra() {
        long id = env.random().nextLong(1, ERAS);
        isBeginningEra = true;
        committer.submitAtOnce(new Command.BeginEra(id), _ -> {
            isBeginningEra = false;
            if (directory.era() == id) {
                era = new Era(context, mesh, directory, committer, lookout, stewardship);
            }
        });
    }

    private void onCounts(Link from, Reader in) {
        if (from.role() != Role.REGISTRY) {
            throw new MalformedException("only the registry exchanges counts");
        }
        CountMessage message = CountMessage.read(in);
        Era own = ownEra();
        if (own == null || !log.isLeader()) {
            return;
        }
        switch (message) {
            case CountMessage.Page _ -> throw new MalformedException("only directories have counts");
            case CountMessage.Ask ask when ask.confirms() -> catchUp(() -> tellCounts(from, ask, unaccounted()));
            case CountMessage.Ask ask -> tellCounts(from, ask, List.of());
        }
    }

    /** A leader that may lack some listeners says nothing. */
    private void tellCounts(Link to, CountMessage.Ask ask, List<String> unaccounted) {
        if (era != null && isCurrent() && unaccounted.size() <= CountLog.MAX_UNACCOUNTED) {
            era.counts.answer(to, ask, unaccounted, env.nowNs());
        }
    }

    private void onMessage(Link from, Reader in) {
        DirectoryMessage message = DirectoryMessage.read(in);
        boolean isWitness = from.role() == Role.BRIDGE || from.role() == Role.REGISTRY;
        if (isWitness && message instanceof DirectoryMessage.Sighting sighting) {
            lookout.onSighting(from, sighting);
            return;
        } else if (from.role() != Role.VOICE) {
            throw new MalformedException("only voice servers claim seats");
        }
        if (message instanceof DirectoryMessage.Heartbeat heartbeat) {
            lookout.onHeartbeat(from, heartbeat);
        }
        Era own = ownEra();
        if (own != null && log.isLeader()) {
            own.onMessage(from, message);
        }
    }
}
