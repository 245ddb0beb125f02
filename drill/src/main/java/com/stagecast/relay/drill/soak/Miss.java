package com.stagecast.relay.drill.soak;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/**
 * A visit that heard nothing, and one line of a soak's file of them.
 *
 * @param lastKilled the node that was killed last before the visit was judged, or empty
 * @param sinceKillMs from that kill to the visit's start, so negative if the kill came later
 * @param outcome the last thing that happened to the visit, in words that many visits share
 */
record Miss(
        Instant started,
        String kind,
        String server,
        String room,
        String lastKilled,
        long sinceKillMs,
        String outcome,
        String detail) {
    static final String FILE = "unheard.tsv";
    static final String HEADER = "started\tkind\tserver\troom\tlast_killed\tsince_kill_ms\toutcome\tdetail";

    private static final long LONGEST_STAY_MS = 3000;
    private static final long RESTART_MS = 15_000;

    static List<Miss> readAll(Path folder) throws IOException {
        return Files.readAllLines(folder.resolve(FILE)).stream()
                .skip(1)
                .map(Miss::parse)
                .toList();
    }

    String relationToKills() {
        if (lastKilled.isEmpty() || sinceKillMs < -LONGEST_STAY_MS || sinceKillMs > RESTART_MS) {
            return "none";
        }
        return lastKilled.equals(server) ? "its own server" : lastKilled;
    }

    String toLine() {
        return String.join(
                "\t",
                started.toString(),
                kind,
                server,
                room,
                lastKilled,
                Long.toString(sinceKillMs),
                outcome,
                detail.replaceAll("\\s+", " "));
    }

    private static Miss parse(String line) {
        String[] fields = line.split("\t", -1);
        if (fields.length != 8) {
            throw new IllegalArgumentException("not a line of " + FILE + ": " + line);
        }
        return new Miss(
                Instant.parse(fields[0]),
                fields[1],
                fields[2],
                fields[3],
                fields[4],
                Long.parseLong(fields[5]),
                fields[6],
                fields[7]);
    }
}
