package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Repeats the last frame of each source that has stopped in a recorded room. A loss shows only in the number of a later frame,
 * so a recorder could not otherwise tell a speaker's lost last words from silence.
 * It also names the source's speaker, since the catalog tells a recorder that has just started only of the newest grant.
 */
final class LastFrames {
    /** One at each roll call. A recorder that misses them all has had an outage that it notices. */
    private static final int REPEATS = 4;

    private static final long STOPPED_AFTER_NS = Timing.MAX_AGE_NS / 2;

    private final Catalog catalog;
    private final Publisher bridges;
    private final Map<Source, Last> bySource = new LinkedHashMap<>();

    /** No two sources share a step of the sequence. */
    private record Source(long room, long grant, long step) {}

    private static final class Last {
        final FrameBuffer frame = new FrameBuffer();
        String speaker = "";
        int repeats;
    }

    LastFrames(Catalog catalog, Publisher bridges) {
        this.catalog = catalog;
        this.bridges = bridges;
    }

    static boolean areKeptFor(Room room) {
        return room.options().recording() != 0;
    }

    void onAdmitted(long room, String speaker, FrameBuffer frame) {
        Last last = bySource.computeIfAbsent(
                new Source(room, frame.grant(), frame.sequence() / Checkpoint.STEP), _ -> new Last());
        if (frame.sequence() >= last.frame.sequence()) {
            last.frame.set(frame);
            last.speaker = speaker;
            last.repeats = 0;
        }
    }

    /** For each roll call, once the flows have been collected. */
    void repeat(long nowNs) {
        bySource.forEach((source, last) -> {
            if (nowNs - last.frame.captureNs() >= STOPPED_AFTER_NS) {
                bridges.repeatForRecorders(source.room(), last.frame);
                last.repeats++;
            }
        });
        bySource.forEach(this::name); // afterwards, so that whoever has subscribed in time for the frame gets the name
        bySource.values().removeIf(last -> last.repeats == REPEATS);
    }

    private void name(Source source, Last last) {
        Room room = catalog.room(source.room());
        if (last.repeats > 0 || (room != null && room.floor().grant() != source.grant())) {
            bridges.tellRecordersOfHolder(source.room(), source.grant(), last.speaker);
        }
    }
}
