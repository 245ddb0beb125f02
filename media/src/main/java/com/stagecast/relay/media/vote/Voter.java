package com.stagecast.relay.media.vote;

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
 * start, or as a broker vouches, by its own lease or the other lane's.
 */
final class Voter {
    /** By then the registry counts no report of the last run, and every lease that was asked for while it did is over. */
    private static final long BROKERS_KNOW_AFTER_NS =
            FenceMessage.Progress.LIFE_NS + Timing.BROKER_LEASE_NS + 2 * Timing.CLOCK_MARGIN_NS;

    private final Env env;
    private final Mesh mesh;
    private final Node self;
    private final String name;
    private final Role upstream;
    private final long startNonce;
    private final long startedNs;
    private final Map<Lane, Long> votesFromVersion = new EnumMap<>(Lane.class);
    private final Writer out = new Writer();
    private long reportedVersion;
    private long reportAtNs;

    Voter(Env env, Mesh mesh, Node self, Role role) {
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
            default -> throw new MalformedException("not a message for a voter");
        }
    }

    long onTick() {
        long now = env.nowNs();
        long version = mesh.catalog().version();
        boolean regular = now >= reportAtNs;
        if (!regular && version == reportedVersion) {
            return reportAtNs;
        }
        if (regular) {
            reportAtNs = now + FenceMessage.Progress.INTERVAL_NS;
            if (votesFromVersion.size() < Lane.values().length) {
                tellRoomServers(new FenceMessage.LeaseRequest(startNonce));
            }
        }
        reportedVersion = version;
        FenceMessage.Progress progress = new FenceMessage.Progress(name, version, now / 1000);
        if (regular && upstream == Role.BROKER) {
            env.counters().get("voting").set(isCaughtUp(self.lane()) ? 1 : 0);
            FenceMessage.Sight.of(progress, answeringBrokers()).forEach(this::tellRoomServers);
        } else {
            tellRoomServers(progress);
        }
        return reportAtNs;
    }

    private List<String> answeringBrokers() {
        return mesh.links(Role.BROKER).stream()
                .filter(link -> Answers.isRecent(link.answers().silentNs()))
                .map(Link::node)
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
        return mesh.catalog().version() >= votesFromVersion.getOrDefault(lane, Long.MAX_VALUE);
    }

    private void tellRoomServers(FenceMessage message) {
        message.write(out);
        mesh.links(Role.DIRECTORY).forEach(link -> link.send(out));
    }
}
