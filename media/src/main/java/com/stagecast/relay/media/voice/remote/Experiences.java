package com.stagecast.relay.media.voice.remote;

import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Histogram;
import com.stagecast.relay.protocol.listen.Experience;

/** Sums up what this server's listeners report. They are believed, but no one report can move a sum far. */
final class Experiences {
    private static final int LONGEST_MS = 600_000;

    private final Histogram gapMs;
    private final Histogram lossPercent;
    private final Histogram firstAudioMs;

    Experiences(Counters counters) {
        gapMs = new Histogram(counters, Vitals.GAP_HISTOGRAM, 50, 100, 150, 250, 500, 1000, 3000, 10_000);
        lossPercent = new Histogram(counters, Vitals.LOSS_HISTOGRAM, 0, 1, 2, 5, 10, 25, 50);
        firstAudioMs = new Histogram(counters, "listener_first_audio_ms", 100, 250, 500, 1000, 2000, 5000, 10_000);
    }

    void add(Experience report) {
        if (report.played() > 0 || report.gapMs() > 0) {
            gapMs.add(Math.min(report.gapMs(), LONGEST_MS));
        }
        if (report.played() > 0) {
            lossPercent.add(Math.ceilDiv(100L * report.lost(), (long) report.played() + report.lost()));
        }
        if (report.firstAudioMs() > 0) {
            firstAudioMs.add(Math.min(report.firstAudioMs(), LONGEST_MS));
        }
    }
}
