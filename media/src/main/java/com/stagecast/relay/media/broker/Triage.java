package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Chooses whose datagrams a broker that cannot keep up leaves unopened. Otherwise its socket would choose, and drop the
 * largest room's frames with the rest. Speakers without the floor go first, and then
 * ever larger rooms as the wait grows. While a main room's holder is here, all others go as soon as the socket begins to fill.
 */
final class Triage {
    /** These waits are short, since a socket holds only 150 ms of what a busy broker reads. */
    private static final long WITHOUT_FLOOR_NS = 50 * Timing.MS;

    private static final long WITH_FLOOR_NS = 80 * Timing.MS;
    private static final long FOR_EACH_DOUBLING_NS = 4 * Timing.MS;

    /** Dropping audio would save little while this many others are dropped for each frame. */
    private static final int DROPS_FOR_A_FRAME = 4;

    private static final int MOST_DROPS_KEPT = 1024;

    /** A socket with the default buffer holds about 6,000, which a fast broker reads in less than the waits above. */
    private static final int DEEP_BACKLOG = 512;

    private final Env env;
    private final Catalog catalog;
    private final Airtime airtime;
    private final RoomSizes rooms;
    private final Counter shed;
    private final long[] readNs = new long[DEEP_BACKLOG];
    private int nextRead;
    private long mainRoomUntilNs;
    private int dropsWithoutFloor;

    Triage(Env env, Catalog catalog, Airtime airtime, RoomSizes rooms) {
        this.env = env;
        this.catalog = catalog;
        this.airtime = airtime;
        this.rooms = rooms;
        shed = env.counters().dropped("broker_behind");
    }

    /** Whether to drop a datagram from this speaker. */
    boolean sheds(Microphone from, long nowNs) {
        long waitedNs = env.behindNs();
        // It had come already when the datagram that many before it was read.
        boolean isDeep = nowNs - waitedNs < readNs[nextRead];
        readNs[nextRead] = nowNs;
        nextRead = (nextRead + 1) % DEEP_BACKLOG;
        if (from.holdsMainRoom) {
            mainRoomUntilNs = nowNs + 2 * SpeakMessage.Ping.REST_NS;
            return false;
        }
        if (isDeep && nowNs < mainRoomUntilNs) {
            shed.increment();
            return true;
        }
        if (waitedNs <= WITHOUT_FLOOR_NS) {
            return false;
        }
        if (!hasOrGetsTheFloor(from)) {
            dropsWithoutFloor = Math.min(dropsWithoutFloor + 1, MOST_DROPS_KEPT);
        } else if (isSpared(from.room, waitedNs)) {
            return false;
        } else if (dropsWithoutFloor >= DROPS_FOR_A_FRAME) {
            dropsWithoutFloor -= DROPS_FOR_A_FRAME;
            return false;
        }
        shed.increment();
        return true;
    }

    private boolean hasOrGetsTheFloor(Microphone microphone) {
        Room room = catalog.room(microphone.room);
        return room != null && airtime.concerns(room, microphone.speaker);
    }

    private boolean isSpared(long room, long waitedNs) {
        int doublings = Integer.SIZE - Integer.numberOfLeadingZeros(rooms.sessions(room));
        return rooms.isLargest(room) || waitedNs <= WITH_FLOOR_NS + doublings * FOR_EACH_DOUBLING_NS;
    }
}
