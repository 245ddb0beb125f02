package com.stagecast.relay.drill.play;

import com.stagecast.relay.drill.record.Finding;
import com.stagecast.relay.drill.record.OwnHost;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.rig.Device;
import com.stagecast.relay.drill.rig.LinkModel;
import com.stagecast.relay.drill.rig.Shard;
import com.stagecast.relay.drill.scenario.Bursts;
import com.stagecast.relay.drill.scenario.Link;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** The clients of one thread, and what they have seen. Only {@link #at} and {@link #soon} are for other threads. */
final class Crew {
    /** A thread counts its drops only a few times a second. */
    private static final long DROPS_SHOW_WITHIN_NS = Timing.SECOND / 2;

    final Stage stage;
    final Tally tally = new Tally();
    final List<Place> places = new ArrayList<>();
    final Set<Studio> studios = new LinkedHashSet<>();

    final OwnHost host;
    private final Shard shard;
    private Finding lag = Finding.of(0);

    Crew(Stage stage, Shard shard) {
        this.stage = stage;
        this.shard = shard;
        host = new OwnHost(stage.rig::stalls, stage.toRig(0));
    }

    void at(long timeNs, Runnable task) {
        shard.at(stage.toRig(timeNs), task);
    }

    void soon(Runnable task) {
        at(stage.nowNs(), task);
    }

    Device open(LinkModel link, RandomGenerator random, Device.Watcher watcher) {
        long wallOffsetMs = Math.round(stage.scenario.habits().clockOffsetMs().next(random));
        return shard.open(random.nextLong(), link, wallOffsetMs, watcher);
    }

    /** Counts heads in each period, and at the end hands the director its tally and its worst lag. */
    void start(BiConsumer<Tally, Finding> done) {
        at(0, () -> {
            shard.startMeasuring();
            takeLagNs();
            await(0, done);
        });
    }

    /** The crews that carry audiences, and the speakers of small rooms. */
    static List<Crew> forAudiences(List<Crew> all) {
        return all.subList(0, Math.max(1, all.size() - 1));
    }

    /** One client's own link of a kind. */
    static LinkModel draw(Link link, RandomGenerator random) {
        return new LinkModel(
                link.rttMs().millisAsNs(random),
                link.jitterMs().millisAsNs(random),
                link.loss(),
                link.burstPackets(random),
                link.bursts() == Bursts.TIME,
                link.reorder(),
                link.duplicate(),
                link.stallEveryS().secondsAsNs(random),
                link.stallMs().millisAsNs(random));
    }

    private void await(int period, BiConsumer<Tally, Finding> done) {
        long endNs = Math.min(stage.scenario.runNs(), (period + 1) * stage.programme.periodNs());
        // Just before the end, so that what a scenario does on the second falls into the next period.
        at(endNs - 1, () -> {
            countHeads(period);
            long waitNs = lessStalls(shard.takeKeyExchangeWaitNs(), period);
            tally.keyExchangeWaitNs = Math.max(tally.keyExchangeWaitNs, waitNs);
            long measuredLagNs = takeLagNs();
            tally.lagNs.put(period, measuredLagNs);
            long lagNs = lessStalls(measuredLagNs, period);
            shard.endPeriod(lessStalls(DROPS_SHOW_WITHIN_NS, period) < DROPS_SHOW_WITHIN_NS);
            if (lagNs > lag.value()) {
                lag = new Finding((double) lagNs, endNs, "a thread of simulated clients");
            }
            if (period + 1 < stage.programme.periods()) {
                await(period + 1, done);
            } else {
                finish(done);
            }
        });
    }

    /** Of a delay that ended in this period. */
    private long lessStalls(long delayNs, int period) {
        long fromNs = period * stage.programme.periodNs() - delayNs;
        return Math.max(0, delayNs - host.stalledNs(fromNs, stage.nowNs()));
    }

    private void countExcusedTime() {
        tally.present.forEach((period, listeners) -> {
            long fromNs = period * stage.programme.periodNs();
            long toNs = Math.min(stage.scenario.runNs(), fromNs + stage.programme.periodNs());
            tally.add(Tally.Sum.LISTENER_MS, listeners * (toNs - fromNs) / Timing.MS);
            tally.add(Tally.Sum.EXCUSED_LISTENER_MS, listeners * host.stalledNs(fromNs, toNs) / Timing.MS);
        });
    }

    /** WebSockets are read on threads of their own. */
    private long takeLagNs() {
        boolean hasSockets = stage.scenario.habits().clients().sockets() > 0;
        return Math.max(shard.takeLagNs(), hasSockets ? stage.rig.web().takeLagNs() : 0);
    }

    private void countHeads(int period) {
        tally.present.put(period, places.stream().filter(Place::isPresent).count());
        tally.seated.put(period, places.stream().filter(Place::isSeated).count());
    }

    /** The clients stay, for the last audits, so the director gets a copy that they cannot change. */
    private void finish(BiConsumer<Tally, Finding> done) {
        tally.add(Tally.Sum.PLACES, places.size());
        places.forEach(Place::finish);
        countExcusedTime();
        List.copyOf(studios).forEach(Studio::finish);
        Tally copy = new Tally();
        copy.add(tally);
        Finding worstLag = lag;
        stage.soon(() -> done.accept(copy, worstLag));
    }
}
