package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a holder on the air past the promised deadline, while the registry has yet to commit the hand-off's wait. The successor
 * can be heard only through the room's two brokers, so they need nobody else: each lets the other carry the holder for a
 * frame's life more, and {@linkplain Holds holds} the successor back for as long.
 */
final class Holdover {
    private static final long ASK_INTERVAL_NS = 40 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final Node self;
    private final Lease lease;
    private final Airtime airtime;
    private final Holds holds;
    private final Writer out = new Writer();
    private long askAtNs;

    Holdover(Env env, Mesh mesh, Node self, Lease lease, Airtime airtime, Holds holds) {
        this.env = env;
        this.mesh = mesh;
        this.self = self;
        this.lease = lease;
        this.airtime = airtime;
        this.holds = holds;
    }

    /** It needs no timer, since it asks only while a holder's frames keep the broker awake. */
    void onTick() {
        long now = env.nowNs();
        if (now >= askAtNs) {
            askAtNs = now + ASK_INTERVAL_NS;
            airtime.forEachOverdue(this::roundTripNs, this::ask);
        }
    }

    void onRequest(Link twin, FenceMessage.HoldoverRequest request) {
        if (carries(request.room(), request.version())) {
            holds.begin(request.room());
            twin.send(new FenceMessage.HoldoverGrant(request.room(), request.version(), request.askedNs()).write(out));
        }
    }

    void onGrant(FenceMessage.HoldoverGrant grant) {
        if (grant.askedNs() <= env.nowNs() && carries(grant.room(), grant.version())) {
            holds.begin(grant.room());
            airtime.holdOver(grant.room(), grant.version(), grant.askedNs() + Timing.MAX_AGE_NS);
            env.counters().get("holdovers_total").increment();
        }
    }

    private long roundTripNs(Room room) {
        Link link = linkToTwin(room);
        return link == null ? 0 : link.clock().rttNs();
    }

    private @Nullable Link linkToTwin(Room room) {
        Node twin = mesh.catalog().broker(room, self.lane().other());
        return twin == null ? null : mesh.link(twin.name(), Role.BROKER);
    }

    private void ask(Room room) {
        Link link = linkToTwin(room);
        if (link != null && carries(room.id(), room.notice().fence())) {
            link.send(new FenceMessage.HoldoverRequest(room.id(), room.notice().fence(), env.nowNs()).write(out));
        }
    }

    /** Whether this broker has been its lane's since before the notice, and so knows that the lane has had no successor. */
    private boolean carries(long id, long notice) {
        Room room = mesh.catalog().room(id);
        Slot slot = room == null ? null : mesh.catalog().slot(room.slot(self.lane()));
        return room != null
                && slot != null
                && room.notice().isOpen(notice)
                && slot.isHeldBy(self.name())
                && slot.epoch() < notice
                && lease.isHeld(env.nowNs())
                && airtime.hasTurnEndedBy(id, notice);
    }
}
