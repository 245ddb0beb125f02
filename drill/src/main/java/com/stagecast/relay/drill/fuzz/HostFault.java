package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;

/**
 * What befalls one of the {@link Hosts}, or its link to one other.
 *
 * @param size the share that is lost, or the delay in seconds
 */
record HostFault(Kind kind, int host, List<Integer> peers, boolean inward, boolean outward, double size, double forS) {
    /** A delay builds up as a queue does, by this share of the time that passes. */
    private static final double GROWTH = 0.2;

    enum Kind {
        KILL,
        PAUSE,
        CUT,
        DELAY,
        LOSS
    }

    static HostFault draw(Dice dice) {
        Kind kind = Kind.valueOf(dice.oneOf("KILL", "PAUSE", "CUT", "CUT", "CUT", "DELAY", "DELAY", "LOSS"));
        int host = dice.whole(0, Hosts.COUNT - 1);
        int next = (host + 1) % Hosts.COUNT;
        int last = (host + 2) % Hosts.COUNT;
        boolean stops = kind == Kind.KILL || kind == Kind.PAUSE;
        List<Integer> peers = List.of(next, last, Hosts.OUTSIDE).subList(0, stops ? 3 : dice.whole(1, 3));
        int directions = stops ? 3 : dice.whole(1, 3);
        double size = kind == Kind.DELAY ? dice.between(0.05, 0.6) : kind == Kind.LOSS ? dice.between(0.02, 0.3) : 1;
        return new HostFault(kind, host, peers, directions != 2, directions != 1, size, dice.anySize(0.2, 8));
    }

    void begin(Hosts hosts, SimCluster cluster) {
        long sinceNs = cluster.world().nowNs();
        Hosts.Way way = switch (kind) {
            case KILL, PAUSE, CUT -> Hosts.Way.CUT;
            case LOSS -> new Hosts.Way(size, () -> 0);
            case DELAY ->
                new Hosts.Way(0, () -> (long)
                        Math.min(size * Timing.SECOND, GROWTH * (cluster.world().nowNs() - sinceNs)));
        };
        for (int peer : peers) {
            if (inward) {
                hosts.set(peer, host, way);
            }
            if (outward) {
                hosts.set(host, peer, way);
            }
        }
        if (kind == Kind.KILL) {
            hosts.nodesOn(host).forEach(cluster.fleet()::kill);
        } else if (kind == Kind.PAUSE) {
            hosts.nodesOn(host).forEach(cluster.fleet()::pause);
        }
    }

    void end(Hosts hosts, SimCluster cluster) {
        hosts.heal();
        hosts.nodesOn(host).forEach(kind == Kind.KILL ? cluster.fleet()::start : cluster.fleet()::resume);
    }
}
