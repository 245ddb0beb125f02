package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Chooses whose datagrams a broker that cannot keep up leaves unopened. Otherwise its socket would choose, and drop the
 * largest room's frames with the rest. Speakers without the floor go first, and then
 * ever larger rooms as the wait grows. While a main room's holder is here, all others go as soon as the socket begins to fill.
 */
final class Triage {
    /** These waits are short, since a socket holds only 150 ms of what a busy broker reads. */
    static final long WITHOUT_FLOOR_NS = 50 * Timing.MS;

    private static final long WITH_FLOOR_NS = 80 * Timing.MS;
    private static final long FOR_EACH_DOUBLING_NS = 4 * Timing.MS;

    /** Dropping audio would save little while this many others are dropped for each frame. */
    private static final int DROPS_FOR_A_FRAME = 4;

    private static final int MOST_DROPS_KEPT = 1024;

    /** A socket with the default buffer holds about 6,000, which a fast broker reads in less than the waits above. */
    private static final int DEEP_BACKLOG = 512;

    private static final long OF_MAIN_ROOM = Long.MAX_VALUE;
    private static final long OF_LARGEST_ROOM = Long.MAX_VALUE - 1;

    private final Env env;
    private final Counter shed;
    private final AtomicLong mainRoomUntilNs;
    private final long[] readNs = new long[DEEP_BACKLOG];
    private int nextRead;
    private int dropsWithoutFloor;

    Triage(Env env) {
        this(env, new AtomicLong());
    }

    private Triage(Env env, AtomicLong mainRoomUntilNs) {
        this.env = env;
        this.mainRoomUntilNs = mainRoomUntilNs;
        shed = env.counters().dropped("broker_behind");
    }

    /** The same for the socket of another thread. */
    Triage on(Env thread) {
        return new Triage(thread, mainRoomUntilNs);
    }

    /** How long the datagrams of a speaker who has or is getting this room's floor may have waited. */
    static long patienceNs(Room room, RoomSizes sizes) {
        if (room.isMain()) {
            return OF_MAIN_ROOM;
        }
        int doublings = Integer.SIZE - Integer.numberOfLeadingZeros(sizes.sessions(room.id()));
        return sizes.isLargest(room.id()) ? OF_LARGEST_ROOM : WITH_FLOOR_NS + doublings * FOR_EACH_DOUBLING_NS;
    }

    static boolean isNeverShed(long patienceNs) {
        return patienceNs == OF_MAIN_ROOM;
    }

    /** Whether to drop the datagram at hand. */
    boolean sheds(long patienceNs, long nowNs) {
        long waitedNs = env.behindNs();
        // It had come already when the datagram that many before it was read.
        boolean isDeep = nowNs - waitedNs < readNs[nextRead];
        readNs[nextRead] = nowNs;
        nextRead = (nextRead + 1) % DEEP_BACKLOG;
        if (isNeverShed(patienceNs)) {
            mainRoomUntilNs.set(nowNs + 2 * SpeakMessage.Ping.REST_NS);
            return false;
        }
        boolean sheds =
                (isDeep && nowNs < mainRoomUntilNs.get()) || (waitedNs > patienceNs && isWorthDropping(patienceNs));
        if (sheds) {
            shed.increment();
        }
        return sheds;
    }

    private boolean isWorthDropping(long patienceNs) {
        if (patienceNs == WITHOUT_FLOOR_NS) {
            dropsWithoutFloor = Math.min(dropsWithoutFloor + 1, MOST_DROPS_KEPT);
        } else if (dropsWithoutFloor >= DROPS_FOR_A_FRAME) {
            dropsWithoutFloor -= DROPS_FOR_A_FRAME;
            return false;
        }
        return true;
    }
}
