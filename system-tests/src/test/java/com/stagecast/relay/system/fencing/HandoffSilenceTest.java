package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.FAR;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.system.fencing.Stage.Harm;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * How long a room is silent when a talking holder is replaced and a broker is lost at some moment of it. For a finer
 * sweep, and its figures: {@code -Dfiner=20}.
 */
class HandoffSilenceTest {
    private static final long GOAL_NS = 200 * MS;
    private static final int FINER = Integer.getInteger("finer", 1);

    enum Loss {
        NONE,
        KILLED,
        RESTARTED,
        PAUSED,
        PAUSED_BRIEFLY,
        DEAF,
        MUTE,
        UNHEARD_BY_THE_REGISTRY,
        CUT_FROM_THE_REGISTRY,
        CUT_FROM_THE_CELLS,
        DELAYED,
        CAPPED,
        LOSSY
    }

    @ParameterizedTest
    @EnumSource
    @Slow
    void staysUnder200MsWheneverABrokerIsLost(Loss loss) {
        LongSummaryStatistics near = new LongSummaryStatistics();
        LongSummaryStatistics far = new LongSummaryStatistics();
        LongSummaryStatistics took = new LongSummaryStatistics();
        for (long atNs : moments()) {
            Stage stage = new Stage(3, atNs);
            took.accept(handOff(stage, loss, atNs));
            near.accept(stage.longestGapNs("cell-1"));
            far.accept(stage.longestGapNs(FAR));

            String when = "lost %.2f ms after the call".formatted(atNs / 1e6);
            assertThat(stage.fencedFrames()).as(when).isEmpty();
            assertThat(stage.turns(FAR)).as(when).containsExactly("ann", "bob");
            assertThat(near.getMax()).as(when).isLessThan(GOAL_NS);
            assertThat(far.getMax()).as(when).isLessThan(GOAL_NS + 250 * MS);
        }
        if (FINER > 1) {
            System.out.printf("%s: silence %s, far away %s, call %s%n", loss, inMs(near), inMs(far), inMs(took));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "KILLED", "MUTE"})
    void staysUnder200MsInAFastRoom(Loss loss) {
        for (long atNs = 0; atNs < 12 * MS; atNs += 3 * MS) {
            Stage stage = new Stage(3, atNs, RoomInfo.Handoff.FAST);

            handOff(stage, loss, atNs);

            assertThat(stage.turns("cell-1")).containsExactly("ann", "bob");
            assertThat(stage.longestGapNs("cell-1")).isLessThan(GOAL_NS);
        }
    }

    @Test
    void addsOnlyRoundTripsWhenALaneIsInAnotherRegion() {
        Stage stage = new Stage(3, 1);
        stage.harm((from, to, _) -> from.equals("broker-b1") || to.equals("broker-b1") ? 40 * MS : 0);
        stage.world.runFor(2 * SECOND);

        stage.grant("bob");
        stage.world.runFor(SECOND);

        assertThat(stage.longestGapNs("cell-1")).isLessThan(GOAL_NS);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void carriesOnThroughASecondGrantWhileABrokerIsLost() {
        Stage stage = new Stage(3, 1);
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(100 * MS);
        stage.kill("broker-a1");

        stage.grant("cat");
        stage.world.runFor(SECOND);

        assertThat(stage.turns(FAR)).containsExactly("ann", "bob", "cat");
        assertThat(stage.longestGapNs("cell-1")).isLessThan(GOAL_NS);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    /**
     * As when they share a host. Between the brokers' promises and the commit of the wait, only a leader can let the holder
     * talk on past the deadline. A simulated election takes up to 0.9 s, which is longer than a real one.
     */
    @Test
    @Slow
    void lastsOnlyFromTheDeadlineToTheElectionWhenTheLeaderIsLostWithABroker() {
        for (long atNs = 0; atNs < 20 * MS; atNs += MS) {
            Stage stage = new Stage(3, atNs);
            stage.delay("broker-a1", 3 * MS);
            stage.begin(new Write.GrantFloor(ROOM, "bob"));
            stage.world.runFor(atNs);

            List.of(stage.leader(), "broker-a1").forEach(stage::kill);
            long lostNs = stage.world.nowNs();
            stage.world.runUntil(() -> stage.leaders().findAny().isPresent(), 2 * SECOND);
            long leaderlessNs = stage.world.nowNs() - lostNs;
            assertThat(leaderlessNs)
                    .as("the election, on which the limit rests")
                    .isLessThan(SECOND);
            stage.grant("bob");
            stage.world.runFor(SECOND);

            String when = "lost %d ms after the call".formatted(atNs / MS);
            assertThat(stage.fencedFrames()).as(when).isEmpty();
            assertThat(stage.turns(FAR)).as(when).containsExactly("ann", "bob");
            assertThat(stage.longestGapNs("cell-1")).as(when).isLessThan(Math.max(GOAL_NS, leaderlessNs - 300 * MS));
        }
    }

    @Test
    void staysUnder500MsWhenTheRegistryIsLostAfterThePromises() {
        for (long atNs = 0; atNs < 20 * MS; atNs += MS) {
            Stage stage = new Stage(3, 1);
            stage.delay("broker-a1", 3 * MS);
            stage.begin(new Write.GrantFloor(ROOM, "bob"));
            stage.world.runFor(atNs);

            stage.killRegistry();
            stage.world.runFor(2 * SECOND);

            assertThat(stage.longestGapNs("cell-1"))
                    .as("with no leader after the promises")
                    .isLessThan(500 * MS);
        }
    }

    /** The holder's last words cannot reach it in time, and the failover's own silence comes on top of that. */
    @Test
    void staysUnder500MsWhenAFarListenersServerFailsAsTheFloorChangesHands() {
        for (long atNs = 340 * MS; atNs <= 460 * MS; atNs += 20 * MS) {
            for (String server : List.of("cell-1-voice-1", "cell-1-voice-2")) {
                Stage stage = new Stage(2, 1);
                Harm distance = (from, to, _) -> from.equals("abroad") || to.equals("abroad") ? 100 * MS : 0;
                stage.harm(distance);
                stage.listen("abroad", "cell-1");
                stage.world.runFor(4 * SECOND);
                stage.begin(new Write.GrantFloor(ROOM, "bob"));
                stage.world.runFor(atNs);
                stage.harm((from, to, bytes) ->
                        from.equals(server) && to.equals("abroad") ? Harm.LOST : distance.delayNs(from, to, bytes));
                stage.world.runFor(2 * SECOND);

                assertThat(stage.longestGapNs("abroad"))
                        .as("a far listener's server fails")
                        .isLessThan(500 * MS);
            }
        }
    }

    /** The restarted broker counts 420 ms from its start, which the first successor fills. */
    @ParameterizedTest
    @ValueSource(ints = {100, 200, 330, 400})
    void carriesOnThroughASecondGrantJustAfterABrokerRestarted(int afterMs) {
        Stage stage = new Stage(3, 1);
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(afterMs * MS);
        stage.restart("broker-a1");

        stage.grant("cat");
        stage.world.runFor(SECOND);

        assertThat(stage.longestGapNs("cell-1"))
                .as("a second grant beside a restart")
                .isLessThan(GOAL_NS);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void carriesOnWhenABrokerIsLostBeforeItsPromiseForASecondGrant() {
        for (long atNs = 0; atNs < 16 * MS; atNs += 2 * MS) {
            Stage stage = new Stage(3, 1);
            stage.delay("broker-a1", 3 * MS);
            stage.begin(new Write.GrantFloor(ROOM, "bob"));
            stage.world.runFor(100 * MS);
            stage.world.after(atNs, () -> stage.kill("broker-a1"));
            stage.grant("cat");
            stage.world.runFor(SECOND);

            assertThat(stage.longestGapNs("cell-1")).isLessThan(GOAL_NS);
            assertThat(stage.fencedFrames()).isEmpty();
        }
    }

    /** Bob's first frames come between his deadline and its moving. Voice servers would wait 120 ms for them. */
    @ParameterizedTest
    @ValueSource(ints = {810, 830})
    void addsOnlyRoundTripsWhenASecondGrantComesAsTheFirstSuccessorsTurnOpens(int afterMs) {
        Stage stage = new Stage(3, 1);
        stage.harm((from, to, _) -> Math.max(oneWayNs(from, to), oneWayNs(to, from)));
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(afterMs * MS);

        stage.grant("cat");
        stage.world.runFor(SECOND);

        assertThat(stage.turns("cell-1")).containsExactly("ann", "bob", "cat");
        assertThat(stage.longestGapNs("cell-1")).isLessThan(GOAL_NS + 100 * MS);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void staysUnder500MsForAFarListenerWhenAFarRegistryGrantsAgainAsATurnOpens() {
        for (long afterNs = 450 * MS; afterNs <= 600 * MS; afterNs += 50 * MS) {
            Stage stage = new Stage(3, 1);
            stage.harm((from, to, _) -> {
                if (from.equals("abroad") || to.equals("abroad")) {
                    return 100 * MS;
                }
                return from.startsWith("registry") != to.startsWith("registry") ? 75 * MS : 0;
            });
            stage.listen("abroad", "cell-1");
            stage.world.runFor(4 * SECOND);
            stage.begin(new Write.GrantFloor(ROOM, "bob"));
            stage.world.runFor(afterNs);
            stage.grant("cat");
            stage.world.runFor(SECOND);

            assertThat(stage.longestGapNs("abroad"))
                    .as("two hand-offs' round trips")
                    .isLessThan(500 * MS);
        }
    }

    @Test
    void staysUnder500MsForAFarListenerWhenTheRegistryIsFarFromTheBrokers() {
        assertThat(silenceAbroadNs(acrossRegions(name -> name.startsWith("registry") ? 1 : 0)))
                .isLessThan(500 * MS);
    }

    /** The listener's two hops cost a round trip each, and the word between the brokers half of one. */
    @Test
    @KnownIssue("three regions")
    void staysUnder500MsForAFarListenerWhoseCellIsFarFromBothBrokers() {
        assertThat(silenceAbroadNs(acrossRegions(name -> name.startsWith("broker-a")
                        ? 1
                        : name.startsWith("broker-b") || name.matches("ann|bob") ? 2 : 0)))
                .as("three regions")
                .isLessThan(500 * MS);
    }

    /** The hand-off alone is silent for nearly as long, and the link loses a burst as the server fails. */
    @Test
    @KnownIssue("a far listener's server fails")
    void staysUnder500MsWhenAFarListenersServerFailsInACellFarFromTheBrokers() {
        for (long atNs = 600 * MS; atNs <= 1000 * MS; atNs += 100 * MS) {
            for (String server : List.of("cell-1-voice-1", "cell-1-voice-2")) {
                Stage stage = acrossRegions(name -> name.startsWith("cell") ? 1 : 0);
                stage.world.after(atNs, () -> {
                    stage.lose(server, "abroad", 5 * SECOND);
                    stage.lose("cell-1", "abroad", 150 * MS);
                });

                assertThat(silenceAbroadNs(stage))
                        .as("a far listener's server fails")
                        .isLessThan(500 * MS);
            }
        }
    }

    /** Regions are 200 ms apart, and the listener 200 ms from its server. */
    private static Stage acrossRegions(ToIntFunction<String> region) {
        Stage stage = new Stage(3, 1);
        stage.harm((from, to, _) -> from.equals("abroad") || to.equals("abroad")
                ? 100 * MS
                : region.applyAsInt(from) == region.applyAsInt(to) ? 0 : 100 * MS);
        stage.cluster
                .nodes(Role.BRIDGE)
                .forEach(bridge -> stage.restart(bridge.node().name())); // to forget the round trips of before
        stage.world.runFor(3 * SECOND);
        stage.listen("abroad", "cell-1");
        stage.world.runFor(4 * SECOND);
        return stage;
    }

    private static long silenceAbroadNs(Stage stage) {
        long askedNs = stage.world.nowNs();
        stage.grant("bob");
        stage.world.runFor(SECOND);

        assertThat(stage.turns("abroad")).containsExactly("ann", "bob");
        assertThat(stage.fencedFrames()).isEmpty();
        return stage.longestGapNs("abroad", askedNs);
    }

    private static long oneWayNs(String one, String other) {
        return switch (one) {
            case "bob" -> 10 * MS;
            case "broker-a1" -> other.startsWith("registry") ? 40 * MS : 0;
            case "broker-b1" -> other.startsWith("registry") ? 120 * MS : 0;
            default -> 0;
        };
    }

    /** Closely while the messages fly, and then through the wait for the deadline. */
    private static long[] moments() {
        return LongStream.concat(
                        LongStream.range(-1, 5L * FINER).map(step -> step * 5 * MS / 2 / FINER),
                        LongStream.range(0, 2L * FINER).map(step -> 20 * MS + step * 300 * MS / FINER))
                .toArray();
    }

    /** Returns how long the call took. A moment before the call stands for a loss that is half a second old. */
    private static long handOff(Stage stage, Loss loss, long atNs) {
        String broker =
                stage.slot(stage.world.random().nextBoolean() ? Lane.A : Lane.B).broker();
        stage.delay(broker, 3 * MS); // so that some moment falls between any two of its messages
        if (atNs < 0) {
            inflict(stage, loss, broker);
            stage.world.runFor(500 * MS);
        } else {
            stage.world.after(atNs, () -> inflict(stage, loss, broker));
        }
        long tookNs = stage.grant("bob");
        stage.world.runFor(600 * MS);
        return tookNs;
    }

    private static void inflict(Stage stage, Loss loss, String broker) {
        long[] busyUntilNs = new long[2];
        switch (loss) {
            case NONE -> {}
            case KILLED -> stage.kill(broker);
            case RESTARTED -> stage.restart(broker);
            case PAUSED -> stage.pause(broker);
            case PAUSED_BRIEFLY -> {
                stage.pause(broker);
                stage.world.after(450 * MS, () -> stage.resume(broker));
            }
            case DEAF -> stage.deafen(broker);
            case MUTE -> stage.harm((from, _, _) -> from.equals(broker) ? Harm.LOST : 0);
            case UNHEARD_BY_THE_REGISTRY ->
                stage.harm((from, to, _) -> from.equals(broker) && to.startsWith("registry") ? Harm.LOST : 0);
            case CUT_FROM_THE_REGISTRY -> stage.harm(Harm.between(broker, "registry"));
            case CUT_FROM_THE_CELLS -> stage.harm(Harm.between(broker, "cell"));
            case DELAYED -> stage.harm((from, to, _) -> from.equals(broker) || to.equals(broker) ? 350 * MS : 0);
            case LOSSY ->
                stage.harm((from, to, _) -> (from.equals(broker) || to.equals(broker))
                                && stage.world.random().nextBoolean()
                        ? Harm.LOST
                        : 0);
            case CAPPED ->
                stage.harm((from, to, bytes) -> from.equals(broker) || to.equals(broker)
                        ? queue(busyUntilNs, from.equals(broker) ? 0 : 1, bytes, stage.world.nowNs())
                        : 0);
        }
    }

    /** A link of 64 kbit/s each way with a second of buffer, which even this stage's short frames overfill. */
    private static long queue(long[] busyUntilNs, int direction, int bytes, long nowNs) {
        long waitNs = Math.max(0, busyUntilNs[direction] - nowNs) + (bytes + 28) * 8L * SECOND / 64_000;
        if (waitNs > SECOND) {
            return Harm.LOST;
        }
        busyUntilNs[direction] = nowNs + waitNs;
        return waitNs;
    }

    private static String inMs(LongSummaryStatistics all) {
        return "%.0f ms (%d-%d)".formatted(all.getAverage() / MS, all.getMin() / MS, all.getMax() / MS);
    }
}
