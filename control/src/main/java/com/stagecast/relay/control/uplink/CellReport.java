package com.stagecast.relay.control.uplink;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Batches;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Merges the reports of a cell's bridges and seconds on their way to the registry, so that its members get few datagrams from a
 * cell of any size. Each report keeps its own time, so to the barrier this is only a slower link.
 */
final class CellReport {
    /** A few hand-offs pass at once. Under a stream of them, a room server near the registry sends this often. */
    private static final long NEWS_EVERY_NS = 10 * Timing.MS;

    private static final int NEWS_AT_ONCE = 6;

    /** Within what the registry allows a regular report to be late. */
    private static final long REGULAR_WAIT_NS = 30 * Timing.MS;

    private final Mesh mesh;
    private final Batches batches = new Batches(Topic.FENCE);
    private long sendAtNs = Long.MAX_VALUE;
    private long spentUntilNs;
    private boolean hasNews;

    /** The last version that changed a main room or a slot. */
    private long urgentVersion;

    CellReport(Mesh mesh) {
        this.mesh = mesh;
        mesh.feed().watch(change -> {
            if (change.entry() instanceof Slot || (change.entry() instanceof Room room && room.isMain())) {
                urgentVersion = mesh.catalog().version();
            }
        });
    }

    /** Takes the version that the report names, and the highest that its voter had named before. */
    void add(FenceMessage report, long version, long before, long nowNs) {
        mesh.links(Role.REGISTRY).forEach(member -> batches.add(member, report::append));
        sendAtNs = Math.min(sendAtNs, nowNs + REGULAR_WAIT_NS);
        if (version > before) {
            hasNews = true;
            sendAtNs = Math.min(sendAtNs, before < urgentVersion ? nowNs : spentUntilNs - news().burstNs());
        }
    }

    /** Returns when to call again. */
    long onTick(long nowNs) {
        if (nowNs >= sendAtNs) {
            batches.flush();
            Allowance.Rate news = news();
            spentUntilNs =
                    hasNews && !news.isSpent(spentUntilNs, nowNs) ? news.spend(spentUntilNs, nowNs) : spentUntilNs;
            hasNews = false;
            sendAtNs = Long.MAX_VALUE;
        }
        return sendAtNs;
    }

    private Allowance.Rate news() {
        long everyNs = mesh.registryDistance().gatherNs(NEWS_EVERY_NS);
        return new Allowance.Rate(everyNs, NEWS_AT_ONCE * everyNs);
    }
}
