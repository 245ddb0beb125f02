package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Brokers whose threads have more work than time. */
class BusyBrokerTest {
    private static final int SMALL_ROOMS = 200;

    private final Stage stage = new Stage(1);
    private final int[] heardInSmallRooms = new int[SMALL_ROOMS];
    private long frameCostNs;

    @Test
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
            chargeForFrames(broker, broker.counter("frames_admitted_total"));
        }
        frameCostNs = 3 * SECOND / (50 * SMALL_ROOMS);

        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(3 * SECOND);
        frameCostNs = 0;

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
    void aThousandSpeakersAreToldOfANewBrokerOverSeveralTurns() {
        for (int i = 0; i < 1000; i++) {
            String token = stage.cluster.token("guest" + i, Stage.ROOM, Claims.Access.SPEAKER);
            stage.new Caster(token, SpeakerOptions.DEFAULT).talking = false;
            stage.run(MS);
        }
        stage.run(2 * SECOND);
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

    private void openSmallRoom(int number) {
        String room = "small" + number;
        stage.cluster.ok(new Write.CreateRoom(room));
        stage.cluster.ok(new Write.GrantFloor(room, "host"));
        stage.listen("guest", room, _ -> heardInSmallRooms[number]++);
        var _ = stage.new Caster(stage.cluster.token("host", room, Claims.Access.SPEAKER), SpeakerOptions.DEFAULT);
    }

    /** Opening, judging and passing on a frame is far dearer than taking it from the socket. */
    private void chargeForFrames(SimNode broker, long charged) {
        long admitted = broker.counter("frames_admitted_total");
        broker.process().spend((admitted - charged) * frameCostNs);
        stage.cluster.world().after(MS / 10, () -> chargeForFrames(broker, admitted));
    }
}
