package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Brokers with so many speakers that they let the quiet ones rest. */
class CrowdedBrokerTest {
    private final Stage stage = new Stage(6);
    private final List<Stage.Caster> guests =
            IntStream.range(0, 260).mapToObj(this::guest).toList();

    @Test
    void aQuietSpeakerSendsAFifthAsMuchAndKeepsBothLanes() {
        stage.run(2 * SECOND);
        Stage.Caster guest = guests.getFirst();
        int[] sent = {0};
        stage.lost = (from, _) -> {
            sent[0] += from.equals(guest.device.address()) ? 1 : 0;
            return false;
        };
        for (int i = 0; i < 50; i++) {
            stage.run(100 * MS);
            assertThat(guests).allMatch(each -> each.lanes == 2);
        }

        assertThat(sent[0]).as("a ping and a clock a second, for each lane").isBetween(16, 24);
    }

    @Test
    void aGrantThatIsLostOnBothLanesIsRepeatedBeforeTheNextPing() {
        stage.run(2 * SECOND);
        for (int i = 0; i < 5; i++) {
            Stage.Caster guest = guests.get(i);
            stage.lost = (_, to) -> to.equals(guest.device.address());
            stage.cluster.ok(new Write.GrantFloor(Stage.ROOM, "guest" + i));
            stage.run(20 * MS);
            assertThat(guest.machine.grant()).isZero();
            stage.lost = (_, _) -> false;
            stage.run(220 * MS);

            assertThat(guest.machine.grant()).isPositive();
        }
    }

    @Test
    void aRestingHolderIsHeardFromHerFirstFrameAndGetsBackToARestartedBroker() {
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        ann.talking = false;
        stage.run(3 * SECOND);
        stage.cluster.fleet().kill(stage.broker(Lane.A));
        stage.cluster.fleet().start(stage.broker(Lane.A));
        stage.run(4 * SECOND);
        assertThat(ann.lanes).isEqualTo(2);

        stage.cluster.fleet().kill(stage.broker(Lane.B));
        ann.talking = true;
        stage.run(SECOND);

        assertThat(stage.finish(ann)).hasSizeGreaterThan(45).isEqualTo(ann.sent);
    }

    @Test
    void aBackupDoesNotTakeARestingSourceForDeadButFollowsItAtOnceWhenItIs() {
        Stage.Caster main = stage.ann(SpeakerOptions.DEFAULT);
        main.talking = false;
        stage.run(3 * SECOND);
        Stage.Caster backup = stage.ann(new SpeakerOptions(0, true));
        stage.run(3 * SECOND);
        assertThat(backup.sent).isEmpty();
        assertThat(main.ended).isNull();

        main.device.kill();
        stage.run(400 * MS);

        assertThat(backup.sent).isNotEmpty();
    }

    @Test
    void aHolderSendsEachLaneHalfAsManyDatagramsAndNoFrameWaits() {
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(2 * SECOND);

        assertThat(datagramsInASecond(ann)).isBetween(50, 56);
        assertThat(stage.finish(ann)).isEqualTo(ann.sent);
        assertThat(stage.heard.subList(50, stage.heard.size()))
                .isNotEmpty()
                .allMatch(frame -> frame.playedNs() - frame.capturedNs() < 15 * MS);
    }

    @Test
    void oneLaneAloneBringsEveryFrameOfAHolderWhoseUplinkLosesSome() {
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(2 * SECOND);
        Address laneB = stage.broker(Lane.B).addressOf(Role.BROKER);
        int[] sent = {0};
        stage.lost = (from, to) -> from.equals(ann.device.address()) && (to.equals(laneB) || ++sent[0] % 7 == 0);
        stage.run(3 * SECOND);

        assertThat(stage.finish(ann)).hasSizeGreaterThan(200).isEqualTo(ann.sent);
    }

    @Test
    void aMainRoomsHolderSendsEveryDatagramToBothLanes() {
        for (SimNode broker : stage.cluster.nodes(Role.BROKER)) {
            if (broker.node().spare()) {
                stage.cluster.fleet().kill(broker.node());
            }
        }
        stage.cluster.ok(new Write.CreateRoom("semi", Tier.MAIN));
        stage.cluster.ok(new Write.GrantFloor("semi", "cy"));
        Stage.Caster cy =
                stage.new Caster(stage.cluster.token("cy", "semi", Claims.Access.SPEAKER), SpeakerOptions.DEFAULT);
        stage.run(2 * SECOND);

        assertThat(datagramsInASecond(cy)).isGreaterThanOrEqualTo(100);
    }

    private int datagramsInASecond(Stage.Caster caster) {
        int[] sent = {0};
        stage.lost = (from, _) -> {
            sent[0] += from.equals(caster.device.address()) ? 1 : 0;
            return false;
        };
        stage.run(SECOND);
        return sent[0];
    }

    private Stage.Caster guest(int number) {
        String token = stage.cluster.token("guest" + number, Stage.ROOM, Claims.Access.SPEAKER);
        Stage.Caster guest = stage.new Caster(token, SpeakerOptions.DEFAULT);
        guest.talking = false;
        return guest;
    }
}
