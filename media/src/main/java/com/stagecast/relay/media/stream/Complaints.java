package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Passes {@link Complaint}s upstream. However many come, a room's highest of each kind is all that leaves in one turn. */
final class Complaints {
    private static final long TURN_NS = 20 * Timing.MS;

    private final Map<Kind, Complaint> unsent = new LinkedHashMap<>();
    private final RoomLists lists = new RoomLists(StreamMessage.COMPLAINTS);
    private final LongFunction<@Nullable Link> sources;
    private long turnAtNs;

    private record Kind(long room, boolean ofClient) {}

    Complaints(LongFunction<@Nullable Link> sources) {
        this.sources = sources;
    }

    void add(Complaint complaint) {
        unsent.merge(
                new Kind(complaint.room(), complaint.ofClient()),
                complaint,
                (one, other) -> one.mark().isAfter(other.mark()) ? one : other);
    }

    long onTick(long nowNs) {
        if (!unsent.isEmpty() && nowNs >= turnAtNs) {
            turnAtNs = nowNs + TURN_NS;
            for (Complaint each : unsent.values()) {
                Link source = sources.apply(each.room());
                if (source != null) {
                    each.write(lists.add(source, each.room()));
                }
            }
            unsent.clear();
            lists.flush();
        }
        return unsent.isEmpty() ? Long.MAX_VALUE : turnAtNs;
    }
}
