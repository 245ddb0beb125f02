package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Chooses whose datagrams a broker that cannot keep up leaves unopened. Otherwise its socket would choose, and drop the
 * largest room's frames and its own leases with the rest. Speakers without the floor go first, and then
 * ever larger rooms for as long as it stays behind.
 */
final class Triage {
    /** The longest burst that is simply worked off. At twice what a thread can do, its socket fills soon after. */
    private static final long PATIENCE_NS = 40 * Timing.MS;

    private static final long FOR_EACH_DOUBLING_NS = 10 * Timing.MS;

    private final Env env;
    private final Catalog catalog;
    private final Airtime airtime;
    private final Publisher rooms;
    private final Counter shed;

    Triage(Env env, Catalog catalog, Airtime airtime, Publisher rooms) {
        this.env = env;
        this.catalog = catalog;
        this.airtime = airtime;
        this.rooms = rooms;
        shed = env.counters().dropped("broker_behind");
    }

    /** Whether to drop a datagram from this speaker. */
    boolean sheds(Microphone from) {
        long overdueNs = env.behindNs() - PATIENCE_NS;
        if (overdueNs <= 0 || (hasOrGetsTheFloor(from) && isSpared(from.room, overdueNs))) {
            return false;
        }
        shed.increment();
        return true;
    }

    private boolean hasOrGetsTheFloor(Microphone microphone) {
        Room room = catalog.room(microphone.room);
        return room != null && airtime.concerns(room, microphone.speaker);
    }

    private boolean isSpared(long room, long overdueNs) {
        int doublings = Integer.SIZE - Integer.numberOfLeadingZeros(rooms.listeners(room));
        return room == rooms.largestRoom() || overdueNs <= doublings * FOR_EACH_DOUBLING_NS;
    }
}
