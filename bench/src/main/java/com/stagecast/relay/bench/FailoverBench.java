package com.stagecast.relay.bench;

import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.Locale;

/** Harms one of several full servers, and measures the gaps of its real listeners while its whole crowd fails over. */
final class FailoverBench {
    private static final long MOST_GAP_NS = 500 * Timing.MS;
    private static final long FOLLOW_EVERY_NS = 5 * Timing.MS;

    private final Trial trial;
    private final Testbed testbed;
    private final Crowd sample;
    private final DeafCrowd deaf;

    FailoverBench(Trial trial, Testbed testbed, Crowd sample, DeafCrowd deaf) {
        this.trial = trial;
        this.testbed = testbed;
        this.sample = sample;
        this.deaf = deaf;
    }

    /** The fault comes a second into the measurement, and lasts to its end. */
    String measure(CrowdPlan plan) throws IOException {
        CrowdPlan.Fault fault = plan.fault();
        double onVictim = testbed.scrape(Testbed.SERVER).sum("listeners");
        double before = onVictim + ofSurvivors("listeners");
        long fromNs = System.nanoTime() + Timing.SECOND / 2;
        long untilNs = fromNs + trial.seconds() * Timing.SECOND;
        sample.count(fromNs, untilNs);
        Testbed.sleepUntil(fromNs + Timing.SECOND);
        Victims victims = sample.watch(new Victims(testbed));
        deaf.watch();
        testbed.harmServer(fault);
        while (System.nanoTime() < untilNs + Timing.MAX_AGE_NS) {
            deaf.follow(victims.movedShare(), victims.requestsEach());
            Testbed.sleepUntil(System.nanoTime() + FOLLOW_EVERY_NS);
        }
        if (fault == CrowdPlan.Fault.CUT && testbed.network().droppedByCut() == 0) {
            throw new IOException("the cut dropped nothing that the server sent, so it took no effect");
        }
        return String.format(
                        Locale.ROOT,
                        "fault=%s servers=%d listeners=%.0f on_victim=%.0f real_on_victim=%d%n",
                        fault.name().toLowerCase(Locale.ROOT),
                        testbed.servers().size(),
                        before,
                        onVictim,
                        victims.count())
                + report(victims, plan.sample());
    }

    private String report(Victims victims, int leastVictims) {
        DeafCrowd.Requests requests = deaf.requests();
        double realRequests = victims.requestsEach();
        Crowd.Heard heard = sample.heard();
        long victimsGapNs = sample.worstGapNs(Ear::isWatched);
        long othersGapNs = sample.worstGapNs(ear -> !ear.isWatched());
        double after = ofSurvivors("listeners");
        boolean held = Math.max(victimsGapNs, othersGapNs) <= MOST_GAP_NS
                && heard.wrong() == 0
                && victims.count() >= leastVictims
                && victims.movedShare() == 1
                && after
                        >= Crowd.HELD_SHARE
                                * trial.listeners()
                                * testbed.servers().size();
        return String.format(
                        Locale.ROOT,
                        "moved=%.4f on_survivors=%.0f requests_each_real=%.2f requests_each_crowd=%.2f made_up=%.2f%n",
                        victims.movedShare(),
                        after,
                        realRequests,
                        requests.all(),
                        requests.madeUp())
                + String.format(
                        Locale.ROOT,
                        "held=%b worst_gap_ms=%d others_worst_gap_ms=%d frames_lost=%d wrong=%d listener_lag_ms=%d%n",
                        held,
                        victimsGapNs / Timing.MS,
                        othersGapNs / Timing.MS,
                        (long) trial.seconds() * Caster.FRAMES_PER_SECOND * sample.size() - heard.played(),
                        heard.wrong(),
                        heard.lagNs() / Timing.MS);
    }

    private double ofSurvivors(String metric) {
        return testbed.servers().stream()
                .filter(server -> !server.name().equals(Testbed.SERVER))
                .mapToDouble(server -> testbed.scrape(server.name()).sum(metric))
                .sum();
    }
}
