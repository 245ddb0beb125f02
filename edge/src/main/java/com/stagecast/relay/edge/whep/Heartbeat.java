package com.stagecast.relay.edge.whep;

import com.stagecast.relay.core.catalog.Node;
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
import org.jspecify.annotations.Nullable;

/**
 * Tells each standby that this server still serves, and how far its cohorts have got. A server that has no WebRTC
 * players sends nothing. One that has no feed, or is being drained, stops on purpose, and its standbys take over.
 */
final class Heartbeat {
    static final long INTERVAL_NS = 20 * Timing.MS;

    /** A mark goes out this soon after its frame, so that a standby which takes over seldom repeats one. */
    private static final long EARLY_BY_NS = 15 * Timing.MS;

    private static final int MAX_MARK_BYTES = 8 + 7 * 9;

    private final Mesh mesh;
    private final String self;
    private final Map<String, Peer> peers = new LinkedHashMap<>();

    private static final class Peer {
        final Set<OwnedCohort> cohorts = new LinkedHashSet<>();
        final Set<OwnedCohort> moved = new LinkedHashSet<>();
        long beatAtNs;

        long dueNs() {
            return moved.isEmpty() ? beatAtNs : beatAtNs - EARLY_BY_NS;
        }
    }

    Heartbeat(Mesh mesh, String self) {
        this.mesh = mesh;
        this.self = self;
    }

    void add(OwnedCohort cohort) {
        if (cohort.standby != null) {
            peers.computeIfAbsent(cohort.standby.name(), _ -> new Peer())
                    .cohorts
                    .add(cohort);
        }
    }

    void moved(OwnedCohort cohort) {
        Peer peer = peerOf(cohort);
        if (peer != null && peer.cohorts.contains(cohort)) {
            peer.moved.add(cohort);
        }
    }

    void remove(OwnedCohort cohort) {
        Peer peer = peerOf(cohort);
        if (peer != null) {
            peer.cohorts.remove(cohort);
            peer.moved.remove(cohort);
            peers.values().removeIf(each -> each.cohorts.isEmpty());
        }
    }

    boolean isHandingOver() {
        Node node = mesh.catalog().node(self);
        return node != null && node.drainByMs() != 0;
    }

    long onTick(long nowNs) {
        long nextNs = Long.MAX_VALUE;
        for (Map.Entry<String, Peer> entry : peers.entrySet()) {
            Peer peer = entry.getValue();
            if (nowNs >= peer.dueNs()) {
                Link link = mesh.link(entry.getKey(), Role.VOICE);
                if (link != null && !isHandingOver() && peer.cohorts.stream().anyMatch(OwnedCohort::hasFeed)) {
                    beat(link, peer.moved);
                }
                peer.moved.clear();
                peer.beatAtNs = nowNs + INTERVAL_NS;
            }
            nextNs = Math.min(nextNs, peer.dueNs());
        }
        return nextNs;
    }

    private static void beat(Link link, Set<OwnedCohort> moved) {
        Writer message = Message.BEAT.about(0);
        for (OwnedCohort cohort : moved) {
            if (message.length() + MAX_MARK_BYTES > Datagram.MAX_MESSAGE_BYTES) {
                link.send(message);
                message = Message.BEAT.about(0);
            }
            cohort.writeMark(message.u64(cohort.stream.id));
        }
        link.send(message);
    }

    private @Nullable Peer peerOf(OwnedCohort cohort) {
        return cohort.standby == null ? null : peers.get(cohort.standby.name());
    }
}
