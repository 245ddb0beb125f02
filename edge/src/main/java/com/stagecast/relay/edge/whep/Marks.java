package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Tells each standby how far its cohorts have got. While they do not move, nothing is sent. */
final class Marks {
    /** A mark goes out this soon after its packet, so that a standby which takes over seldom repeats one. */
    private static final long SPACING_NS = 5 * Timing.MS;

    private static final int MAX_MARK_BYTES = 8 + 9 + 9 + 1 + Timeline.MAX_BYTES;

    private final Mesh mesh;
    private final Map<String, Set<OwnedCohort>> movedByStandby = new LinkedHashMap<>();
    private long sendAtNs;

    Marks(Mesh mesh) {
        this.mesh = mesh;
    }

    void moved(OwnedCohort cohort) {
        if (cohort.standby != null) {
            movedByStandby
                    .computeIfAbsent(cohort.standby.name(), _ -> new LinkedHashSet<>())
                    .add(cohort);
        }
    }

    long onTick(long nowNs) {
        if (nowNs >= sendAtNs && !movedByStandby.isEmpty()) {
            sendAtNs = nowNs + SPACING_NS;
            movedByStandby.forEach((standby, moved) -> send(standby, moved, nowNs));
            movedByStandby.clear();
        }
        return movedByStandby.isEmpty() ? Long.MAX_VALUE : sendAtNs;
    }

    private void send(String standby, Set<OwnedCohort> moved, long nowNs) {
        Link link = mesh.link(standby, Role.VOICE);
        if (link == null) {
            return;
        }
        Writer message = Message.MARKS.about(nowNs / 1000);
        for (OwnedCohort cohort : moved) {
            if (message.length() + MAX_MARK_BYTES > Datagram.MAX_MESSAGE_BYTES) {
                link.send(message);
                message = Message.MARKS.about(nowNs / 1000);
            }
            cohort.writeMark(message.u64(cohort.stream.id).varint(cohort.reportedUs()));
        }
        link.send(message);
    }
}
