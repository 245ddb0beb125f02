package com.stagecast.relay.drill.meet;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.hosts.Plan;
import com.stagecast.relay.drill.meet.CheckIn.State;
import com.stagecast.relay.drill.meet.Notice.Step;
import com.stagecast.relay.drill.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Machines that do as they are told, or fail to, in virtual time. */
class SeriesTest implements Series.Events {
    private static final long PATIENCE_MS = 120_000;
    private static final long STEP_MS = 500;
    private static final Plan PLAN = new Plan(Scenario.parse("""
            name = "show"
            scale = { run_s = 10, cells = 1, voice_servers_per_cell = 2, seats_per_server = 10 }
            rooms = [{ id = "match", listeners = 6 }]
            """), """
            hosts = [
              { name = "voice", cores = 2, takes = ["voice"] },
              { name = "crowd", cores = 2, takes = ["listeners"] },
              { name = "studio", cores = 2, takes = ["core", "speakers"] },
            ]
            """);
    private static final List<Plan> PLANS = List.of(PLAN, PLAN);

    private final List<String> lines = new ArrayList<>();
    private final List<Map<String, String>> casts = new ArrayList<>();
    private final List<String> records = new ArrayList<>();
    private final List<Integer> playedShows = new ArrayList<>();
    private final List<Fake> machines = new ArrayList<>();
    private long nowMs;

    /** A machine whose name is its speed. */
    private final class Fake {
        final int rounds;
        int cores = 2;
        int round;
        State state = State.FREE;
        Step step = Step.GATHER;

        /** It stays in this state for good. */
        @Nullable
        State hangsIn;

        /** It is never heard again once it has come this far. */
        @Nullable
        State diesIn;

        Fake(int rounds) {
            this.rounds = rounds;
            machines.add(this);
        }

        void checkIn(Series series) {
            if (state == diesIn) {
                return;
            }
            byte[] archive = step == Step.COLLECT && state != State.FREE ? new byte[1] : null;
            Speed speed = new Speed(cores, rounds, rounds, 0, 0);
            Notice notice = series.onCheckIn(
                    new CheckIn(Series.fingerprint(PLANS), "" + rounds, round, state, "", speed, archive), nowMs);
            step = notice.step();
            if (notice.round() != round) {
                round = notice.round();
                state = State.FREE;
            } else if (!notice.cast().isEmpty()) {
                state = State.STARTING;
            } else if (state == State.STARTING && hangsIn != state) {
                state = State.READY;
            } else if (state == State.READY && step == Step.PLAY && hangsIn != state) {
                state = State.PLAYED;
            }
        }
    }

    @Test
    void playsEachShowAtOnceOnTheSteadiestMachinesThatAreLargeEnough() {
        List.of(10, 40, 20, 30).forEach(Fake::new);
        new Fake(50).cores = 1;

        assertThat(run(5)).isEmpty();
        assertThat(casts).hasSize(2).containsOnly(Map.of("studio", "40", "crowd", "30", "voice", "20"));
        assertThat(records)
                .containsExactlyInAnyOrder("1 studio", "1 crowd", "1 voice", "2 studio", "2 crowd", "2 voice");
        assertThat(playedShows).containsExactly(0, 1);
        assertThat(nowMs).isLessThan(Series.STRAGGLERS_MS);
    }

    @Test
    void waitsOnlyBrieflyForASpareThatNeverComes() {
        List.of(10, 20, 30).forEach(Fake::new);

        assertThat(run(4)).isEmpty();
        assertThat(nowMs).isBetween(Series.STRAGGLERS_MS, 2 * Series.STRAGGLERS_MS);
    }

    @Test
    void saysWhichHostHasNoMachine() {
        List.of(10, 20).forEach(Fake::new);

        assertThat(run(3)).contains("2 machines came", "none for voice");
        assertThat(nowMs).isLessThan(PATIENCE_MS + 5000);
    }

    @Test
    void aSpareReplacesAMachineThatDiesOrHangsBeforeTheStart() {
        List.of(10, 15, 40).forEach(Fake::new);
        new Fake(30).diesIn = State.STARTING;
        new Fake(20).hangsIn = State.STARTING;

        assertThat(run(5)).isEmpty();
        assertThat(lines).anyMatch(line -> line.contains("called off: it lost crowd (30: silent for 20 s)"));
        assertThat(lines).anyMatch(line -> line.contains("called off: it waited 120 s for crowd (20)"));
        assertThat(casts.getLast()).containsOnlyKeys("studio", "crowd", "voice").containsValues("40", "15", "10");
        assertThat(playedShows).containsExactly(0, 1);
    }

    @Test
    void aClusterThatNeverGetsReadyEndsTheSeriesWithItsLogs() {
        List.of(10, 20, 30).forEach(Fake::new);
        new Fake(40).hangsIn = State.STARTING;

        assertThat(run(4)).contains("never started", "studio");
        assertThat(records).hasSize(3);
        assertThat(playedShows).isEmpty();
    }

    @Test
    void aShowIsJudgedWithoutAMachineThatDiesInItAndTheNextHasASpare() {
        List.of(10, 20, 40).forEach(Fake::new);
        new Fake(30).diesIn = State.PLAYED;

        assertThat(run(4)).isEmpty();
        assertThat(lines).anyMatch(line -> line.contains("has lost crowd (30: silent"));
        assertThat(records).hasSize(5).doesNotContain("1 crowd");
        assertThat(playedShows).containsExactly(0, 1);
    }

    @Test
    void aShowThatNeverEndsIsStopped() {
        List.of(10, 30).forEach(Fake::new);
        new Fake(20).hangsIn = State.READY;

        assertThat(run(3)).isEmpty();
        assertThat(lines).anyMatch(line -> line.contains("is stopped, long after its end, for crowd"));
    }

    @Test
    void sendsAwayAMachineWithOtherPlans() {
        CheckIn stranger = new CheckIn(Series.fingerprint(List.of(PLAN)), "10", 0, State.FREE, "", null, null);

        assertThat(new Series(PLANS, 3, PATIENCE_MS, this, 0)
                        .onCheckIn(stranger, 0)
                        .reason())
                .contains("other plans");
    }

    private String run(int expected) {
        Series series = new Series(PLANS, expected, PATIENCE_MS, this, 0);
        for (; !series.isOver(); nowMs += STEP_MS) {
            assertThat(nowMs).as(lines.toString()).isLessThan(5 * PATIENCE_MS);
            machines.forEach(machine -> machine.checkIn(series));
            series.onTick(nowMs);
        }
        return series.failure();
    }

    @Override
    public void say(String line) {
        lines.add(line);
    }

    @Override
    public void onCast(int round, Map<String, String> cast, Map<String, Speed> speeds) {
        casts.add(cast);
    }

    @Override
    public void onRecords(int round, String host, byte[] archive) {
        records.add(round + " " + host);
    }

    @Override
    public void onPlayed(int round, int show) {
        playedShows.add(show);
    }
}
