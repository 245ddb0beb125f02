package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.server.config.Table;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The network between a client and every server, in both directions.
 *
 * @param rttMs drawn once for each client
 * @param jitterMs each datagram is delayed by up to this much more; drawn once for each client
 * @param loss the share of datagrams lost, in bursts of a mean length
 * @param burst that length, in datagrams or in milliseconds as {@code written} says
 * @param bursts what the link counts them in, which a run may choose otherwise
 * @param reorder the share of datagrams that later ones pass
 * @param stallEveryS time between stalls, in which datagrams are held for {@code stallMs}; zero for none
 * @param shared the queue that its listeners share, if there is one
 */
public record Link(
        String name,
        Draw rttMs,
        Draw jitterMs,
        double loss,
        Draw burst,
        Bursts written,
        Bursts bursts,
        double reorder,
        double duplicate,
        Draw stallEveryS,
        Draw stallMs,
        @Nullable Sharing shared) {
    public static final Link PERFECT = new Link(
            "perfect",
            Draw.ZERO,
            Draw.ZERO,
            0,
            Draw.of(1),
            Bursts.PACKETS,
            Bursts.PACKETS,
            0,
            0,
            Draw.ZERO,
            Draw.ZERO,
            null);

    /** Draws the mean length of one client's bursts. */
    public double burstPackets(RandomGenerator random) {
        return burst.next(random) / (written == Bursts.TIME ? Bursts.MS_A_PACKET : 1);
    }

    Link with(Bursts others) {
        return new Link(
                name, rttMs, jitterMs, loss, burst, written, others, reorder, duplicate, stallEveryS, stallMs, shared);
    }

    static Link read(String name, Table in) {
        if (in.has("stall_every_s") || in.has("stall_ms")) {
            in.require("stall_every_s", "stall_ms");
        }
        if (in.has("burst_ms") && in.has("burst_packets")) {
            throw in.bad("burst_ms", "and burst_packets exclude each other");
        }
        Bursts bursts = in.has("burst_ms") ? Bursts.TIME : Bursts.PACKETS;
        return new Link(
                name,
                Draw.read(in, "rtt_ms"),
                Draw.read(in, "jitter_ms"),
                in.share("loss"),
                bursts == Bursts.TIME
                        ? Draw.read(in, "burst_ms", Draw.ZERO, 1, 200_000)
                        : Draw.read(in, "burst_packets", Draw.of(1), 1, 10_000),
                bursts,
                bursts,
                in.share("reorder"),
                in.share("duplicate"),
                Draw.read(in, "stall_every_s", Draw.ZERO, 0.01, Table.MAX),
                Draw.read(in, "stall_ms"),
                in.has("shared") ? in.table("shared", Sharing::read) : null);
    }
}
