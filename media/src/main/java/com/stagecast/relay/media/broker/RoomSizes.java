package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.message.RoomValue;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** Follows the counts in the cells' subscriptions. It knows this broker's largest room, and tells the registry of large ones. */
final class RoomSizes implements Publisher.Demand {
    /** A listener counts once at its server, and once more at its standby. */
    private static final int LARGE_FROM_SESSIONS = 1000;

    private final Env env;
    private final Mesh mesh;
    private final Allowance reports = new Allowance(10 * Timing.MS, Timing.SECOND);
    private final Long2IntMap sessionsByRoom = new Long2IntOpenHashMap();
    private long largest;

    RoomSizes(Env env, Mesh mesh) {
        this.env = env;
        this.mesh = mesh;
    }

    /** Subscriptions are renewed every second, so a report that is lost comes again. */
    @Override
    public void onCount(Room room, int sessions) {
        sessionsByRoom.put(room.id(), sessions);
        largest = sessions > sessionsByRoom.get(largest) ? room.id() : largest;
        if (sessions >= LARGE_FROM_SESSIONS && !room.isMain() && reports.trySpend(env.nowNs())) {
            Writer report = new Writer().choice(Topic.LARGE_ROOM).varint(room.id());
            mesh.links(Role.REGISTRY).forEach(member -> member.send(report));
        }
    }

    @Override
    public void onDemand(long room, boolean wanted) {
        sessionsByRoom.remove(room);
    }

    @Override
    public RoomValue countFor(long room, int seated) {
        return RoomValue.ofListeners(seated);
    }

    int sessions(long room) {
        return sessionsByRoom.get(room);
    }

    boolean isLargest(long room) {
        return room == largest;
    }
}
