package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.FAR;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.system.fencing.Stage.Harm;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder under notice talks on for as long as the hand-off cannot finish, and for no longer. */
class NoticeTest {
    private final Stage stage = new Stage(3, 1);

    @AfterEach
    void playedNoFencedFrame() {
        assertThat(stage.fencedFrames()).isEmpty();
    }

    /** The whole registry is cut off, so that no other leader can help. */
    @ParameterizedTest
    @ValueSource(strings = {"from the cells", "deaf to the cells", "from the brokers", "deaf to the brokers"})
    void leavesTheHolderOnTheAirWhileTheRegistryIsCutOff(String cut) {
        String others = cut.endsWith("cells") ? "cell" : "broker";
        stage.harm(
                cut.startsWith("from")
                        ? Harm.between("registry", others)
                        : (from, to, _) -> from.startsWith(others) && to.startsWith("registry") ? Harm.LOST : 0);

        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(8 * SECOND);
        assertThat(stage.turns("cell-1")).containsExactly("ann");
        stage.harm(Harm.NONE);
        stage.world.runFor(4 * SECOND);

        assertThat(stage.turns(FAR)).containsExactly("ann", "bob");
        assertThat(stage.longestGapNs("cell-1")).isLessThan(200 * MS);
    }

    @Test
    void asksForNoPromiseWhileTheOtherBrokerDoesNotAnswer() {
        Stage halved = new Stage(3, 1);
        halved.kill("broker-b1");
        halved.begin(new Write.GrantFloor(Stage.ROOM, "bob"));
        halved.world.runFor(100 * MS);

        halved.killRegistry();
        halved.world.runFor(2 * SECOND);

        assertThat(halved.longestGapNs("cell-1")).isLessThan(100 * MS);
        assertThat(halved.longestGapNs(FAR))
                .as("the gap of a listener whom frames with a deadline reach too late")
                .isLessThan(100 * MS);
    }

    @Test
    void startsTheSuccessorOnTimeWithTheRegistryGone() {
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(30 * MS);

        stage.cluster
                .nodes(Role.REGISTRY)
                .forEach(member -> stage.kill(member.node().name()));
        stage.kill("broker-a1");
        stage.world.runFor(3 * SECOND);

        assertThat(stage.turns(FAR)).containsExactly("ann", "bob");
        assertThat(stage.longestGapNs("cell-1")).isLessThan(200 * MS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"revoke", "remove", "end"})
    void stillCutsAtOnce(String how) {
        stage.harm(Harm.between("registry", "cell"));
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(300 * MS);
        assertThat(stage.longestGapNs("cell-1")).isLessThan(100 * MS);

        Write<RoomInfo> write = switch (how) {
            case "revoke" -> new Write.RevokeFloor(ROOM);
            case "remove" -> new Write.RemoveParticipant(ROOM, "ann");
            default -> new Write.EndRoom(ROOM);
        };
        stage.begin(write);
        stage.world.runFor(20 * MS);

        assertThat(stage.admittedInASecond("broker-a1")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 100, 400, 415, 430})
    void answersARevocationInAHandOffOnlyWhenNothingMoreCanBePlayed(int afterMs) {
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(afterMs * MS);
        stage.isolate("broker-a1", "cell-1", "ann", "bob");

        stage.cluster.ok(new Write.RevokeFloor(ROOM));
        int played = stage.played.size();
        stage.world.runFor(2 * SECOND);

        assertThat(stage.played).hasSize(played);
    }

    @Test
    void takesNoWordOnTheNoticeForWordOnARevocation() {
        stage.harm(Harm.between("registry", "broker-b"));
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(50 * MS);
        stage.starve("broker-a1");
        stage.deafen("ann");
        stage.begin(new Write.RevokeFloor(ROOM));
        stage.world.runFor(20 * MS);
        stage.harm(Harm.NONE);

        stage.cluster.ok(new Write.RevokeFloor(ROOM));
        int played = stage.played.size();
        stage.world.runFor(2 * SECOND);

        assertThat(stage.played).hasSize(played);
    }

    @Test
    void holdsASecondSuccessorBehindTheFirstWhoStartsBeyondACut() {
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(100 * MS);
        stage.isolate("broker-a1", "cell-1", "bob");

        stage.grant("cat");
        stage.world.runFor(SECOND);

        assertThat(stage.turns("cell-1")).containsExactly("ann", "bob");
        assertThat(stage.turns("cell-2")).containsExactly("ann", "cat");
    }

    @Test
    void letsNobodyTalkOnThroughABrokerThatRestartedAndForgotItsPromise() {
        stage.isolate("broker-b2"); // a spare, from which it will get a catalog that is older than the notice
        stage.harm(Harm.between("broker-b2", "cell"));
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(100 * MS);

        stage.isolate("cell-1", "cell-2", "broker-b2", "ann", "broker-a1");
        stage.restart("broker-a1");
        stage.world.runFor(3 * SECOND);

        assertThat(stage.turns("cell-3")).containsExactly("ann", "bob");
        assertThat(stage.cluster.node("broker-a1").counter("leased")).isOne();
        assertThat(stage.cluster.node("broker-a1").counter("dropped_total:fenced"))
                .isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void givesTheHolderTheLaneOfABrokerThatCameDuringAPendingGrant(boolean restarted) {
        stage.harm(restarted ? Harm.between("registry", "cell") : Harm.between("registry", "broker-b"));
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(20 * MS);

        if (restarted) {
            stage.restart("broker-a1");
        } else {
            stage.cluster.ok(new Write.RemoveNode("broker-a1"));
            stage.world.runUntil(() -> stage.slot(Lane.A).broker().equals("broker-a2"), 3 * SECOND);
            stage.harm(Harm.between("registry", "cell"));
        }
        stage.world.runFor(2 * SECOND);
        stage.kill("broker-b1");
        stage.world.runFor(2 * SECOND);

        assertThat(stage.longestGapNs("cell-1")).isLessThan(200 * MS);
        stage.harm(Harm.NONE);
        stage.world.runFor(5 * SECOND);
        assertThat(stage.turns(FAR)).containsExactly("ann", "bob");
    }

    @Test
    void givesThatLaneToAHolderWhoWasOnceRemovedAndCameBack() {
        stage.cluster.ok(new Write.RemoveParticipant(ROOM, "cat"));
        stage.world.runFor(2 * SECOND);
        long datedMs = stage.cluster.wallMs() + Claims.LEEWAY_MS; // as good as a token from a minute later
        stage.speak("cat", stage.cluster.token(new Claims("cat", ROOM, Claims.Access.SPEAKER, datedMs, 2 * datedMs)));
        stage.grant("cat");
        stage.world.runFor(SECOND);
        stage.harm(Harm.between("registry", "cell"));
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(20 * MS);

        assertARestartedBrokerCarries("cat");
    }

    @Test
    void givesThatLaneToAHolderWhoseOwnHandOffTheLastLeaderLeftUnfinished() {
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(100 * MS);
        stage.harm(Harm.between("registry", "cell"));
        stage.begin(new Write.GrantFloor(ROOM, "cat"));
        stage.world.runFor(20 * MS);
        stage.kill(stage.leader());
        stage.world.runFor(2 * SECOND);

        assertARestartedBrokerCarries("bob");
    }

    private void assertARestartedBrokerCarries(String holder) {
        long sinceNs = stage.world.nowNs();
        stage.restart("broker-a1");
        stage.world.runFor(2 * SECOND);
        stage.kill("broker-b1");
        stage.world.runFor(2 * SECOND);

        assertThat(stage.longestGapNs("cell-1", sinceNs)).isLessThan(200 * MS);
        assertThat(stage.turns("cell-1")).endsWith(holder);
    }

    @Test
    void bringsNoRemovedHolderBackByGivingNoticeAgain() {
        stage.harm(Harm.between("registry", "cell"));
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(20 * MS);
        stage.deafen("ann");
        stage.begin(new Write.RemoveParticipant(ROOM, "ann"));
        stage.world.runFor(20 * MS);
        long version = stage.catalog().version();

        stage.kill(stage.leader());
        stage.world.runFor(2 * SECOND);

        assertThat(stage.catalog().version()).isEqualTo(version);
        assertThat(stage.admittedInASecond("broker-a1")).isZero();
    }

    /** The first time is before the brokers have made their deadlines final, and the second is after. */
    @ParameterizedTest
    @ValueSource(ints = {2, 50})
    void letsNoOtherLeaderMoveADeadline(int afterMs) {
        SimNode stale = stage.cluster.node(stage.leader().equals("registry-1") ? "registry-2" : "registry-1");
        stage.kill(stale.node().name());
        SimProcess process = stage.world.spawn(stale.node().addressOf(Role.REGISTRY));
        Mesh mesh = process.run(new Mesh(stale.context(process), Role.REGISTRY));
        stage.world.runFor(3 * SECOND);
        stage.deafen("ann");
        stage.begin(new Write.GrantFloor(ROOM, "bob"));
        stage.world.runFor(afterMs * MS);

        Room room = Objects.requireNonNull(stage.cluster
                .node(stage.leader())
                .machine(Registry.class)
                .catalog()
                .room(ROOM));
        Writer move =
                new FenceMessage.Close(room.id(), room.notice().fence(), 1, Long.MAX_VALUE / 2).write(new Writer());
        process.post(() -> mesh.links(Role.BROKER).forEach(broker -> broker.send(move)));
        stage.world.runFor(SECOND);

        assertThat(mesh.links(Role.BROKER)).isNotEmpty();
        assertThat(stage.turns(FAR)).containsExactly("ann", "bob");
    }
}
