package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Brokers that read their speakers on four threads beside the hub. */
class BrokerThreadsTest {
    private final Stage stage = new Stage(1, Scale.of(2, 2, 100).with(new Servers(List.of(), 0, 0, 4)));
    private final Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);

    @Test
    void oneLaneBringsEveryFrameOnceThoughTheUplinkLosesAndReorders() {
        stage.run(SECOND);
        Address laneB = stage.broker(Lane.B).addressOf(Role.BROKER);
        Random random = new Random(1);
        stage.lost = (from, to) ->
                from.equals(ann.device.address()) && (to.equals(laneB) || stage.now() % (500 * MS) < 70 * MS);
        stage.delayNs = (from, _) -> from.equals(ann.device.address()) ? random.nextLong(MS, 30 * MS) : MS;
        stage.run(5 * SECOND);
        stage.lost = (_, _) -> false;
        stage.run(SECOND);

        assertThat(stage.finish(ann)).isEqualTo(ann.sent);
        assertThat(admitted(Lane.A)).isEqualTo(ann.sent.size());
    }

    @Test
    void audioGoesOnThroughPingsAndLossesWhileTheHubStandsStill() {
        stage.run(2 * SECOND);
        long startNs = stage.now();
        stage.lost = (from, _) -> from.equals(ann.device.address()) && stage.now() < startNs + 70 * MS;
        SimProcess broker = stage.cluster.node(stage.broker(Lane.A).name()).process();
        long before = admitted(Lane.A);

        broker.pause();
        broker.branches().forEach(SimProcess::resume);
        stage.run(500 * MS);

        assertThat(admitted(Lane.A) - before).isGreaterThan(20);
    }

    @Test
    void aHolderWhoNeverPingsIsCutOffByARevocation() {
        sendOnlyAudio();

        stage.cluster.ok(new Write.RevokeFloor(Stage.ROOM));

        int heard = stage.heard.size();
        stage.run(SECOND);
        assertThat(stage.heard).hasSize(heard);
    }

    @Test
    void aHolderWhoNeverPingsIsCutOffByTheEndOfTheLease() {
        sendOnlyAudio();
        SimNode broker = stage.cluster.node(stage.broker(Lane.A).name());
        stage.lost = stage.lost.or(
                (from, to) -> to.equals(broker.process().address()) && !from.equals(ann.device.address()));

        stage.run(Timing.BROKER_LEASE_NS);

        long admitted = broker.counter("frames_admitted_total");
        stage.run(SECOND);
        assertThat(broker.counter("frames_admitted_total")).isEqualTo(admitted);
    }

    @Test
    void aHolderWhoNeverPingsIsCutOffByTheLossOfTheSlot() {
        sendOnlyAudio();
        SimNode broker = stage.cluster.node(stage.broker(Lane.A).name());

        stage.cluster.ok(new Write.Drain(Write.Target.NODE, broker.node().name(), 1000));
        stage.run(3 * SECOND);

        long admitted = broker.counter("frames_admitted_total");
        stage.run(500 * MS);
        assertThat(broker.counter("frames_admitted_total")).isEqualTo(admitted);
    }

    /** Any other message would take her connection to the hub, which judges it afresh. */
    private void sendOnlyAudio() {
        stage.run(2 * SECOND);
        stage.cluster.world().setNetwork((from, to, datagram, arrive) -> {
            boolean isHerPing = from.equals(ann.device.address()) && datagram.length < 200;
            if (!isHerPing && !to.equals(ann.device.address()) && !stage.lost.test(from, to)) {
                arrive.accept(MS);
            }
        });
        int heard = stage.heard.size();
        stage.run(SECOND);
        assertThat(stage.heard).hasSize(heard + 50);
    }

    private long admitted(Lane lane) {
        return stage.cluster.node(stage.broker(lane).name()).counter("frames_admitted_total");
    }
}
