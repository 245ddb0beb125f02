package com.stagecast.relay.bench;

import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.Locale;

/** Brings all of a trial's listeners at once, and measures what that costs the server and those who are seated. */
final class Rush {
    /** Long enough for a browser to give its server up and call again. */
    private static final long STALL_NS = 6 * Timing.SECOND;

    private static final long CALM_NS = 5 * Timing.SECOND;

    private final Trial trial;
    private final Testbed testbed;
    private final Crowd crowd;
    private final Crowd apps;

    /** @param apps takes those who are seated beforehand */
    Rush(Trial trial, Testbed testbed, Crowd crowd, Crowd apps) {
        this.trial = trial;
        this.testbed = testbed;
        this.crowd = crowd;
        this.apps = apps;
    }

    String play() throws IOException {
        StringBuilder report = new StringBuilder();
        if (trial.server().beside() > 0) {
            apps.join(trial.server().beside(), 1, FanOutBench.SEATED_PER_SECOND);
            rest(CALM_NS);
            report.append(watch("before", () -> rest(CALM_NS)));
        }
        ThreadTimes threads = ThreadTimes.of(testbed.server().pid());
        long cpuNs = testbed.cpuNs(Testbed.SERVER);
        long startNs = System.nanoTime();
        int[] hearing = {0};
        report.append(watch("rush", () -> hearing[0] = crowd.stampede(trial.allListeners())));
        long tookNs = System.nanoTime() - startNs;
        long spentNs = testbed.cpuNs(Testbed.SERVER) - cpuNs;
        report.append("rush_").append(ThreadTimes.of(testbed.server().pid()).describeSecondsSince(threads));
        Scrape after = testbed.scrape(Testbed.SERVER);
        report.append(String.format(
                Locale.ROOT,
                "rush_hearing=%d rush_s=%.1f rush_server_cpu_s=%.1f rush_closed=%.0f rush_gave_up=%.0f rush_busy=%.0f rush_slowed_s=%.1f%n",
                hearing[0],
                tookNs / 1e9,
                spentNs / 1e9,
                after.sum("dropped_total", "http_too_many_handshakes"),
                after.sum("dropped_total", "http_left_waiting"),
                after.sum("dropped_total", "busy"),
                after.sum("admission_ms_total", "slow") / 1e3));
        if (trial.server().stalling() > 0) {
            rest(CALM_NS);
            report.append(watch("calm", () -> rest(CALM_NS)));
            crowd.stall(trial.server().stalling());
            report.append(watch("stall", () -> rest(STALL_NS)));
        }
        return report.toString();
    }

    private String watch(String phase, Runnable play) {
        long startNs = System.nanoTime();
        crowd.count(startNs, Long.MAX_VALUE);
        apps.count(startNs, Long.MAX_VALUE);
        play.run();
        return (crowd.size() == 0 ? "" : describe(phase, crowd))
                + (apps.size() == 0 ? "" : describe(phase + "_apps", apps));
    }

    private static String describe(String name, Crowd who) {
        Crowd.Heard heard = who.heard();
        who.forget();
        return String.format(
                Locale.ROOT, "%1$s_p99_ms=%2$.0f %1$s_lag_ms=%3$d%n", name, heard.p99Ms(), heard.lagNs() / Timing.MS);
    }

    private static void rest(long forNs) {
        Testbed.sleepUntil(System.nanoTime() + forNs);
    }
}
