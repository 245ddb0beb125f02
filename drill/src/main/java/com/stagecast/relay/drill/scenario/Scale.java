package com.stagecast.relay.drill.scenario;

/**
 * The size of the cluster and the length of the run.
 *
 * @param regions cells, brokers and registry members are dealt round this many
 * @param regionRttMs drawn once for each pair of regions
 */
public record Scale(long runNs, int cells, int voiceServersPerCell, int seatsPerServer, int regions, Draw regionRttMs) {
    static Scale read(Table in) {
        in.require("run_s", "cells", "voice_servers_per_cell", "seats_per_server");
        if (in.number("run_s", 0, 86_400) < 1) {
            throw in.bad("run_s", "must be at least 1");
        }
        return new Scale(
                in.secondsAsNs("run_s"),
                in.whole("cells", 1, 1, 200),
                in.whole("voice_servers_per_cell", 1, 1, 1000),
                in.whole("seats_per_server", 1, 1, 1_000_000),
                in.whole("regions", 1, 1, 200),
                in.draw("region_rtt_ms"));
    }

    public long seats() {
        return (long) cells * voiceServersPerCell * seatsPerServer;
    }
}
