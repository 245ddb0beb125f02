package com.stagecast.relay.drill.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.scenario.Bursts;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The quick part of {@code stagecast drill fuzz}. {@code stagecast drill random --seed N} prints a seed's scenario. */
class RandomSchedulesTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, 12);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @Slow
    void everyPromiseHoldsWithinItsAssumptions(long seed) {
        assertHeld(SeedRun.run(scenario(seed, false)));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @Slow
    void nothingWrongIsPlayedOrLostWhenFaultsPileUp(long seed) {
        assertHeld(SeedRun.run(scenario(seed, true)));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    @Slow
    void handOffsBesideFaultsAreSilentForUnder500Ms(long seed) {
        SeedRun run =
                SeedRun.run(Scenario.parse(RandomScenario.usual(seed, false).toToml(true)));

        assertHeld(run);
        assertThat(run.values().get(Key.HANDOFF_GAP_MS)).isBetween(20.0, 500.0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    @Slow
    void roomsThatKeepMovingStaySafe(long seed) {
        assertHeld(SeedRun.run(Scenario.parse(
                RandomScenario.withMoves(RandomScenario.usual(seed, false).toToml()))));
    }

    @ParameterizedTest
    @CsvSource({
        "1, false, false",
        "2, false, false",
        "3, false, true",
        "4, false, true",
        "1, true, false",
        "2, true, true"
    })
    @Slow
    void messagesReactionsAndHandsKeepTheirPromises(long seed, boolean harsh, boolean browsers) {
        String toml = RandomScenario.usual(seed, harsh).toToml();
        SeedRun run = SeedRun.run(
                Scenario.parse(RandomMessages.addTo(browsers ? RandomScenario.withBrowsers(toml) : toml, seed)));

        assertHeld(run);
        assertThat(run.values()).containsKey(Key.MESSAGE_LATENCY_P99_MS);
    }

    /** The servers' threads stall and run each other's turns, and the simulation fails if RTP leaves out of order. */
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true"})
    @Slow
    void browsersKeepThePromisesOnSlowMachines(long seed, boolean harsh) {
        String toml = RandomScenario.usual(seed, harsh).toToml();
        Scenario scenario = Scenario.parse(RandomScenario.withBrowsers(RandomScenario.withStolenTime(toml)));

        assertHeld(SeedRun.run(scenario));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    @Slow
    void eachVoiceOfAChangingStageKeepsThePromisesThroughAnyFaultOfOneHost(long seed) {
        SeedRun run = RandomStages.run(seed);

        assertHeld(run);
        assertThat(run.values().get(Key.DELIVERIES)).isPositive();
    }

    /** Without the rules for several sources, each of these is silent for seconds or repeats sound. */
    @ParameterizedTest
    @ValueSource(longs = {12, 42, 47, 67, 78, 83})
    @Slow
    void aHolderWithTwoSourcesIsHeardOnceThroughAnyFaultOfOneHost(long seed) {
        assertHeld(RandomSources.run(seed));
    }

    @ParameterizedTest
    @ValueSource(longs = {9, 19, 29, 39})
    @Slow
    void soIsRtpThatIsTakenInOnItsOwnHost(long seed) {
        assertHeld(RandomSources.run(seed));
    }

    /** Two mixers that began together have counted the same time, and the one that takes over has an older voice. */
    @Test
    @Slow
    void aMixerThatTakesOverIsNotTakenForTheSameOneNumberedAnew() {
        assertHeld(RandomSources.run(920_642));
    }

    /** A host's links grow slow, and its broker airs another source than the other broker does. */
    @ParameterizedTest
    @ValueSource(longs = {700_012, 700_182, 700_235, 700_366, 901_747})
    @Slow
    void aSourceThatComesLateDoesNotShutOutOneThatIsInTime(long seed) {
        assertHeld(RandomSources.run(seed));
    }

    /** What one host sends is delayed by 342 ms, and so comes just before it would be too old. */
    @Test
    @KnownIssue("a voice was missing")
    void norDoesABrowsersWayWhoseHostSendsNearlyTooLate() {
        assertHeld(RandomSources.run(950_148));
    }

    /** All that a broker's host receives comes late, so its own mixer lacks a voice and the other's mix has expired. */
    @ParameterizedTest
    @ValueSource(longs = {900_562, 900_652, 901_272})
    @Slow
    void aSlowHostsBrokerTakesNoVoiceOffTheAir(long seed) {
        assertHeld(RandomSources.run(seed));
    }

    /** A bridge's host can no longer send to the others, and goes on hearing its broker's pings. */
    @Test
    @Slow
    void listenersLeaveAServerWhoseBridgesSubscriptionHasRunOut() {
        assertHeld(RandomSources.run(900_184));
    }

    /** These have had files that were wrongly called not whole, or had two sources' sound in a row. */
    @ParameterizedTest
    @ValueSource(longs = {6, 21, 30, 33, 57})
    @Slow
    void aRecordingIsWhatWasHeardThroughOneFault(long seed) {
        assertHeld(RandomRecordings.run(seed));
    }

    /** Listeners skip the successor's first words, and the file has them. */
    @Test
    @Slow
    void alsoIfTwoSpeakersOverlapAtASlowHandOff() {
        assertHeld(RandomRecordings.run(2));
    }

    @Test
    @Slow
    @KnownIssue("ms after the show")
    void alsoIfOneRecordersFramesComeByASlowLink() {
        assertHeld(RandomRecordings.run(358));
    }

    @Test
    void handOffsLeaveASeedsFaultsAsTheyAre() {
        for (long seed = 1; seed <= 50; seed++) {
            assertThat(Scenario.parse(RandomLosses.toToml(seed, true)).faults())
                    .isEqualTo(Scenario.parse(RandomLosses.toToml(seed)).faults());
            assertThat(Scenario.parse(RandomScenario.usual(seed, false).toToml(true))
                            .faults())
                    .isEqualTo(scenario(seed, false).faults());
        }
    }

    @Test
    @Slow
    void aSeedReplaysExactly() {
        assertThat(SeedRun.run(scenario(99, true))).isEqualTo(SeedRun.run(scenario(99, true)));
    }

    @Test
    void everySeedIsAValidScenario() {
        for (long seed = 0; seed < 300; seed++) {
            assertThat(scenario(seed, seed % 2 == 0).faults()).hasSizeGreaterThanOrEqualTo(RandomScenario.USUAL_FAULTS);
        }
    }

    @Test
    void schedulesOfLossesCoverWhatTheFailoverMustSurvive() {
        List<Scenario> all = LongStream.rangeClosed(1, 300)
                .mapToObj(seed -> Scenario.parse(RandomLosses.toToml(seed)))
                .toList();

        assertThat(all)
                .anyMatch(each -> each.faults().isEmpty() && each.limits().containsKey(Key.STANDBY_SHARE))
                .anyMatch(each -> each.faults().size() == 1 && each.limits().containsKey(Key.SETTLED_GAP_MS))
                .anyMatch(each -> new Programme(each).isSecondLoss(0, each.runNs()))
                .anyMatch(each -> each.listenerLinks().getLast().link().bursts() == Bursts.TIME)
                .anyMatch(each -> each.scale().servers().perMachine().contains(3))
                .anyMatch(each -> each.rooms().getFirst().listeners()
                        == each.scale().cells()
                                * each.scale().voiceServersPerCell()
                                * each.scale().seatsPerServer());
    }

    private static void assertHeld(SeedRun run) {
        assertThat(run.violations()).as("seed %d", run.seed()).isEmpty();
        assertThat(run.faults()).isPositive();
        assertThat(run.values().get(Key.DELIVERIES)).isGreaterThan(500);
    }

    private static Scenario scenario(long seed, boolean harsh) {
        return Scenario.parse(RandomScenario.usual(seed, harsh).toToml());
    }
}
