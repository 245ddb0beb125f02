package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.server.config.Table;

/**
 * The network between a client and every server, in both directions.
 *
 * @param rttMs drawn once for each client
 * @param jitterMs each datagram is delayed by up to this much more; drawn once for each client
 * @param loss the share of datagrams lost, in bursts of {@code burstPackets}
 * @param reorder the share of datagrams that later ones pass
 * @param stallEveryS time between stalls, in which datagrams are held for {@code stallMs}; zero for none
 */
public record Link(
        String name,
        Draw rttMs,
        Draw jitterMs,
        double loss,
        Draw burstPackets,
        double reorder,
        double duplicate,
        Draw stallEveryS,
        Draw stallMs) {
    public static final Link PERFECT =
            new Link("perfect", Draw.ZERO, Draw.ZERO, 0, Draw.of(1), 0, 0, Draw.ZERO, Draw.ZERO);

    static Link read(String name, Table in) {
        if (in.has("stall_every_s") || in.has("stall_ms")) {
            in.require("stall_every_s", "stall_ms");
        }
        return new Link(
                name,
                Draw.read(in, "rtt_ms"),
                Draw.read(in, "jitter_ms"),
                in.share("loss"),
                Draw.read(in, "burst_packets", Draw.of(1), 1, 10_000),
                in.share("reorder"),
                in.share("duplicate"),
                Draw.read(in, "stall_every_s", Draw.ZERO, 0.01, Table.MAX),
                Draw.read(in, "stall_ms"));
    }
}
