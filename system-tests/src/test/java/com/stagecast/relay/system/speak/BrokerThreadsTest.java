package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Brokers that read their speakers on four threads beside the hub. */
class BrokerThreadsTest {
    private static final int GUESTS = 5000;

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
    void aHolderWhosePlayerHasAMonitorNeedsTheHubNoMoreThanBefore() {
        SimProcess player = stage.cluster.client();
        String token = stage.cluster.token("ann", Stage.ROOM, Claims.Access.SPEAKER);
        player.run(new SpeakerMachine(
                player, stage.cluster.relay(), token, SpeakerOptions.MONITOR, new SpeakerEvents() {}));
        stage.run(2 * SECOND);
        SimProcess broker = stage.cluster.node(stage.broker(Lane.A).name()).process();
        long before = admitted(Lane.A);

        broker.pause();
        broker.branches().forEach(SimProcess::resume);
        stage.run(500 * MS);

        assertThat(admitted(Lane.A) - before).isGreaterThan(20);
    }

    @Test
    void aHolderWhoHasDialledAgainNeedsTheHubNoMoreThanBefore() {
        stage.run(2 * SECOND);
        SimNode broker = stage.cluster.node(stage.broker(Lane.A).name());
        long[] deafSession = {0};
        stage.cluster.world().setNetwork((from, to, datagram, arrive) -> {
            boolean isToHer = from.equals(broker.process().address()) && to.equals(ann.device.address());
            long session = ByteBuffer.wrap(datagram).getLong(1);
            deafSession[0] = isToHer && deafSession[0] == 0 ? session : deafSession[0];
            if (!isToHer || session != deafSession[0]) {
                arrive.accept(MS);
            }
        });
        stage.run(2 * SECOND);
        assertThat(broker.counter("speakers")).isEqualTo(2);
        long before = admitted(Lane.A);

        broker.process().pause();
        broker.process().branches().forEach(SimProcess::resume);
        stage.run(500 * MS);

        assertThat(admitted(Lane.A) - before).isGreaterThan(20);
    }

    @Test
    @Slow
    void aMainRoomsFramesDoNotWaitBehindWhatOtherSpeakersSendTheHub() {
        stage.cluster.nodes(Role.BROKER).stream()
                .filter(broker -> broker.node().spare())
                .forEach(spare -> spare.process().pause());
        stage.run(SECOND);
        stage.cluster.ok(new Write.CreateRoom("semi", Tier.MAIN));
        stage.cluster.ok(new Write.GrantFloor("semi", "cy"));
        List<Long> agesNs = new ArrayList<>();
        stage.listen(
                "fan",
                "semi",
                frame -> agesNs.add(
                        stage.now() - ByteBuffer.wrap(frame.payload()).getLong(1)));
        Stage.Caster cy =
                stage.new Caster(stage.cluster.token("cy", "semi", Claims.Access.SPEAKER), SpeakerOptions.DEFAULT);
        cy.talking = false;
        overloadHubs();

        cy.talking = true;
        stage.run(2 * SECOND);

        var _ = stage.finish(cy);
        assertThat(agesNs).hasSize(100).allMatch(ageNs -> ageNs < 150 * MS);
    }

    @Test
    @Slow
    void aHolderWhoStartsToTalkWhileTheHubsAreOverloadedIsHeard() {
        ann.talking = false;
        overloadHubs();

        ann.talking = true;
        stage.run(2 * SECOND);

        assertThat(stage.finish(ann)).containsAll(ann.sent.subList(25, 100));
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

    /** Answering the guests' pings takes more than all of a hub's time. */
    private void overloadHubs() {
        for (int i = 0; i < GUESTS; i++) {
            String token = stage.cluster.token("guest" + i, Stage.ROOM, Claims.Access.SPEAKER);
            stage.new Caster(token, SpeakerOptions.DEFAULT).talking = false;
            stage.run(MS / 4);
        }
        stage.run(2 * SECOND);
        for (Lane lane : Lane.values()) {
            stage.cluster.node(stage.broker(lane).name()).process().setDatagramCostsNs(1200 * MS / GUESTS, 0);
        }
        stage.run(3 * SECOND);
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
