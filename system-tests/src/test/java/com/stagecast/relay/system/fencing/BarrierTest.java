package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.FAR;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Hand-offs in a cluster of three cells while things fail. In none may a fenced frame be played. */
class BarrierTest {
    private final Stage stage = new Stage(3, 1);

    @AfterEach
    void playedNoFencedFrame() {
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void letsTheHolderTalkOnWhileAPausedBrokerIsDeposed() {
        stage.pause("broker-a1");

        stage.grant("bob");
        stage.world.runFor(SECOND);
        stage.resume("broker-a1"); // with a backlog of Ann's frames
        stage.world.runFor(SECOND);

        assertThat(stage.turns(FAR)).containsExactly("ann", "bob");
        assertThat(stage.longestGapNs("cell-1")).isLessThan(500 * MS);
    }

    @Test
    void waitsOutTheLeaseOfABrokerThatIsCutOffWithTheOldHolder() {
        stage.isolate("cell-1", "broker-a1", "ann");

        stage.begin(new Write.RevokeFloor(ROOM)); // which does not depose the broker first
        stage.world.runFor(20 * MS);
        stage.grant("bob");
        stage.world.runFor(2 * SECOND);

        assertThat(stage.turns("cell-1")).containsExactly("ann");
        assertThat(stage.turns("cell-2")).containsExactly("ann", "bob");
    }

    @Test
    void staysPendingWhileMostCellsAreWithTheOldHolder() {
        stage.isolate("cell-1", "cell-2", "broker-a1", "ann");

        assertPending("bob");
        assertThat(stage.longestGapNs("cell-1")).isLessThan(500 * MS);

        stage.heal();
        assertHeard("bob", "cell-1");
    }

    @Test
    void passesWhileAMinorityOfCellsIsCutOffFromTheOldHolder() {
        stage.isolate("cell-1");

        assertThat(stage.grant("bob")).isLessThan(500 * MS);

        stage.heal();
        assertHeard("bob", "cell-1");
    }

    @Test
    void doesNotTakeABrokersWordBeforeTheCellsSinceItMayRestartAndForget() {
        stage.isolate("cell-1", "cell-2", "broker-b2", "ann");
        assertPending("bob");

        stage.isolate("cell-1", "cell-2", "broker-b2", "ann", "broker-a1");
        stage.restart("broker-a1");

        assertHeard("ann", "cell-1"); // from the spare's stale catalog, on the cells' lease
    }

    @Test
    void keepsARevocationPendingForTheSameReason() {
        stage.isolate("cell-1", "cell-2", "broker-b2", "ann");
        stage.begin(new Write.RevokeFloor(ROOM));
        stage.world.runFor(3 * SECOND);

        stage.isolate("cell-1", "cell-2", "broker-b2", "ann", "broker-a1");
        stage.restart("broker-a1");

        assertHeard("ann", "cell-1");
        assertThat(stage.cluster.ok(new Read.GetRoom(ROOM)).floor().pending()).isTrue();
    }

    @Test
    void givesNoVoteToABridgeThatRestartedAndForgot() {
        stage.isolate("cell-1", "broker-b2", "ann");
        stage.grant("bob");

        stage.isolate("cell-1", "broker-b2", "ann", "broker-a1", "cell-2-bridge-a1");
        stage.restart("broker-a1");
        stage.restart("cell-2-bridge-a1");
        stage.world.runFor(5 * SECOND);

        assertThat(stage.cluster.node("broker-a1").counter("dropped_total:no_lease"))
                .isPositive();
        assertThat(stage.turns("cell-3")).containsExactly("ann", "bob");
    }

    @Test
    void countsTheFramesThatABrokerAdmittedBeforeItRestarted() {
        stage.kill("broker-b1");
        stage.kill("broker-b2");
        stage.world.runFor(8 * SECOND);

        stage.restart("broker-a1");
        stage.cluster.ok(new Write.RevokeFloor(ROOM));
        int played = stage.played.size();
        stage.world.runFor(SECOND);

        assertThat(stage.played).hasSize(played);
    }

    @Test
    void feedsNoOldFrameToACellThatSubscribesLate() {
        stage.cluster.ok(new Write.AssignCells(ROOM, List.of("cell-2", "cell-3")));
        stage.world.runFor(8 * SECOND);
        stage.cluster.ok(new Write.AssignCells(ROOM, List.of()));
        stage.world.runFor(100 * MS);
        stage.isolate("cell-1", "broker-a1", "ann", "latecomer");

        stage.listen("latecomer", "cell-1");
        stage.begin(new Write.RevokeFloor(ROOM));
        stage.world.runFor(20 * MS);
        stage.grant("bob");
        stage.world.runFor(2 * SECOND);

        assertThat(stage.turns("latecomer")).containsExactly("ann");
        assertThat(stage.turns("cell-2")).containsExactly("ann", "bob");
    }

    @Test
    void grantsNoLeaseFromALeaderThatWakesAfterItWasReplaced() {
        String leader = stage.leader();
        stage.pause(leader);
        stage.isolate(leader, "cell-1", "broker-a1", "ann");
        stage.grant("bob");
        assertHeard("bob", "cell-2");

        stage.resume(leader);
        stage.world.runFor(2 * SECOND);

        assertThat(stage.turns("cell-1")).containsExactly("ann");
    }

    @Test
    void redoesABarrierThatADeadLeaderBegan() {
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(100 * MS);

        stage.kill(stage.leader());

        assertThat(stage.await(each -> each.speaker().equals("bob"))).isLessThan(2 * SECOND);
    }

    @Test
    void stillBlocksTheVotersThatACutOffBrokerCountsOn() {
        stage.isolate("cell-1", "cell-2", "broker-a1", "ann");

        stage.cluster.ok(new Write.Drain(Write.Target.CELL, "cell-1", 60_000, true));
        stage.cluster.ok(new Write.RemoveCell("cell-1"));

        assertPending("bob");
        assertThat(stage.cluster.call(new Write.RemoveCell("cell-2"))).isInstanceOf(Answer.Failed.class);
        stage.heal();
        assertHeard("bob", "cell-2");
    }

    @Test
    void handsOffAgainOnceADeadCellIsRemoved() {
        stage.isolate("cell-1");
        stage.cluster.ok(new Write.RemoveCell("cell-1"));
        stage.world.runFor(SECOND);

        stage.isolate("cell-1", "cell-2"); // one of two is enough to block, where one of three was not

        assertThat(stage.grant("bob")).isLessThan(500 * MS);
    }

    @Test
    void givesANewCellItsVoteOnlyOnceItsBridgesAreUp() {
        var nodes = stage.cluster.layout().addCell();
        nodes.forEach(node -> stage.cluster.ok(new Write.PutNode(node)));
        stage.world.runFor(SECOND);
        assertThat(stage.cluster.ok(new Read.GetCluster()).cells().getLast().voters())
                .isEmpty();

        nodes.forEach(node -> stage.start(node.name()));
        stage.grant("bob");
        stage.world.runFor(3 * SECOND);

        assertThat(stage.cluster.ok(new Read.GetCluster()).cells().getLast().voters())
                .hasSize(2);
        assertThat(stage.grant("cat")).isLessThan(500 * MS);
    }

    @Test
    void usesNoLeaseThatCarriesAFenceWhichTheBrokerHasNotSeen() {
        stage.starve("broker-a1");
        stage.deafen("ann");

        stage.grant("bob");

        assertThat(stage.admittedInASecond("broker-a1")).isZero();
    }

    private void assertPending(String speaker) {
        assertThat(stage.cluster.call(new Write.GrantFloor(ROOM, speaker)))
                .isInstanceOfSatisfying(
                        Answer.Failed.class,
                        failed -> assertThat(failed.problem()).isEqualTo(Problem.BARRIER_PENDING));
        assertThat(stage.cluster.ok(new Read.GetRoom(ROOM)).floor().pending()).isTrue();
        assertThat(stage.played).noneMatch(each -> each.speaker().equals(speaker));
    }

    private void assertHeard(String speaker, String listener) {
        assertThat(stage.await(each ->
                        each.speaker().equals(speaker) && each.listener().equals(listener)))
                .isLessThan(10 * SECOND);
    }
}
