package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Tells recorders of each recorded room whose holder's datagrams this broker has dropped unopened. They may have been the
 * speaker's last words, of which no later number would tell.
 */
final class ShedRooms {
    /** Soon enough that the recorder has not yet vouched for that time. */
    static final long TELL_EVERY_NS = 100 * Timing.MS;

    private static final int TELLINGS = 4;

    private final Catalog catalog;
    private final Publisher bridges;
    private final Map<Long, Integer> tellingsLeft = new LinkedHashMap<>();
    private long tellAtNs;

    ShedRooms(Catalog catalog, Publisher bridges) {
        this.catalog = catalog;
        this.bridges = bridges;
    }

    /** A room that has ended is recorded a little longer. */
    void add(long id) {
        Room room = catalog.room(id);
        if (room == null || LastFrames.areKeptFor(room)) {
            tellingsLeft.put(id, TELLINGS);
        }
    }

    /** The pulses bring a tick often enough. */
    void onTick(long nowNs) {
        if (nowNs < tellAtNs || tellingsLeft.isEmpty()) {
            return;
        }
        tellAtNs = nowNs + TELL_EVERY_NS;
        tellingsLeft.keySet().forEach(bridges::tellRecordersOfShedding);
        tellingsLeft.replaceAll((_, left) -> left - 1);
        tellingsLeft.values().removeIf(left -> left == 0);
    }
}
