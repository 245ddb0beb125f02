package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.system.fencing.Stage.Harm;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both brokers have promised a deadline, and then hear no more from the registry. */
class HoldoverTest {
    private static final Harm REGISTRY_UNHEARD =
            (from, to, _) -> from.startsWith("registry") && !to.startsWith("registry") ? Harm.LOST : 0;

    @ParameterizedTest
    @EnumSource
    void keepsTheHolderOnAirAndTheGrantPendingUntilTheRegistryIsBack(RoomInfo.Handoff handoff) {
        Stage stage = new Stage(3, 1, handoff);
        List<Answer<RoomInfo>> answers = grantUpToThePromises(stage);
        stage.world.runFor(2 * SECOND);
        assertThat(stage.cluster.node("broker-a1").counter("holdovers_total")).isPositive();
        assertThat(stage.turns("cell-1")).containsExactly("ann");
        assertThat(answers).isEmpty();

        stage.harm(Harm.NONE);
        assertThat(stage.world.runUntil(() -> !answers.isEmpty(), 2 * SECOND)).isTrue();
        long answeredNs = stage.world.nowNs();
        stage.world.runFor(SECOND);

        assertThat(answers).singleElement().isInstanceOf(Answer.Ok.class);
        assertThat(stage.turns(Stage.FAR)).containsExactly("ann", "bob");
        assertThat(stage.longestGapNs(Stage.FAR)).isLessThan(500 * MS);
        if (handoff == RoomInfo.Handoff.BARRIER) {
            assertThat(stage.played).noneMatch(each -> each.speaker().equals("ann") && each.atNs() >= answeredNs);
            assertThat(stage.longestGapNs("cell-1")).isLessThan(200 * MS);
            assertThat(stage.fencedFrames()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsNoSuccessorWhileABrokerBeyondACutMayCarryTheHolder(boolean theOtherRestarts) {
        Stage stage = new Stage(3, 1);
        List<Answer<RoomInfo>> answers = grantUpToThePromises(stage);
        stage.world.runFor(600 * MS);

        stage.starve("broker-a1");
        stage.harm(Harm.NONE);
        if (theOtherRestarts) {
            stage.restart("broker-b1");
            stage.speak("bob"); // who would otherwise dial it again only when all is over
        }
        assertThat(stage.world.runUntil(() -> !answers.isEmpty(), 2 * SECOND)).isTrue();
        long answeredNs = stage.world.nowNs();
        stage.world.runFor(2 * SECOND);

        assertThat(stage.played).noneMatch(each -> each.speaker().equals("ann") && each.atNs() >= answeredNs);
        assertThat(stage.turns("cell-1")).containsExactly("ann", "bob");
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void brokersThatAreFarApartAskInTimeToKeepTheHolderOnAir() {
        Stage stage = new Stage(3, 1);
        Harm apart = (from, to, _) -> from.startsWith("broker") && to.startsWith("broker") ? 110 * MS : 0;
        stage.harm(apart);
        stage.world.runFor(10 * SECOND);
        grantUpToThePromises(stage, apart);
        stage.world.runFor(2 * SECOND);

        assertThat(stage.turns("cell-1")).containsExactly("ann");
        assertThat(stage.longestGapNs("cell-1")).isLessThan(60 * MS);
    }

    @Test
    void staysUnder500MsWhenABrokerIsLostWhileTheRegistryIsUnheard() {
        Stage stage = new Stage(3, 1);
        grantUpToThePromises(stage);
        stage.world.runFor(100 * MS);
        stage.kill("broker-b1");
        stage.world.runFor(2 * SECOND);

        assertThat(stage.longestGapNs("cell-1"))
                .as("with neither the registry nor the other broker")
                .isLessThan(500 * MS);
    }

    /** The other members are kept from electing, so it holds however long an election takes. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    @Slow
    void staysUnder200MsWheneverTheLeadersMachineIsLostWithItsBroker(int cells) {
        for (long atNs = 0; atNs < 18 * MS; atNs += MS) {
            Stage stage = new Stage(Scale.of(cells, 3, 100), 1, RoomInfo.Handoff.BARRIER);
            String broker = leadBesideABroker(stage);
            stage.delay(broker, 3 * MS);
            stage.begin(new Write.GrantFloor(Stage.ROOM, "bob"));
            stage.world.runFor(atNs);
            List.of(stage.leader(), broker).forEach(stage::kill);
            stage.stopElections();
            stage.world.runFor(2 * SECOND);

            String when = "lost %d ms after the call".formatted(atNs / MS);
            assertThat(stage.leaders()).isEmpty();
            assertThat(stage.longestGapNs("cell-1")).as(when).isLessThan(200 * MS);
            assertThat(stage.fencedFrames()).as(when).isEmpty();
        }
    }

    /** The lost broker's word overtakes the notice that it is about, and the wait reaches only the other broker. */
    @Test
    void staysUnder200MsWhenTheLeadersWholeMachineIsLostAndTheOtherBrokerGotTheNoticeLate() {
        Stage stage = new Stage(Scale.of(1, 3, 100), 1, RoomInfo.Handoff.BARRIER);
        String lost = leadBesideABroker(stage);
        String other = lost.equals("broker-a1") ? "broker-b1" : "broker-a1";
        List<String> machine = stage.catalog().nodes().stream()
                .filter(node -> node.machine().equals(stage.catalog().node(lost).machine()))
                .map(Node::name)
                .toList();
        stage.starve(other);
        stage.begin(new Write.GrantFloor(Stage.ROOM, "bob"));
        stage.world.runFor(15 * MS);
        stage.starve("nobody");
        stage.deafen(lost);
        Catalog others = stage.cluster.node(other).machine(Broker.class).catalog();
        assertThat(stage.world.runUntil(() -> others.room(Stage.ROOM).notice().isScheduled(), 200 * MS))
                .isTrue();

        machine.forEach(stage::kill);
        stage.stopElections();
        stage.harm(REGISTRY_UNHEARD); // real members learn that the wait is committed only from their next leader
        stage.world.runFor(2 * SECOND);

        assertThat(stage.turns("cell-1")).containsExactly("ann", "bob");
        assertThat(stage.longestGapNs("cell-1")).isLessThan(200 * MS);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    @Test
    void bringsBackAHolderWhoWasQuietWhenTheBrokersPromised() {
        Stage stage = new Stage(3, 1);
        stage.hush("ann");
        stage.world.runFor(SECOND);
        grantUpToThePromises(stage);
        stage.world.runFor(SECOND);

        stage.unhush("ann");

        assertThat(stage.await(each -> each.speaker().equals("ann"))).isLessThan(200 * MS);
    }

    /** One broker has the wait, and nobody is left to say that the other has stopped holding over. */
    @Test
    @KnownIssue("with neither the registry nor the other broker")
    void staysUnder500MsWhenABrokerIsLostWithEveryMemberAsTheWaitComes() {
        Stage stage = new Stage(3, 1);
        assertOutlastsTheLossOfEveryMemberWith(
                leadBesideABroker(stage).equals("broker-a1") ? "broker-b1" : "broker-a1", stage);
    }

    /** They may be behind a cut, and carrying the holder on. */
    @Test
    @KnownIssue("with neither the other broker nor its voters")
    void staysUnder500MsWhenABrokerIsLostWithMostOfItsVotersAfterItsPromise() {
        Stage stage = new Stage(3, 1);
        String lane = leadBesideABroker(stage).equals("broker-a1") ? "b1" : "a1";
        List<String> lost = List.of("broker-" + lane, "cell-2-bridge-" + lane, "cell-3-bridge-" + lane);
        lost.forEach(node -> stage.delay(node, 10 * MS));
        stage.begin(new Write.GrantFloor(Stage.ROOM, "bob"));
        stage.world.runUntil(() -> stage.catalog().room(Stage.ROOM).notice().isScheduled(), SECOND);

        lost.forEach(stage::kill);
        stage.world.runFor(2 * SECOND);

        assertThat(stage.longestGapNs("cell-1"))
                .as("with neither the other broker nor its voters")
                .isLessThan(500 * MS);
    }

    @Test
    void needsNoMemberToSpeakForABrokerOnTheLeadersMachine() {
        Stage stage = new Stage(3, 1);
        assertOutlastsTheLossOfEveryMemberWith(leadBesideABroker(stage), stage);
    }

    private static void assertOutlastsTheLossOfEveryMemberWith(String lost, Stage stage) {
        stage.delay(lost, 10 * MS);
        stage.begin(new Write.GrantFloor(Stage.ROOM, "bob"));
        stage.world.runUntil(() -> stage.catalog().room(Stage.ROOM).notice().isScheduled(), SECOND);
        stage.world.runFor(8 * MS);

        stage.kill(lost);
        stage.killRegistry();
        stage.world.runFor(2 * SECOND);

        assertThat(stage.longestGapNs("cell-1"))
                .as("with neither the registry nor the other broker")
                .isLessThan(500 * MS);
    }

    /** Lane B hears nothing of the wait, and its voters go on renewing its lease. */
    @Test
    void startsNoSuccessorWhileTheOtherLanesVotersLackTheWait() {
        Stage stage = new Stage(3, 1);
        List<Answer<RoomInfo>> answers = grantUpToThePromises(stage);
        stage.world.runFor(600 * MS);
        stage.harm((from, to, _) ->
                to.matches(".*-b\\d") && from.matches("registry.*|broker-a.*|.*directory.*") ? Harm.LOST : 0);
        stage.world.runFor(1500 * MS);

        assertThat(answers).isEmpty();
        assertThat(stage.turns("cell-1")).containsExactly("ann");
        stage.harm(Harm.NONE);
        stage.world.runFor(2 * SECOND);
        assertThat(stage.turns("cell-1")).containsExactly("ann", "bob");
        assertThat(stage.longestGapNs("cell-1")).isLessThan(200 * MS);
        assertThat(stage.fencedFrames()).isEmpty();
    }

    private static String leadBesideABroker(Stage stage) {
        while (true) {
            String leader = stage.leader();
            for (String broker : List.of("broker-a1", "broker-b1")) {
                if (stage.catalog()
                        .node(broker)
                        .machine()
                        .equals(stage.catalog().node(leader).machine())) {
                    return broker;
                }
            }
            stage.kill(leader);
            stage.world.runFor(1500 * MS);
            stage.start(leader);
            stage.world.runFor(2 * SECOND);
            assertThat(stage.world.nowNs()).isLessThan(100 * SECOND);
        }
    }

    private static List<Answer<RoomInfo>> grantUpToThePromises(Stage stage) {
        return grantUpToThePromises(stage, Harm.NONE);
    }

    /** The registry gets the promises and commits the wait, but nobody hears of that. */
    private static List<Answer<RoomInfo>> grantUpToThePromises(Stage stage, Harm besides) {
        boolean[] scheduled = {false};
        stage.harm((from, to, bytes) -> {
            scheduled[0] |= stage.cluster.nodes(Role.REGISTRY).stream()
                    .map(member -> member.machine(Registry.class).catalog().room(Stage.ROOM))
                    .anyMatch(
                            room -> room.notice().isScheduled() || room.floor().isHeldBy("bob"));
            return scheduled[0] && REGISTRY_UNHEARD.delayNs(from, to, bytes) == Harm.LOST
                    ? Harm.LOST
                    : besides.delayNs(from, to, bytes);
        });
        return stage.begin(new Write.GrantFloor(Stage.ROOM, "bob"));
    }
}
