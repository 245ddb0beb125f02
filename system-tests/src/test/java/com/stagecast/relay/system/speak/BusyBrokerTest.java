package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.media.stream.Homecoming;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Brokers whose threads have more work than time. */
class BusyBrokerTest {
    private static final int SMALL_ROOMS = 200;

    private final Stage stage = new Stage(1);
    private final int[] heardInSmallRooms = new int[SMALL_ROOMS];

    @Test
    @Slow
    void smallRoomsGiveWayToALargeOneAndComeBack() {
        for (int i = 0; i < 30; i++) {
            stage.listen("fan" + i, Stage.ROOM, _ -> {});
        }
        for (int i = 0; i < SMALL_ROOMS; i++) {
            openSmallRoom(i);
        }
        stage.run(2 * SECOND);
        var brokers = List.of(stage.broker(Lane.A), stage.broker(Lane.B));
        for (SimNode broker : stage.cluster.nodes(Role.BROKER)) {
            broker.process().setDatagramCostNs(10_000);
        }
        setFrameCostNs(3 * SECOND / (50 * SMALL_ROOMS));

        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(3 * SECOND);
        setFrameCostNs(0);

        assertThat(stage.finish(ann)).hasSizeGreaterThan(130).isEqualTo(ann.sent);
        assertThat(stage.longestGapMs()).isLessThanOrEqualTo(500);
        assertThat(List.of(stage.broker(Lane.A), stage.broker(Lane.B))).isEqualTo(brokers);
        int[] before = heardInSmallRooms.clone();
        stage.run(SECOND);
        for (int i = 0; i < SMALL_ROOMS; i++) {
            assertThat(heardInSmallRooms[i] - before[i]).isGreaterThanOrEqualTo(49);
        }
    }

    @Test
    @Slow
    void noRoomIsShedFromABacklogThatIsMostlyIdleSpeakers() {
        stage.listen("fan", Stage.ROOM, _ -> {});
        openSmallRoom(0);
        seatGuests(1500);
        List<SimProcess> brokers =
                stage.cluster.nodes(Role.BROKER).stream().map(SimNode::process).toList();
        brokers.forEach(broker -> broker.setDatagramCostNs(5_000));
        int before = heardInSmallRooms[0];

        brokers.forEach(SimProcess::pause);
        stage.run(300 * MS);
        brokers.forEach(SimProcess::resume);
        stage.run(700 * MS);

        assertThat(heardInSmallRooms[0] - before).isGreaterThanOrEqualTo(49);
    }

    @Test
    @Slow
    void aThousandSpeakersAreToldOfANewBrokerOverSeveralTurns() {
        seatGuests(1000);
        Address survivor = stage.broker(Lane.B).addressOf(Role.BROKER);
        Map<Long, Integer> sentAtOnce = new HashMap<>();
        stage.lost = (from, _) -> {
            sentAtOnce.merge(stage.now(), from.equals(survivor) ? 1 : 0, Integer::sum);
            return false;
        };

        stage.cluster.fleet().kill(stage.broker(Lane.A));
        stage.run(3 * SECOND);

        assertThat(Collections.max(sentAtOnce.values())).isBetween(200, 600);
    }

    @Test
    @Slow
    void aSpareHasLetInThousandsOfSpeakersByTheTimeThatItGetsTheSlot() {
        List<Stage.Caster> guests = seatGuests(3000);
        stage.cluster.nodes(Role.BROKER).forEach(broker -> broker.process().setWorkNs(100_000));
        Node dead = stage.broker(Lane.A);
        Address spare = stage.cluster.node("broker-a2").process().address();
        stage.delayNs = (from, to) -> from.equals(spare) || to.equals(spare) ? 10 * MS : MS;

        stage.cluster.fleet().kill(dead);
        stage.run(2 * SECOND);

        assertThat(guests.stream().filter(guest -> guest.lanes < 2).count()).isZero();
    }

    @Test
    void aHandOffIsNoNewsToTheRoomsOtherSpeakers() {
        List<Stage.Caster> guests = seatGuests(300);
        Set<Address> bystanders =
                guests.stream().skip(1).map(guest -> guest.device.address()).collect(toSet());
        int[] sent = {0};
        stage.lost = (_, to) -> {
            sent[0] += bystanders.contains(to) ? 1 : 0;
            return false;
        };

        stage.cluster.ok(new Write.GrantFloor(Stage.ROOM, "guest0"));
        long handOffNs = stage.now();
        stage.run(2 * MS);
        assertThat(guests.getFirst().machine.grant()).isPositive();
        stage.run(handOffNs + 900 * MS - stage.now());

        assertThat(sent[0]).as("at most two pings on each lane").isLessThanOrEqualTo(2 * 2 * bystanders.size());
    }

    @Test
    @Slow
    void aRestartedBrokerIsNotReadyWhileItTurnsSpeakersAway() {
        List<Stage.Caster> guests = seatGuests(600);
        Node node = stage.broker(Lane.A);
        stage.cluster.fleet().kill(node);
        stage.cluster.fleet().start(node);
        SimNode broker = stage.cluster.node(node.name());
        broker.process().setWorkNs(3 * MS);

        stage.cluster.world().runUntil(() -> broker.counter(Homecoming.GAUGE) > 0, 10 * SECOND);

        assertThat(broker.counter(Homecoming.GAUGE)).isOne();
        assertThat(guests.stream().filter(guest -> guest.lanes < 2).count()).isZero();
    }

    private List<Stage.Caster> seatGuests(int count) {
        List<Stage.Caster> guests = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            String token = stage.cluster.token("guest" + i, Stage.ROOM, Claims.Access.SPEAKER);
            guests.add(stage.new Caster(token, SpeakerOptions.DEFAULT));
            guests.getLast().talking = false;
            stage.run(MS);
        }
        stage.run(2 * SECOND);
        return guests;
    }

    private void openSmallRoom(int number) {
        String room = "small" + number;
        stage.cluster.ok(new Write.CreateRoom(room));
        stage.cluster.ok(new Write.GrantFloor(room, "host"));
        stage.listen("guest", room, _ -> heardInSmallRooms[number]++);
        var _ = stage.new Caster(stage.cluster.token("host", room, Claims.Access.SPEAKER), SpeakerOptions.DEFAULT);
    }

    /** Opening, judging and passing on a frame is far dearer than taking it from the socket. */
    private void setFrameCostNs(long eachNs) {
        stage.cluster.nodes(Role.BROKER).forEach(broker -> broker.process().setCostNs("frames_admitted_total", eachNs));
    }
}
