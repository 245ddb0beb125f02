package com.stagecast.relay.media.vote;

import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Electorate;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Answers;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Casts a bridge's vote on brokers' leases, or that of a voice server which {@linkplain Electorate seconds} one. A vote names
 * this role's catalog version and counts only at a broker that has reached it, so a fence that the voter has confirmed binds
 * every broker that it votes for afterwards.
 *
 * <p>A restart forgets what was confirmed. So there is no vote until this copy is as far as the registry has said since this
 * start, or as all of its {@link RoomServers} recall, or as a broker vouches, by its own lease or the other lane's.
 */
final class Voter {
    /** By then the registry counts no report of the last run, and every lease that was asked for while it did is over. */
    private static final long BROKERS_KNOW_AFTER_NS =
            FenceMessage.Progress.LIFE_NS + Timing.BROKER_LEASE_NS + 2 * Timing.CLOCK_MARGIN_NS;

    /** With a larger electorate each voter reports less often, so that the registry gets under 7,000 reports a second. */
    private static final long REST_NS_PER_CELL = 300_000;

    private static final long LEAST_REST_NS = 3 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final Node self;
    private final String name;
    private final Role upstream;
    private final RoomServers memory;
    private final long startNonce;
    private final long startedNs;
    private final Map<Lane, Long> votesFromVersion = new EnumMap<>(Lane.class);
    private final Writer out = new Writer();
    private long reportedVersion;

    /** How many room servers have yet to be told of that version. */
    private int untold;

    private boolean wasCounted;
    private int turn;
    private long newsAtNs;
    private long reportAtNs;

    Voter(Env env, Mesh mesh, Node self, Role role, RoomServers memory) {
        this.memory = memory;
        this.env = env;
        this.mesh = mesh;
        this.self = self;
        name = role == Role.BRIDGE ? self.name() : Electorate.second(self.name());
        upstream = role == Role.BRIDGE ? Role.BROKER : Role.BRIDGE;
        startNonce = env.random().nextLong();
        startedNs = env.nowNs();
    }

    void onMessage(Link from, FenceMessage message) {
        switch (message) {
            case FenceMessage.LeaseRequest(long nonce)
            when from.role() == upstream -> {
                if (isCaughtUp(laneOf(from))) {
                    from.send(new FenceMessage.LeaseGrant(nonce, mesh.catalog().version()).write(out));
                } else if (env.nowNs() - startedNs > BROKERS_KNOW_AFTER_NS) {
                    from.send(new FenceMessage.LeaseRequest(startNonce).write(out));
                }
            }
            case FenceMessage.LeaseGrant(long nonce, long version)
            when from.role() == Role.DIRECTORY || from.role() == upstream -> {
                if (nonce == startNonce) {
                    List<Lane> lanes = from.role() == upstream ? List.of(laneOf(from)) : List.of(Lane.values());
                    lanes.forEach(lane -> votesFromVersion.merge(lane, version, Math::min));
                }
            }
            case FenceMessage.Recollection(long nonce, long version)
            when from.role() == Role.DIRECTORY -> {
                if (nonce == startNonce) {
                    memory.onRecollection(from, version);
                }
            }
            case FenceMessage.ListInUse(long version) when from.role() == Role.DIRECTORY -> memory.onListInUse(version);
            default -> throw new MalformedException("not a message for a voter");
        }
    }

    long onTick() {
        long now = env.nowNs();
        List<Link> roomServers = mesh.links(Role.DIRECTORY);
        if (reportedVersion != mesh.catalog().version() && memory.knowEachOther()) {
            reportedVersion = mesh.catalog().version();
            // The last news of a former voter is that it has been replaced.
            untold = wasCounted || isCounted() ? roomServers.size() : 0;
            wasCounted = isCounted();
        }
        if (now >= reportAtNs) {
            report(now);
        } else if (untold > 0 && now >= newsAtNs) {
            tellNext(roomServers, now);
        }
        return untold > 0 ? Math.min(reportAtNs, newsAtNs) : reportAtNs;
    }

    /** No barrier waits for a cell's other bridges, so their regular reports will do. */
    private boolean isCounted() {
        Cell cell = mesh.catalog().cell(self.cell());
        return upstream != Role.BROKER
                || cell == null
                || cell.voter(self.lane()).equals(name);
    }

    /** The regular report, through every room server. */
    private void report(long now) {
        reportAtNs = now + FenceMessage.Progress.INTERVAL_NS;
        untold = 0;
        if (votesFromVersion.size() < Lane.values().length) {
            tellRoomServers(new FenceMessage.LeaseRequest(startNonce));
        }
        if (upstream == Role.BROKER) {
            env.counters().get("voting").set(isCaughtUp(self.lane()) ? 1 : 0);
            FenceMessage.Sight.of(progress(now), heardBrokers()).forEach(this::tellRoomServers);
        } else {
            tellRoomServers(progress(now));
        }
    }

    /** One room server is enough, but any may be dead or cut off. So they take turns, until each has had the newest version. */
    private void tellNext(List<Link> roomServers, long now) {
        newsAtNs =
                now + LEAST_REST_NS + REST_NS_PER_CELL * mesh.catalog().cells().size();
        untold--;
        if (!roomServers.isEmpty()) {
            turn = (turn + 1) % roomServers.size();
            roomServers.get(turn).send(progress(now).write(out));
        }
    }

    private FenceMessage.Progress progress(long now) {
        boolean votes = upstream == Role.BROKER ? isCaughtUp(self.lane()) : isCaughtUp(Lane.A) && isCaughtUp(Lane.B);
        return new FenceMessage.Progress(
                name,
                reportedVersion,
                now / 1000,
                votes && reportedVersion == mesh.catalog().version());
    }

    private List<FenceMessage.Sight.Heard> heardBrokers() {
        return mesh.links(Role.BROKER).stream()
                .filter(Link::isUp)
                .map(link -> new FenceMessage.Sight.Heard(
                        link.node(), Answers.isRecent(link.answers().silentNs())))
                .toList();
    }

    private Lane laneOf(Link link) {
        Node node = mesh.catalog().node(link.node());
        if (node == null) {
            throw new MalformedException("a node that is not in the catalog has no lane");
        }
        return node.lane();
    }

    private boolean isCaughtUp(Lane lane) {
        long version = mesh.catalog().version();
        if (version < votesFromVersion.getOrDefault(lane, Long.MAX_VALUE) && version >= memory.recalledVersion()) {
            votesFromVersion.put(lane, version);
        }
        return version >= votesFromVersion.getOrDefault(lane, Long.MAX_VALUE);
    }

    private void tellRoomServers(FenceMessage message) {
        message.write(out);
        mesh.links(Role.DIRECTORY).forEach(link -> link.send(out));
    }
}
