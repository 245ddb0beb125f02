package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.system.fencing.Stage.Harm;
import org.junit.jupiter.api.Test;

/** A speaker whose frames are nearly too old when they reach the brokers costs no other room anything. */
class LateSpeakerTest {
    private final Stage stage = new Stage(1, 1);

    @Test
    void leavesAQuietRoomOfTheSameBrokersFed() {
        stage.hush("ann");
        Harm inFarCell = (from, to, _) -> (from.startsWith("broker") && to.startsWith("cell"))
                        || (from.startsWith("cell") && to.startsWith("broker"))
                ? 40 * MS
                : 0;
        stage.harm(inFarCell);
        stage.cluster.ok(new Write.CreateRoom("slow"));
        stage.cluster.ok(new Write.GrantFloor("slow", "dan"));
        listen("slow");
        ListenerMachine seated = listen(ROOM);
        SimProcess process = stage.cluster.client();
        SpeakerMachine dan = process.run(new SpeakerMachine(
                process,
                stage.cluster.relay(),
                stage.cluster.token("dan", "slow", Claims.Access.SPEAKER),
                SpeakerOptions.DEFAULT,
                new SpeakerEvents() {}));
        stage.world.runFor(2 * SECOND);

        for (int frame = 0; frame < 100; frame++) {
            process.post(() -> dan.send(new byte[40], 20_000, process.nowNs() - 370 * MS));
            stage.world.runFor(20 * MS);
            assertThat(seated.state()).isEqualTo(ListenerState.LISTENING);
        }
        assertThat(stage.cluster.node("cell-1-bridge-a1").counter("dropped_total:too_old_on_lane_a"))
                .isGreaterThan(90);
    }

    private ListenerMachine listen(String room) {
        SimProcess process = stage.cluster.client();
        String token = stage.cluster.token("eve", room, Claims.Access.LISTENER);
        return process.run(
                new ListenerMachine(process, stage.cluster.relay(), token, ListenerOptions.DEFAULT, _ -> {}));
    }
}
