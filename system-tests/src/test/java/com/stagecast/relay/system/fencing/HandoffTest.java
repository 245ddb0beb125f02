package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.FAR;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Floor;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The floor changing hands in a cluster with nothing wrong. */
class HandoffTest {
    @Test
    void waitsOnlyForTheFramesOfAHolderWhoIsCutOff() {
        Stage stage = new Stage(2, 1);

        assertThat(stage.grant("bob")).isBetween(400 * MS, 500 * MS);
        stage.world.runFor(SECOND);

        assertThat(stage.turns(FAR)).containsExactly("ann", "bob");
        assertThat(stage.longestGapNs("cell-1")).isLessThan(500 * MS);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void doesNotWaitAfterAHolderWhoWasQuiet() {
        Stage stage = new Stage(2, 2);
        stage.hush("ann");
        stage.world.runFor(400 * MS);

        stage.begin(new Write.GrantFloor(ROOM, "bob"));

        assertThat(stage.await(each -> each.speaker().equals("bob"))).isLessThan(100 * MS);
    }

    @Test
    void keepsOnlyEachListenersOwnOrderInAFastRoom() {
        Stage stage = new Stage(2, 3, RoomInfo.Handoff.FAST);

        assertThat(stage.grant("bob")).isLessThan(100 * MS);
        stage.world.runFor(SECOND);

        assertThat(List.of(FAR, "cell-1", "cell-2"))
                .allMatch(each -> stage.turns(each).equals(List.of("ann", "bob")));
        assertThat(stage.fencedFrames())
                .isNotEmpty()
                .allMatch(each -> each.listener().equals(FAR));
    }

    @Test
    void givesAContestedFloorToTheHigherGrantAlone() {
        Stage stage = new Stage(2, 4);

        var bob = stage.begin(new Write.GrantFloor(ROOM, "bob"));
        var cat = stage.begin(new Write.GrantFloor(ROOM, "cat"));
        stage.world.runFor(SECOND);

        Floor winner = floorOf(bob).grant() > floorOf(cat).grant() ? floorOf(bob) : floorOf(cat);
        assertThat(stage.cluster.ok(new Read.GetRoom(ROOM)).floor()).isEqualTo(winner);
        assertThat(stage.turns(FAR)).containsExactly("ann", winner.speaker());
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void isNotStarvedByGrantsThatComeFasterThanTheBarrier() {
        Stage stage = new Stage(2, 5);
        var first = stage.begin(new Write.GrantFloor(ROOM, "bob"));

        for (String speaker : List.of("cat", "ann", "bob", "cat", "ann")) {
            stage.world.runFor(100 * MS);
            stage.begin(new Write.GrantFloor(ROOM, speaker));
        }

        assertThat(floorOf(first).speaker()).isEqualTo("bob");
    }

    @Test
    void returnsTheFloorToItsLastHolderUnderANewGrant() {
        Stage stage = new Stage(2, 6);

        stage.grant("bob");
        stage.world.runFor(60 * MS);
        stage.grant("ann");
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(50 * MS);
        stage.grant("ann");
        stage.world.runFor(SECOND);

        assertThat(stage.turns(FAR)).containsExactly("ann", "bob", "ann");
        assertThat(stage.played.getLast().frame().grant())
                .isEqualTo(stage.cluster.ok(new Read.GetRoom(ROOM)).floor().grant());
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void shutsOutASpeakerWhoNeverLearnsThatTheFloorIsGone() {
        Stage stage = new Stage(2, 7);
        stage.deafen("ann");

        stage.grant("bob");
        stage.world.runFor(2 * SECOND);

        assertThat(stage.cluster.node("broker-a1").counter("dropped_total:fenced"))
                .isPositive();
        assertThat(stage.turns(FAR)).containsExactly("ann", "bob");
        assertThat(stage.fencedFrames()).isEmpty();
    }

    /** With no successor, listeners have no later grant by which to drop her frames. */
    @Test
    void alsoAfterARevocation() {
        Stage stage = new Stage(2, 7);
        stage.deafen("ann");
        stage.cluster.ok(new Write.RevokeFloor(ROOM));
        int played = stage.played.size();
        stage.world.runFor(2 * SECOND);

        assertThat(stage.played).hasSize(played);
    }

    /** The broker forwards until its lease ends, and its last frames are then still on their way. */
    @Test
    void answersARevocationOnlyWhenACutOffBrokersLastFramesHaveExpired() {
        Stage stage = new Stage(3, 8);
        stage.isolate("ann", "broker-a1", "cell-3", FAR);
        int playedAtTheCut = stage.heardBy(FAR).size();

        stage.cluster.ok(new Write.RevokeFloor(ROOM));
        int played = stage.heardBy(FAR).size();
        stage.world.runFor(SECOND);

        assertThat(played - playedAtTheCut).as("frames played beyond the cut").isGreaterThan(30);
        assertThat(stage.heardBy(FAR)).hasSize(played);
    }

    @Test
    void answersARevocationOnlyWhenNothingMoreCanBePlayed() {
        Stage stage = new Stage(2, 8);

        stage.cluster.ok(new Write.RevokeFloor(ROOM));
        int played = stage.played.size();
        stage.world.runFor(SECOND);

        assertThat(stage.played).hasSize(played);
        assertThat(stage.grant("bob")).isLessThan(20 * MS);
    }

    @Test
    void holdsAGrantThatFollowsARevocationBehindItsBarrier() {
        Stage stage = new Stage(2, 9);

        stage.begin(new Write.RevokeFloor(ROOM));
        stage.world.runFor(20 * MS);
        stage.grant("bob");
        stage.world.runFor(SECOND);

        assertThat(stage.turns(FAR)).containsExactly("ann", "bob");
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void silencesAnEndedRoomBeforeAnybodySpeaksInItsNamesake() {
        Stage stage = new Stage(3, 10);
        stage.isolate("cell-1", "broker-a1", "ann");

        stage.begin(new Write.EndRoom(ROOM)); // neither is answered before the barrier
        stage.world.runFor(20 * MS);
        stage.begin(new Write.CreateRoom(ROOM));
        stage.world.runFor(20 * MS);
        stage.speak("dan");
        stage.listen("newcomer", "cell-2");
        stage.grant("dan");
        int playedAtGrant = stage.played.size();
        stage.world.runFor(5 * SECOND);

        assertThat(stage.turns("newcomer")).containsExactly("dan");
        assertThat(stage.played.subList(playedAtGrant, stage.played.size()))
                .noneMatch(each -> each.speaker().equals("ann"));
    }

    @Test
    void takesTheFloorFromASpeakerWhoIsRemoved() {
        Stage stage = new Stage(2, 11);

        RoomInfo room = stage.cluster.ok(new Write.RemoveParticipant(ROOM, "ann"));
        int played = stage.played.size();
        stage.grant("ann");
        stage.world.runFor(2 * SECOND);

        assertThat(room.floor().speaker()).isEmpty();
        assertThat(stage.played).as("her token is void, even with the floor").hasSize(played);
    }

    private static Floor floorOf(List<Answer<RoomInfo>> answers) {
        assertThat(answers).singleElement().isInstanceOf(Answer.Ok.class);
        return ((Answer.Ok<RoomInfo>) answers.getFirst()).value().floor();
    }
}
