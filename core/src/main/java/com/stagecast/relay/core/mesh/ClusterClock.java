package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * The time of day by which the catalog's dates are written and read, so that no one host's wall clock decides them. At
 * a member of the registry it is the median of its own wall clock and its neighbours'. It goes on from there the way
 * the catalog does, and runs on by the monotonic clock while no source is heard.
 */
public final class ClusterClock {
    /** The fewest clocks among which a wrong one is outvoted. */
    private static final int ENOUGH_CLOCKS = 3;

    private static final long UNKNOWN = 0;

    private final Env env;
    private final String self;
    private final Role role;
    private final Catalog catalog;

    /** By node, since the roles of one share a clock. */
    private final Map<String, Reading> readings = new HashMap<>();

    private long offsetMs;
    private boolean known;

    /** How far this clock may be behind the ones that it follows, since it came late by its way here. */
    private long lagMs;

    private record Reading(Link link, long offsetMs, long lagMs) {}

    ClusterClock(Env env, String self, Role role, Catalog catalog) {
        this.env = env;
        this.self = self;
        this.role = role;
        this.catalog = catalog;
    }

    /** Unix time. It is this host's own until anything better is known. */
    public long nowMs() {
        return known ? monotonicMs() + offsetMs : env.wallMs();
    }

    /** This host's wall clock if it may be right, and else the nearest time that may be. A right one does not come late. */
    public long checkedWallMs() {
        long nowMs = nowMs();
        long skewMs = Timing.WALL_SKEW_NS / Timing.MS;
        return Math.clamp(env.wallMs(), nowMs - skewMs, nowMs + lagMs + skewMs);
    }

    /** What this host's wall clock will show at a time of this clock. */
    public long toWallMs(long atMs) {
        return atMs - nowMs() + env.wallMs();
    }

    /** Appends to the answer to a ping what its reader goes by. */
    Writer tell(Link to, Writer out) {
        return to.role() == Role.REGISTRY
                ? out.u64(env.wallMs()).varint(0)
                : out.u64(known ? nowMs() : UNKNOWN).varint(lagMs);
    }

    /** An answer that has waited, as behind a pause, tells a time that is long gone. */
    void onAnswer(Link from, long askedNs, Reader in) {
        long toldMs = in.u64();
        long wayMs = in.count() + Math.ceilDiv(env.nowNs() - askedNs, Timing.MS);
        boolean counts = role == Role.REGISTRY
                ? !from.node().equals(self)
                : from.role() != role && Topology.follows(role, from.role());
        if (toldMs == UNKNOWN || askedNs > env.nowNs() || env.nowNs() - askedNs >= Link.DOWN_AFTER_NS) {
            return;
        }
        if (counts) {
            readings.put(from.node(), new Reading(from, toldMs - monotonicMs(), wayMs));
            if (!known) {
                settle();
            }
        }
    }

    /** With too few to ask it keeps the time that it has. Between two in the middle its own clock decides. */
    void settle() {
        readings.values().removeIf(reading -> !reading.link().isUp());
        long ownMs = env.wallMs() - monotonicMs();
        long[] all = sorted(ownMs, Reading::offsetMs);
        if (all.length > 0 && (role != Role.REGISTRY || all.length >= clocksNeeded())) {
            long lowerMs = all[(all.length - 1) / 2];
            long upperMs = all[all.length / 2];
            offsetMs = Math.clamp(ownMs, lowerMs, upperMs);
            long latestMs = sorted(ownMs, reading -> reading.offsetMs() + reading.lagMs())[all.length / 2];
            lagMs = Math.clamp(latestMs - offsetMs, 0, Integer.MAX_VALUE); // as its readers take it, whatever was told
            known = true;
        }
    }

    private long[] sorted(long ownMs, ToLongFunction<Reading> offset) {
        return LongStream.concat(
                        role == Role.REGISTRY ? LongStream.of(ownMs) : LongStream.empty(),
                        readings.values().stream().mapToLong(offset))
                .sorted()
                .toArray();
    }

    private long clocksNeeded() {
        return catalog.nodes().stream()
                .filter(node -> node.has(Role.REGISTRY) || node.has(Role.BROKER) || node.has(Role.DIRECTORY))
                .limit(ENOUGH_CLOCKS)
                .count();
    }

    private long monotonicMs() {
        return env.nowNs() / Timing.MS;
    }
}
