package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.system.fencing.Stage.Harm;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The end of a room, or a removal from it, succeeds only once it holds. */
class EndingTest {
    private static final Harm REGISTRY_ALONE =
            (from, to, _) -> from.startsWith("registry") == to.startsWith("registry") ? 0 : Harm.LOST;

    private static final Harm MUTE_SERVERS =
            (from, to, _) -> from.startsWith("cell-1-voice") && to.contains("bridge") ? Harm.LOST : 0;

    private final Stage stage = new Stage(3, 1);

    @ParameterizedTest
    @ValueSource(strings = {"end", "end with a free floor", "removal of a listener"})
    void staysPendingWhileOnlyTheRegistryKnows(String what) {
        if (what.endsWith("floor")) {
            stage.cluster.ok(new Write.RevokeFloor(ROOM));
        }
        Write<RoomInfo> write =
                what.startsWith("end") ? new Write.EndRoom(ROOM) : new Write.RemoveParticipant(ROOM, "cell-1");
        stage.harm(REGISTRY_ALONE);

        assertPending(call("key", write));
        assertPending(call("key", write));

        stage.harm(Harm.NONE);
        assertThat(call("key", write)).isInstanceOf(Answer.Ok.class);
        int heard = stage.heardBy("cell-1").size();
        stage.world.runFor(SECOND);
        assertThat(stage.heardBy("cell-1")).hasSize(heard);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsOutABrokerThatCarriesOnBeyondACut(boolean ends) {
        stage.isolate("cell-1", "broker-a1", "ann");

        stage.cluster.ok(ends ? new Write.EndRoom(ROOM) : new Write.RemoveParticipant(ROOM, "cell-1"));
        int heard = stage.heardBy("cell-1").size();
        stage.world.runFor(2 * SECOND);

        assertThat(stage.heardBy("cell-1")).hasSize(heard);
    }

    @ParameterizedTest
    @ValueSource(strings = {"held floor", "free floor", "free floor, and the members restart"})
    void doesNotSayThatARoomIsOpenWhileItsEndedNamesakeIsHeard(String how) {
        if (how.startsWith("free")) {
            stage.cluster.ok(new Write.RevokeFloor(ROOM));
        }
        stage.harm(REGISTRY_ALONE);
        call("end", new Write.EndRoom(ROOM));
        if (how.endsWith("restart")) {
            stage.cluster.nodes(Role.REGISTRY).forEach(member -> {
                for (int i = 0; i < 50; i++) {
                    stage.cluster.ok(new Read.GetCluster()); // so that the end is in a snapshot
                }
                stage.restart(member.node().name());
                stage.world.runFor(3 * SECOND);
            });
        }

        assertThat(call("create", new Write.CreateRoom(ROOM)))
                .as("a registry that nobody follows takes no write")
                .isInstanceOfSatisfying(
                        Answer.Failed.class,
                        failed -> assertThat(failed.problem()).isEqualTo(Problem.UNAVAILABLE));
        stage.harm((from, to, bytes) -> from.startsWith("cell-1-directory") || to.startsWith("cell-1-directory")
                ? 0
                : REGISTRY_ALONE.delayNs(from, to, bytes));
        assertPending(call("create", new Write.CreateRoom(ROOM)));

        stage.harm(Harm.NONE);
        assertThat(call("create", new Write.CreateRoom(ROOM))).isInstanceOf(Answer.Ok.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cell-1", "cell-1-voice"})
    void shutsOutAListenerWhoseServersAreStillFedButNoLongerHeard(String mute) {
        stage.harm((from, to, _) ->
                from.startsWith(mute + "-") && to.matches("registry.*|broker.*|.*bridge.*") && !to.startsWith(mute)
                        ? Harm.LOST
                        : 0);
        stage.world.runFor(SECOND);
        assertThat(stage.longestGapNs("cell-1")).isLessThan(100 * MS);

        stage.cluster.ok(new Write.RemoveParticipant(ROOM, "cell-1"));

        stage.world.runFor(20 * MS);
        int heard = stage.heardBy("cell-1").size();
        stage.world.runFor(2 * SECOND);
        assertThat(stage.heardBy("cell-1")).hasSize(heard);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFirstOfAMassBanHoldsAtAServerThatIsNoLongerHeard(boolean isLostAtFirst) {
        stage.harm(MUTE_SERVERS);
        stage.world.runFor(SECOND);
        long burstUntilNs = stage.world.nowNs() + (isLostAtFirst ? 100 * MS : 0);
        stage.harm((from, to, _) -> (from.startsWith("cell-1-voice") && to.contains("bridge"))
                        || (stage.world.nowNs() < burstUntilNs && from.contains("bridge") && to.contains("voice"))
                ? Harm.LOST
                : 0);
        List<Answer<RoomInfo>> answers = new ArrayList<>();

        for (int i = 0; i < 1000; i++) {
            String name = i == 10 ? "cell-1" : "somebody-with-a-long-name-as-identity-providers-make-them-" + i;
            stage.cluster.call("ban-" + i, new Write.RemoveParticipant(ROOM, name), answers::add);
        }

        stage.world.runUntil(() -> answers.size() == 1000, SECOND);
        assertThat(answers).hasSize(1000).allMatch(Answer.Ok.class::isInstance);
        stage.world.runFor(isLostAtFirst ? 300 * MS : 20 * MS);
        int heard = stage.heardBy("cell-1").size();
        stage.world.runFor(2 * SECOND);
        assertThat(stage.heardBy("cell-1")).hasSize(heard);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRemovalThatIsLostOnTheWayComesAgainWithTheNextFrames(boolean turnsMute) {
        long burstUntilNs = stage.world.nowNs() + 30 * MS;
        stage.harm((from, to, _) -> {
            boolean inBurst = stage.world.nowNs() < burstUntilNs && from.contains("bridge") && to.contains("voice");
            return inBurst || (turnsMute && from.startsWith("cell-1-voice") && to.contains("bridge")) ? Harm.LOST : 0;
        });

        stage.cluster.ok(new Write.RemoveParticipant(ROOM, "cell-1"));
        stage.world.runFor(2 * SECOND);

        assertThat(stage.heardBy("cell-1").getLast().atNs() - burstUntilNs).isLessThan(25 * MS);
    }

    @Test
    void aRemovalOutlastsALongDeafnessThatTurnsToMuteness() {
        assertThat(framesPlayedWhenDeafnessTurnsToMuteness(stage, 7 * SECOND)).isZero();
    }

    /** Frames and repeats both come every 20 ms, so the cut must end at the right moment between them. */
    @Test
    void norDoesAFrameOvertakeItAsTheCutEnds() {
        for (int laterMs = 0; laterMs < 20; laterMs += 2) {
            assertThat(framesPlayedWhenDeafnessTurnsToMuteness(new Stage(3, laterMs), 3 * SECOND + laterMs * MS))
                    .as("frames played after the removal")
                    .isZero();
        }
    }

    private static int framesPlayedWhenDeafnessTurnsToMuteness(Stage stage, long deafNs) {
        stage.cluster.ok(new Write.AssignCells(ROOM, List.of("cell-1")));
        stage.harm((from, to, _) -> to.startsWith("cell-1-") && from.matches("registry.*|broker.*") ? Harm.LOST : 0);
        stage.cluster.ok(new Write.RemoveParticipant(ROOM, "cell-1"));
        stage.world.runFor(deafNs);
        int heard = stage.heardBy("cell-1").size();

        stage.harm((from, to, _) -> from.startsWith("cell-1-") && to.matches("registry.*|broker.*") ? Harm.LOST : 0);
        stage.world.runFor(3 * SECOND);

        return stage.heardBy("cell-1").size() - heard;
    }

    @Test
    void theEndOfARoomHoldsInACellThatIsStillFedButNoLongerHeard() {
        stage.harm((from, to, _) -> from.startsWith("cell-1-") && to.matches("registry.*|broker.*") ? Harm.LOST : 0);
        stage.world.runFor(SECOND);
        assertThat(stage.longestGapNs("cell-1")).isLessThan(100 * MS);

        stage.cluster.ok(new Write.EndRoom(ROOM));

        int heard = stage.heardBy("cell-1").size();
        stage.world.runFor(2 * SECOND);
        assertThat(stage.heardBy("cell-1")).hasSize(heard);
    }

    @Test
    void reopensANameWhileALanesOnlyVoterIsDown() {
        Stage lone = new Stage(Scale.of(1, 1, 100), 1, RoomInfo.Handoff.BARRIER);
        lone.kill("cell-1-bridge-a1");
        lone.cluster.ok(new Write.EndRoom(ROOM));

        assertThat(lone.cluster.call(new Write.CreateRoom(ROOM))).isInstanceOf(Answer.Ok.class);
    }

    @Test
    void takesOnlyRoundTripsToRemoveAListener() {
        long askedNs = stage.world.nowNs();

        stage.cluster.ok(new Write.RemoveParticipant(ROOM, "cell-1"));

        assertThat(stage.world.nowNs() - askedNs).isLessThan(50 * MS);
    }

    private Answer<RoomInfo> call(String key, Write<RoomInfo> write) {
        List<Answer<RoomInfo>> answers = new ArrayList<>();
        stage.cluster.call(key, write, answers::add);
        stage.world.runUntil(() -> !answers.isEmpty(), 10 * SECOND);
        return answers.getFirst();
    }

    private static void assertPending(Answer<RoomInfo> answer) {
        assertThat(answer)
                .isInstanceOfSatisfying(
                        Answer.Failed.class,
                        failed -> assertThat(failed.problem()).isEqualTo(Problem.BARRIER_PENDING));
    }
}
