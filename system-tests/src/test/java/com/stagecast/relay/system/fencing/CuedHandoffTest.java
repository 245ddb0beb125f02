package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.FAR;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Hand-offs that the backend announces ahead. */
class CuedHandoffTest {
    private static final long[][] REGION_ROUND_TRIP_MS = {{0, 40, 150}, {40, 0, 120}, {150, 120, 0}};

    enum Fault {
        BROKER_KILLED,
        BROKER_RESTARTED,
        BROKER_PAUSED,
        LEADER_KILLED
    }

    @ParameterizedTest
    @EnumSource
    void tellsBothSpeakersAndChangesTheFloorAtTheMoment(RoomInfo.Handoff handoff) {
        Stage stage = new Stage(3, 1, handoff);
        long momentNs = cue(stage, "bob", 2000);
        assertThat(stage.world.nowNs()).as("the answer").isLessThan(momentNs - 1800 * MS);
        stage.world.runFor(momentNs - stage.world.nowNs());
        stage.hush("ann");
        stage.world.runFor(SECOND);

        assertThat(cuesOf(stage, "ann")).containsExactly(Cue.LOSES_FLOOR, Cue.NONE);
        assertThat(cuesOf(stage, "bob")).containsExactly(Cue.GAINS_FLOOR, Cue.NONE);
        assertThat(cuesOf(stage, "cat")).isEmpty();
        assertThat(stage.cues.subList(0, 2))
                .allSatisfy(told -> assertThat(told.forNs()).isCloseTo(momentNs, within(20 * MS)));
        assertThat(firstHeardNs(stage, "bob")).isBetween(momentNs, momentNs + 80 * MS);
        assertThat(stage.longestGapNs("cell-1")).isLessThan(150 * MS);
    }

    /** Each cell is in a region of its own, and its listener is 10 ms from it. The holder stops at the moment. */
    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "1, 2"})
    @Slow
    void isSilentForUnder300MsAcrossThreeRegions(int laneA, int laneB) {
        for (int places = 0; places < 9; places++) {
            Stage stage = new Stage(3, places);
            Map<String, Integer> regions = Map.of(
                    "broker-a",
                    laneA,
                    "broker-b",
                    laneB,
                    "registry",
                    places % 3,
                    "dan",
                    laneA,
                    "eve",
                    places / 3,
                    "cell-2",
                    1,
                    "cell-3",
                    2);
            stage.harm((from, to, _) -> REGION_ROUND_TRIP_MS[regionOf(from, regions)][regionOf(to, regions)] * MS / 2
                    + (from.endsWith("fan") || to.endsWith("fan") ? 5 * MS : 0));
            // Links that were made before the distance would remember their short round trips.
            List.of("broker-a1", "broker-b1").forEach(stage::restart);
            List<String> fans = List.of("cell-1-fan", "cell-2-fan", "cell-3-fan");
            List.of("dan", "eve").forEach(stage::speak);
            stage.world.runFor(4 * SECOND);
            stage.grant("dan");
            fans.forEach(fan -> stage.listen(fan, fan.substring(0, 6)));
            stage.world.runFor(2 * SECOND);
            long momentNs = cue(stage, "eve", 1500);
            stage.world.runFor(momentNs - stage.world.nowNs());
            stage.hush("dan");
            stage.world.runFor(SECOND);

            assertThat(stage.fencedFrames()).isEmpty();
            for (String fan : fans) {
                assertThat(stage.turns(fan)).containsExactly("dan", "eve");
                assertThat(stage.longestGapNs(fan))
                        .as("%s with %s", fan, regions)
                        .isLessThan(300 * MS);
            }
        }
    }

    @Test
    void holdsAFreeFloorUntilTheMoment() {
        Stage stage = new Stage(3, 1);
        stage.cluster.ok(new Write.RevokeFloor(ROOM));
        long momentNs = cue(stage, "bob", 3000);
        stage.world.runFor(4 * SECOND);

        assertThat(firstHeardNs(stage, "bob")).isBetween(momentNs, momentNs + 80 * MS);
    }

    @ParameterizedTest
    @EnumSource
    @Slow
    void keepsOneVoiceOnAirThroughAFaultAtAnyTime(Fault fault) {
        for (long atMs : new long[] {0, 500, 1900, 2000, 2010, 2500, 2990}) {
            Stage stage = new Stage(3, atMs);
            long momentNs = cue(stage, "bob", 3000);
            stage.deafen("ann");
            stage.world.runFor(Math.max(0, momentNs - 3 * SECOND + atMs * MS - stage.world.nowNs()));
            switch (fault) {
                case BROKER_KILLED -> stage.kill("broker-a1");
                case BROKER_RESTARTED -> stage.restart("broker-a1");
                case BROKER_PAUSED -> {
                    stage.pause("broker-a1");
                    stage.world.after(1500 * MS, () -> stage.resume("broker-a1"));
                }
                case LEADER_KILLED -> stage.kill(stage.leader());
            }
            stage.world.runFor(5 * SECOND);

            String when = "a fault " + atMs + " ms after the call";
            assertThat(stage.fencedFrames()).as(when).isEmpty();
            assertThat(stage.turns(FAR)).as(when).containsExactly("ann", "bob");
            assertThat(firstHeardNs(stage, "bob")).as(when).isBetween(momentNs, momentNs + 1500 * MS);
            assertThat(stage.longestGapNs("cell-1")).as(when).isLessThan(200 * MS);
        }
    }

    @Test
    void aGrantBackToTheHolderWithdrawsTheCue() {
        Stage stage = new Stage(3, 1);
        cue(stage, "bob", 5000);

        assertThat(stage.grant("ann")).isLessThan(700 * MS);
        stage.world.runFor(100 * MS);
        assertThat(cuesOf(stage, "bob")).containsExactly(Cue.GAINS_FLOOR, Cue.NONE);
        stage.world.runFor(6 * SECOND);
        assertThat(stage.turns("cell-1")).containsExactly("ann");
    }

    @Test
    void aPlainGrantToTheCuedSuccessorTakesEffectAtOnce() {
        Stage stage = new Stage(3, 1);
        cue(stage, "bob", 5000);

        assertThat(stage.grant("bob")).isLessThan(700 * MS);
        stage.world.runFor(200 * MS);
        assertThat(stage.turns("cell-1")).containsExactly("ann", "bob");
        assertThat(cuesOf(stage, "bob")).containsExactly(Cue.GAINS_FLOOR, Cue.NONE);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void aRevocationCutsAtOnceAndWithdrawsTheCue() {
        Stage stage = new Stage(3, 1);
        cue(stage, "bob", 900);
        long revokedNs = stage.world.nowNs();
        stage.cluster.ok(new Write.RevokeFloor(ROOM));
        stage.world.runFor(2 * SECOND);

        assertThat(stage.turns("cell-1")).containsExactly("ann");
        assertThat(stage.heardBy("cell-1").getLast().atNs()).isLessThan(revokedNs + 100 * MS);
        assertThat(cuesOf(stage, "bob")).endsWith(Cue.NONE);
    }

    @Test
    void refusesACueThatIsTooFarAheadOrMeetsAnotherChange() {
        Stage stage = new Stage(3, 1);
        assertThat(problemOf(stage, new Write.GrantFloor(ROOM, "cat", Write.ANY_GRANT, 5001)))
                .isEqualTo(Problem.INVALID);
        cue(stage, "bob", 2000);
        assertThat(problemOf(stage, new Write.GrantFloor(ROOM, "cat", Write.ANY_GRANT, 500)))
                .isEqualTo(Problem.CONFLICT);
        stage.world.runFor(3 * SECOND);

        assertThat(stage.turns("cell-1")).containsExactly("ann", "bob");
    }

    @Test
    void aFarSuccessorsRoundTripAddsNoSilence() {
        Stage stage = new Stage(3, 1);
        stage.harm((from, to, _) -> from.equals("dan") || to.equals("dan") ? 75 * MS : 0);
        stage.speak("dan");
        stage.world.runFor(3 * SECOND);
        stage.grant("dan");
        stage.world.runFor(SECOND);

        assertThat(stage.turns("cell-1")).containsExactly("ann", "dan");
        assertThat(stage.longestGapNs("cell-1")).isLessThan(150 * MS);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    private static int regionOf(String name, Map<String, Integer> byPrefix) {
        return byPrefix.entrySet().stream()
                .filter(each -> name.startsWith(each.getKey()))
                .mapToInt(Map.Entry::getValue)
                .sum();
    }

    private static long cue(Stage stage, String speaker, long inMs) {
        long momentNs = stage.world.nowNs() + inMs * MS;
        RoomInfo room = stage.cluster.ok(new Write.GrantFloor(ROOM, speaker, Write.ANY_GRANT, inMs));
        assertThat(room.floor().pending()).isTrue();
        assertThat(room.cueAtMs()).isPositive();
        return momentNs;
    }

    private static Problem problemOf(Stage stage, Write<RoomInfo> write) {
        List<Answer<RoomInfo>> answers = stage.begin(write);
        stage.world.runFor(200 * MS);
        return ((Answer.Failed<RoomInfo>) answers.getFirst()).problem();
    }

    private static List<Cue> cuesOf(Stage stage, String speaker) {
        return stage.cues.stream()
                .filter(each -> each.speaker().equals(speaker))
                .map(Stage.Cued::cue)
                .toList();
    }

    private static long firstHeardNs(Stage stage, String speaker) {
        return stage.played.stream()
                .filter(each -> each.speaker().equals(speaker))
                .findFirst()
                .orElseThrow()
                .atNs();
    }
}
