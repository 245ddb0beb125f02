package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Scenario;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Simulates a run of seeds on several threads, each in a world of its own, and sums up. */
public final class Campaign {
    /** Besides those on which a scenario sets a limit or a goal. */
    private static final List<Key> WATCHED = List.of(
            Key.GAP_MS,
            Key.GAP_MS_AS_HEARD,
            Key.CONCEALED_MS,
            Key.STANDBY_SHARE,
            Key.REJOIN_S,
            Key.CONTROL_BACK_S,
            Key.STALE_SEND_S);

    private final Map<Key, SeedRun> worst = new EnumMap<>(Key.class);
    private long schedules;
    private long failed;
    private long faults;
    private long handoffs;
    private long deliveries;

    private Campaign() {}

    /** {@code onFailure} is called for one run at a time, on any thread. */
    public static Campaign run(
            LongFunction<Scenario> scenarios, long firstSeed, long seeds, int threads, Consumer<SeedRun> onFailure)
            throws InterruptedException {
        Campaign campaign = new Campaign();
        return campaign.play(firstSeed, seeds, threads, seed -> {
            Scenario scenario = scenarios.apply(seed);
            campaign.add(
                    Stream.concat(scenario.limits().keySet().stream(), scenario.goal().keySet().stream()),
                    SeedRun.run(scenario),
                    onFailure);
        });
    }

    /** The same for schedules that play and judge themselves. */
    public static Campaign of(
            LongFunction<SeedRun> runs, long firstSeed, long seeds, int threads, Consumer<SeedRun> onFailure)
            throws InterruptedException {
        Campaign campaign = new Campaign();
        return campaign.play(
                firstSeed, seeds, threads, seed -> campaign.add(Stream.empty(), runs.apply(seed), onFailure));
    }

    private Campaign play(long firstSeed, long seeds, int threads, LongConsumer each) throws InterruptedException {
        AtomicLong taken = new AtomicLong();
        Runnable work = () -> {
            for (long i = taken.getAndIncrement(); i < seeds; i = taken.getAndIncrement()) {
                each.accept(firstSeed + i);
            }
        };
        List<Thread> workers = IntStream.range(0, threads)
                .mapToObj(number ->
                        Thread.ofPlatform().name("simulation-" + number).start(work))
                .toList();
        for (Thread worker : workers) {
            worker.join();
        }
        if (schedules < seeds) {
            throw new IllegalStateException("only " + schedules + " of " + seeds + " schedules ran");
        }
        return this;
    }

    public synchronized boolean passed() {
        return failed == 0;
    }

    public synchronized List<String> summary() {
        List<String> lines = new ArrayList<>();
        lines.add("%d of %d schedules failed. They had %d faults and %d hand-offs, and %d frames were played."
                .formatted(failed, schedules, faults, handoffs, deliveries));
        worst.forEach((key, run) ->
                lines.add("worst %s: %s (seed %d)".formatted(key.word(), Report.show(value(run, key)), run.seed())));
        return lines;
    }

    private synchronized void add(Stream<Key> judged, SeedRun run, Consumer<SeedRun> onFailure) {
        schedules++;
        faults += run.faults();
        handoffs += run.handoffs();
        deliveries += (long) value(run, Key.DELIVERIES);
        Stream.concat(WATCHED.stream(), judged)
                .filter(key -> !key.isViolation())
                .filter(run.values()::containsKey)
                .forEach(key ->
                        worst.merge(key, run, (a, b) -> Report.breaks(key, value(b, key), value(a, key)) ? b : a));
        if (!run.violations().isEmpty()) {
            failed++;
            onFailure.accept(run);
        }
    }

    private static double value(SeedRun run, Key key) {
        return run.values().getOrDefault(key, 0.0);
    }
}
