package com.stagecast.relay.drill.play;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.judge.Judge;
import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.judge.Verdict;
import com.stagecast.relay.drill.rig.Rig;
import com.stagecast.relay.drill.rig.Shard;
import com.stagecast.relay.drill.rig.Span;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.testing.Slow;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whole drills in the simulation, on a rig whose watchdog and whose threads' lag say what the test likes. */
class StalledHostTest {
    private static final Scenario SCENARIO = Scenario.parse("""
            name = "stalled"
            scale = { run_s = 10, cells = 1, voice_servers_per_cell = 2, seats_per_server = 30 }
            rooms = [{ id = "match", listeners = 10 }]
            pass = { gap_ms = 500 }
            """);
    private static final long ZERO_NS = Player.openingNs(SCENARIO, false);
    private static final long STALL_ENDS_NS = ZERO_NS + 4800 * MS;
    private static final int LISTENERS = 0;
    private static final int SPEAKERS = 1;

    @Test
    void reportsTheExcusedShareAndIsVoidAboveOneInTwenty() {
        Report few = play(500, LISTENERS, 0, 0);
        Report many = play(520, LISTENERS, 0, 0);

        assertThat(few.verdict()).isEqualTo(Verdict.PASSED);
        assertThat(few.details()).containsEntry(Report.EXCUSED, 0.05);
        assertThat(many.verdict()).isEqualTo(Verdict.VOID);
        assertThat(many.problems()).singleElement().asString().contains("stood still for 5.2%");
    }

    @Test
    void onlyTheLagThatAStallExplainsLeavesTheRunValid() {
        assertThat(play(400, LISTENERS, 590, 5).problems()).isEmpty();
        assertThat(play(400, LISTENERS, 610, 5).problems())
                .singleElement()
                .asString()
                .contains("fell 210 ms behind");
        assertThat(play(400, LISTENERS, 410, 7).problems())
                .singleElement()
                .asString()
                .contains("fell 410 ms behind");
    }

    @Test
    @Slow
    void norIsMoreOfASpeakersLagExcused() {
        assertThat(play(400, SPEAKERS, 590, 5).problems()).isEmpty();
        assertThat(play(400, SPEAKERS, 610, 5).problems())
                .singleElement()
                .asString()
                .contains("fell 210 ms behind");
        assertThat(play(400, SPEAKERS, 410, 7).problems())
                .singleElement()
                .asString()
                .contains("fell 410 ms behind");
    }

    /** The speaker's timers stand still for 700 ms, and the watchdog has seen all of that, some of it, or none. */
    @ParameterizedTest
    @CsvSource({"700, 0, 100", "300, 380, 460", "0, 680, 760"})
    void aSpeakerOwesNothingForJustTheTimeThatTheWatchdogSaw(long seenMs, double leastGapMs, double mostGapMs) {
        try (SimRig sim = new SimRig(SCENARIO.scale(), SCENARIO.seed())) {
            long fromNs = STALL_ENDS_NS - 700 * MS;
            Shard frozen = (Shard) Proxy.newProxyInstance(
                    Shard.class.getClassLoader(), new Class<?>[] {Shard.class}, (_, method, arguments) -> {
                        if (method.getName().equals("at") && (long) arguments[0] >= fromNs) {
                            arguments[0] = Math.max((long) arguments[0], STALL_ENDS_NS);
                        }
                        return method.invoke(sim, arguments);
                    });
            List<Span> seen = seenMs == 0 ? List.of() : List.of(new Span(STALL_ENDS_NS - seenMs * MS, STALL_ENDS_NS));
            Rig rig = with(
                    Rig.class,
                    sim,
                    Map.of(
                            "shards",
                            () -> List.of(sim, frozen),
                            "stalls",
                            () -> sim.nowNs() < STALL_ENDS_NS ? List.of() : seen));

            Report report = Judge.judge(SCENARIO, List.of(Player.play(SCENARIO, rig)), 0);

            assertThat(report.value(Key.GAP_MS)).isBetween(leastGapMs, mostGapMs);
        }
    }

    /** One of two threads reports a lag for the period that ends at this second. */
    private static Report play(long stallMs, int lagging, long lagMs, int atS) {
        try (SimRig sim = new SimRig(SCENARIO.scale(), SCENARIO.seed())) {
            List<Shard> shards = new ArrayList<>(List.of(sim, sim));
            shards.set(
                    lagging,
                    with(
                            Shard.class,
                            sim,
                            Map.of("takeLagNs", () -> sim.nowNs() + 1 == ZERO_NS + atS * SECOND ? lagMs * MS : 0L)));
            Span stall = new Span(STALL_ENDS_NS - stallMs * MS, STALL_ENDS_NS);
            Rig rig = with(
                    Rig.class,
                    sim,
                    Map.of(
                            "shards",
                            () -> shards,
                            "stalls",
                            () -> sim.nowNs() < stall.toNs() ? List.of() : List.of(stall)));
            return Judge.judge(SCENARIO, List.of(Player.play(SCENARIO, rig)), 0);
        }
    }

    private static <T> T with(Class<T> type, T real, Map<String, Supplier<Object>> answers) {
        return type.cast(
                Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Supplier<Object> answer = answers.get(method.getName());
                    return answer == null ? method.invoke(real, arguments) : answer.get();
                }));
    }
}
