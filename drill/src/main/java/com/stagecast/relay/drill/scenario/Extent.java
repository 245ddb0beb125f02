package com.stagecast.relay.drill.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.drill.rig.Pools;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.media.voice.VoiceOptions;
import com.stagecast.relay.server.config.Table;
import java.util.List;
import java.util.stream.IntStream;

/** The {@code scale} table: the length of the run and the size of the cluster. */
record Extent(long runNs, Scale scale) {
    static Extent read(Table in) {
        in.require("run_s", "cells", "voice_servers_per_cell", "seats_per_server");
        if (in.number("run_s", 0, 86_400) < 1) {
            throw in.bad("run_s", "must be at least 1");
        }
        Draw regionRttMs = Draw.read(in, "region_rtt_ms");
        return new Extent(
                in.secondsAsNs("run_s"),
                new Scale(
                        in.whole("cells", 1, 1, 200),
                        in.whole("voice_servers_per_cell", 1, 1, 1000),
                        in.whole("seats_per_server", 1, 1, 1_000_000),
                        regions(in),
                        Math.round(regionRttMs.min() * 1e6),
                        Math.round(regionRttMs.max() * 1e6),
                        0,
                        new Servers(
                                machines(in),
                                in.whole("frames_per_datagram", 0, 1, VoiceOptions.MOST_FRAMES),
                                Math.round(in.number("datagram_cost_us", 0, 1000) * 1000),
                                in.whole("shards", 1, 1, 64)),
                        new Pools(
                                in.whole("brokers_per_lane", 0, 1, 200),
                                in.whole("bridges_per_lane", 0, 1, 20),
                                regions(in).size() >= 4)));
    }

    private static List<Integer> machines(Table in) {
        List<JsonNode> counts = in.list("machines");
        int servers = in.whole("voice_servers_per_cell", 1, 1, 1000);
        boolean valid = counts.stream().allMatch(count -> count.isInt() && count.intValue() > 0)
                && counts.stream().mapToLong(JsonNode::longValue).sum() == servers;
        if (in.has("machines") && !valid) {
            throw in.bad("machines", "must list how many voice servers each machine has, " + servers + " in all");
        }
        return counts.stream().map(JsonNode::intValue).toList();
    }

    private static List<String> regions(Table in) {
        if (!in.isList("regions")) {
            return IntStream.rangeClosed(1, in.whole("regions", 1, 1, 200))
                    .mapToObj(number -> "region" + number)
                    .toList();
        }
        List<String> names =
                in.list("regions").stream().map(JsonNode::asText).distinct().toList();
        if (names.isEmpty() || !names.stream().allMatch(name -> name.matches("[a-z0-9][a-z0-9-]{0,30}"))) {
            throw in.bad("regions", "must be a count, or a list of names made of a-z, 0-9 and -");
        }
        return names;
    }
}
