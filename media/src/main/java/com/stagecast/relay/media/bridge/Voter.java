package com.stagecast.relay.media.bridge;

import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * Casts a cell's vote on brokers' leases. A vote names this bridge's catalog version and counts only at a broker that
 * has reached it, so a fence that the cell has confirmed binds every broker that it votes for afterwards.
 *
 * <p>A restart forgets what was confirmed. So there is no vote until the registry has said, since this start, how far
 * the catalog has got, and this copy is that far too.
 */
final class Voter {
    private static final long REPORT_INTERVAL_NS = 200 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final String name;
    private final long startNonce;
    private final Writer out = new Writer();
    private long votesFromVersion = Long.MAX_VALUE;
    private long reportedVersion;
    private long reportAtNs;

    Voter(Env env, Mesh mesh, String name) {
        this.env = env;
        this.mesh = mesh;
        this.name = name;
        startNonce = env.random().nextLong();
    }

    void onMessage(Link from, Reader in) {
        switch (FenceMessage.read(in)) {
            case FenceMessage.LeaseRequest(long nonce)
            when from.role() == Role.BROKER -> {
                if (isCaughtUp()) {
                    from.send(new FenceMessage.LeaseGrant(nonce, mesh.catalog().version()).write(out));
                }
            }
            case FenceMessage.LeaseGrant(long nonce, long version)
            when from.role() == Role.DIRECTORY -> {
                if (nonce == startNonce) {
                    votesFromVersion = Math.min(votesFromVersion, version);
                }
            }
            default -> throw new MalformedException("not a message for a bridge");
        }
    }

    long onTick() {
        long now = env.nowNs();
        long version = mesh.catalog().version();
        if (now >= reportAtNs) {
            reportAtNs = now + REPORT_INTERVAL_NS;
            env.counters().get("voting").set(isCaughtUp() ? 1 : 0);
            if (votesFromVersion == Long.MAX_VALUE) {
                tellRoomServers(new FenceMessage.LeaseRequest(startNonce));
            }
        } else if (version == reportedVersion) {
            return reportAtNs;
        }
        reportedVersion = version;
        tellRoomServers(new FenceMessage.Progress(name, version));
        return reportAtNs;
    }

    private boolean isCaughtUp() {
        return mesh.catalog().version() >= votesFromVersion;
    }

    private void tellRoomServers(FenceMessage message) {
        message.write(out);
        mesh.links(Role.DIRECTORY).forEach(link -> link.send(out));
    }
}
