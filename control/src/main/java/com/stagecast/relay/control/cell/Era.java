package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.counts.CountLog;
import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.lead.Stewardship;
import com.stagecast.relay.control.seating.CellSeats;
import com.stagecast.relay.control.seating.RaisedHands;
import com.stagecast.relay.control.seating.ServerLease;
import com.stagecast.relay.control.uplink.PresenceLog;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;

/**
 * One member's unbroken time as its directory's leader. It starts knowing of no seat, learns them all from the voice servers, and
 * is thrown away once another member has led.
 */
final class Era implements CellSeats.Watcher {
    /** Notices gather for this long after the last, or each batch of a stampede would cause a datagram to every server. */
    private static final long NOTICE_INTERVAL_NS = 10 * Timing.MS;

    final long id;
    final CellSeats table;
    final CountLog counts;
    final PresenceLog presence = new PresenceLog();
    final RaisedHands hands = new RaisedHands();

    private final Mesh mesh;
    private final Lookout lookout;
    private final Caps caps;
    private final CellLimit limit;
    private final Desk desk;
    private final Upkeep upkeep;
    private final FormerHolders formerHolders;
    private final Notices replaced;
    private final Notices contested;
    private final Notices moved;
    private long forgetAtNs;
    private long noticesAtNs;

    Era(
            NodeContext context,
            Mesh mesh,
            Directory directory,
            Committer committer,
            Lookout lookout,
            Stewardship stewardship) {
        this.lookout = lookout;
        replaced = new Notices(mesh, new DirectoryMessage.Replaced(List.of()));
        contested = new Notices(mesh, new DirectoryMessage.Contested(List.of()));
        moved = new Notices(mesh, new DirectoryMessage.Moved(List.of()));
        this.mesh = mesh;
        id = directory.era();
        table = new CellSeats(directory, this);
        counts = new CountLog(id);
        caps = new Caps(mesh, context.self().cell(), directory, table, committer);
        limit = new CellLimit(mesh.catalog(), context.self().cell(), lookout, table);
        desk = new Desk(
                context.env(),
                directory,
                table,
                hands,
                committer,
                lookout,
                caps,
                limit,
                () -> Headroom.isFull(context, mesh.catalog(), stewardship, directory));
        upkeep = new Upkeep(
                context.env().counters(),
                directory,
                table,
                mesh.catalog(),
                committer,
                lookout,
                server -> stewardship.isCutOff(RoomServer.VOICE_SERVERS, server));
        formerHolders = new FormerHolders(table);
        mesh.links(Role.VOICE).forEach(desk::announce); // They ask for leases at once, not after their next heartbeat.
    }

    void onMessage(Link server, DirectoryMessage message) {
        upkeep.onHeard(server.node());
        desk.onMessage(server, message);
    }

    /** @param leads an era outlasts an election that the same member wins, and rests during it */
    void onRound(boolean leads, boolean isCurrent, long nowNs) {
        upkeep.onRound(leads, nowNs);
        desk.onRound();
        caps.onRound(leads, lookout);
        limit.onRound();
        table.onRound();
        counts.onRound(nowNs);
        formerHolders
                .onRound(nowNs, leads && isCurrent)
                .forEach((server, seats) -> seats.forEach(seat -> moved.add(server, seat)));
        moved.flush();
        if (nowNs >= forgetAtNs) {
            forgetAtNs = nowNs + Upkeep.SWEEP_NS;
            presence.forget(mesh.catalog()::hasEnded);
            hands.forget(mesh.catalog()::hasEnded);
        }
    }

    /** Returns when to call again. */
    long onTick(long nowNs) {
        boolean hasNotices =
                !replaced.servers().isEmpty() || !contested.servers().isEmpty();
        if (hasNotices && nowNs >= noticesAtNs) {
            noticesAtNs = nowNs + NOTICE_INTERVAL_NS;
            replaced.servers().forEach(server -> upkeep.onReplaced(server, nowNs));
            replaced.flush();
            contested.flush();
        }
        return Math.min(upkeep.onTick(nowNs), hasNotices ? noticesAtNs : Long.MAX_VALUE);
    }

    @Override
    public void onPresence(Seat.At session, boolean present) {
        if (!present) {
            hands.onDeparture(session);
        }
        caps.onPresence(session.seat());
        limit.onPresence(session.seat());
        presence.record(new PresenceLog.Event(
                session.seat().room(), session.seat().participant(), session.generation(), present));
    }

    @Override
    public void onCount(long room, int listed) {
        counts.set(room, listed);
    }

    @Override
    public void onDropped(Seat seat) {
        caps.onDropped(seat);
    }

    @Override
    public void onLostInRestart(Seat seat) {
        caps.onDropped(seat);
        limit.onLostInRestart(seat);
    }

    @Override
    public void onReplaced(ServerLease loser, Seat.At winner) {
        replaced.add(loser.server(), winner);
    }

    @Override
    public void onContested(ServerLease claimant, Seat.At join) {
        contested.add(claimant.server(), join);
    }
}
