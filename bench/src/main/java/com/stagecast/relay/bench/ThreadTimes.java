package com.stagecast.relay.bench;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How long each kind of a voice server's threads has run, and how often it was given a core, as the kernel counts. */
record ThreadTimes(Map<Kind, Used> byKind) {
    enum Kind {
        HUB,
        SHARDS,
        COMPILERS,
        SOCKETS,
        TLS,
        WORKERS,
        OTHERS;

        static Kind of(String thread) {
            if (thread.matches("voice(-[0-9]+)?")) {
                return thread.equals("voice") ? HUB : SHARDS;
            }
            return switch (thread.replaceFirst("-.*", "")) {
                case "http" -> SOCKETS;
                case "tls" -> TLS;
                case "worker" -> WORKERS;
                default -> thread.contains("Compiler") ? COMPILERS : OTHERS;
            };
        }
    }

    record Used(long ns, long runs) {
        static final Used NOTHING = new Used(0, 0);

        Used plus(Used other) {
            return new Used(ns + other.ns, runs + other.runs);
        }
    }

    static ThreadTimes of(long pid) throws IOException {
        Map<Kind, Used> byKind = new EnumMap<>(Kind.class);
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + pid + "/task"))) {
            for (Path thread : threads) {
                try {
                    String[] fields = Files.readString(thread.resolve("schedstat"))
                            .strip()
                            .split(" ", -1);
                    byKind.merge(
                            Kind.of(Files.readString(thread.resolve("comm")).strip()),
                            new Used(Long.parseLong(fields[0]), Long.parseLong(fields[2])),
                            Used::plus);
                } catch (NoSuchFileException _) {
                    // It has just ended.
                }
            }
        }
        return new ThreadTimes(byKind);
    }

    String describeSecondsSince(ThreadTimes start) {
        return Stream.of(Kind.values())
                .map(kind -> String.format(
                        Locale.ROOT, "%s:%.1f", kind.name().toLowerCase(Locale.ROOT), nsSince(start, kind) / 1e9))
                .collect(Collectors.joining(",", "cpu_s=", System.lineSeparator()));
    }

    private long nsSince(ThreadTimes start, Kind kind) {
        return Math.max(
                0,
                byKind.getOrDefault(kind, Used.NOTHING).ns()
                        - start.byKind.getOrDefault(kind, Used.NOTHING).ns());
    }

    /** A thread that has ended meanwhile takes its time with it, so a kind never counts for less than nothing. */
    String describeSince(ThreadTimes start, long elapsedNs) {
        StringBuilder line = new StringBuilder();
        for (Kind kind : Kind.values()) {
            Used before = start.byKind.getOrDefault(kind, Used.NOTHING);
            Used after = byKind.getOrDefault(kind, Used.NOTHING);
            line.append(String.format(
                    Locale.ROOT,
                    "%1$s_cores=%2$.3f %1$s_runs_a_s=%3$.0f ",
                    kind.name().toLowerCase(Locale.ROOT),
                    (double) nsSince(start, kind) / elapsedNs,
                    Math.max(0, after.runs() - before.runs()) * 1e9 / elapsedNs));
        }
        return line.toString().strip() + System.lineSeparator();
    }
}
