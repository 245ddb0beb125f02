package com.stagecast.relay.drill.soak;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletionException;

/** Counts a soak's visits, and writes down each one that heard nothing. Safe on any thread. */
final class Visits implements AutoCloseable {
    /** By then every visitor has left, or been dropped for its silence. */
    private static final long JUDGE_AFTER_MS = 12_000;

    private final Site site;
    private final PrintWriter misses;
    private volatile Kill lastKill = new Kill("", Instant.now());

    private record Kill(String node, Instant at) {}

    Visits(Site site, Path folder) throws IOException {
        this.site = site;
        misses = new PrintWriter(Files.newBufferedWriter(folder.resolve(Miss.FILE)), true);
        misses.println(Miss.HEADER);
    }

    Visit begin(String kind, String server, String room) {
        Visit visit = new Visit(kind, server, room);
        site.after(JUDGE_AFTER_MS, visit::judge);
        return visit;
    }

    void onKill(String node) {
        lastKill = new Kill(node, Instant.now());
        site.count("kills");
    }

    @Override
    public void close() {
        misses.close();
    }

    final class Visit {
        private final Instant started = Instant.now();
        private final String kind;
        private final String room;
        private final StringBuilder story = new StringBuilder();
        private String server;
        private String outcome = "no answer";
        private boolean settled;
        private volatile boolean heard;

        private Visit(String kind, String server, String room) {
            this.kind = kind;
            this.server = server;
            this.room = room;
        }

        void onAudio() {
            heard = true;
        }

        synchronized void onSeated(String name) {
            server = name;
        }

        /** A step on the way to hearing. */
        synchronized void note(String step, String detail) {
            if (!heard) {
                outcome = settled ? outcome : step;
                story.append("%d ms: %s %s; "
                        .formatted(Duration.between(started, Instant.now()).toMillis(), step, detail));
            }
        }

        /** The cause of the visit's end, which whatever follows from it must not replace. */
        synchronized void end(String cause, String detail) {
            note(cause, detail);
            settled = true;
        }

        void fail(Throwable failure) {
            Throwable cause =
                    failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
            end(cause.getClass().getSimpleName(), String.valueOf(cause.getMessage()));
        }

        private synchronized void judge() {
            site.count(kind + "_visits");
            if (heard) {
                site.count(kind + "_visits_that_heard");
                return;
            }
            Kill kill = lastKill;
            long sinceKillMs = Duration.between(kill.at(), started).toMillis();
            misses.println(new Miss(started, kind, server, room, kill.node(), sinceKillMs, outcome, story.toString())
                    .toLine());
        }
    }
}
