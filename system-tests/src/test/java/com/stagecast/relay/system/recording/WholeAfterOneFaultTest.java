package com.stagecast.relay.system.recording;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.recording.Taping.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.RecordingInfo.State;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.testing.KnownIssue;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One fault leaves a file whole, also where no frame's number proves that: in a silence, at a change of the floor and at the end. */
class WholeAfterOneFaultTest {
    enum Fault {
        BROKER_DIES,
        BRIDGES_DIE,
        BROKER_AND_BRIDGE_DIE,
        BROKER_IS_DRAINED
    }

    enum Sequel {
        HAND_OFF,
        REVOCATION,
        END,
        HOLDER_IS_AWAY
    }

    @ParameterizedTest
    @CsvSource({
        "3, BROKER_DIES, HAND_OFF",
        "3, BROKER_DIES, REVOCATION",
        "3, BROKER_DIES, END",
        "2, BROKER_DIES, HOLDER_IS_AWAY",
        "3, BROKER_DIES, HOLDER_IS_AWAY",
        "6, BROKER_DIES, HOLDER_IS_AWAY",
        "3, BRIDGES_DIE, HOLDER_IS_AWAY",
        "3, BROKER_IS_DRAINED, HAND_OFF",
        "3, BROKER_IS_DRAINED, HOLDER_IS_AWAY"
    })
    void theFileIsWhole(int cells, Fault fault, Sequel sequel) throws IOException {
        Taping taping = new Taping(1, 2, Scale.of(cells, 2, 100));
        SimCluster cluster = taping.cluster;
        Taping.Caster ann = taping.open();
        var _ = taping.new Caster(ROOM, "bo");
        taping.run(SECOND);
        if (sequel == Sequel.HOLDER_IS_AWAY) {
            ann.device.kill();
        }
        taping.run(2 * SECOND);
        switch (fault) {
            case BROKER_DIES -> cluster.fleet().kill(cluster.node("broker-a1").node());
            case BRIDGES_DIE -> {
                cluster.fleet().kill(cluster.node("cell-1-bridge-a1").node());
                cluster.fleet().kill(cluster.node("cell-2-bridge-a1").node());
            }
            case BROKER_AND_BRIDGE_DIE -> {
                cluster.fleet().kill(cluster.node("broker-a1").node());
                cluster.fleet().kill(cluster.node("cell-3-bridge-a1").node());
            }
            case BROKER_IS_DRAINED -> cluster.ok(new Write.Drain(Write.Target.NODE, "broker-a1", 0));
        }
        taping.run(310 * MS);
        switch (sequel) {
            case HAND_OFF -> cluster.ok(new Write.GrantFloor(ROOM, "bo"));
            case REVOCATION -> cluster.ok(new Write.RevokeFloor(ROOM));
            case END, HOLDER_IS_AWAY -> {}
        }
        taping.run(sequel == Sequel.END ? 0 : 4 * SECOND);
        cluster.layout().nodes().stream().filter(_ -> sequel != Sequel.END).forEach(cluster.fleet()::start);
        cluster.ok(new Write.EndRoom(ROOM));

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(info.file().whole()).as("whole: %s", taping.indexOf(info)).isTrue();
    }

    /** To those who are left, this looks like {@link WholeNeedsProofTest#wordsThatOneCellHeardFromACutOffBrokerAreReported}. */
    @Test
    @KnownIssue("whole:")
    void alsoIfABrokerAndABridgeDieWhileTheHolderIsAway() throws IOException {
        theFileIsWhole(3, Fault.BROKER_AND_BRIDGE_DIE, Sequel.HOLDER_IS_AWAY);
    }

    /** Only lane a has the frames from before broker b hears of the start, and they are from before its answer. */
    @Test
    @KnownIssue("whole:")
    void orIfARecordingStartsInMidSpeechWithoutOneLane() throws IOException {
        Taping taping = new Taping(1, 2, Scale.of(3, 2, 100));
        SimCluster cluster = taping.cluster;
        cluster.ok(new Write.CreateRoom(ROOM));
        Taping.Caster ann = taping.giveFloor(ROOM, "ann");
        List<Address> bridgesA = cluster.nodes(Role.BRIDGE).stream()
                .map(SimNode::node)
                .filter(bridge -> bridge.lane() == Lane.A)
                .map(bridge -> bridge.addressOf(Role.BRIDGE))
                .toList();
        List<Address> recorders = taping.recorders.stream()
                .map(node -> node.addressOf(Role.RECORDER))
                .toList();
        Address brokerB = cluster.node("broker-b1").node().addressOf(Role.BROKER);
        cluster.world().setNetwork((from, to, _, arrive) -> {
            if (!bridgesA.contains(from) || !recorders.contains(to)) {
                arrive.accept(to.equals(brokerB) && !from.equals(ann.device.address()) ? 50 * MS : MS / 10);
            }
        });
        taping.run(3 * SECOND);
        cluster.ok(new Write.StartRecording(ROOM));
        taping.run(3 * SECOND);
        taping.end(ann);

        RecordingInfo info = taping.await(State.FINISHED);

        assertThat(info.file().whole()).as("whole: %s", taping.indexOf(info)).isTrue();
    }

    /** A node that is told to stop says what it has aired. Each broker here shares its host with a bridge, and the holder is away. */
    @ParameterizedTest
    @ValueSource(longs = {300, 5000})
    void soDoesARestartOfEveryNodeInTurn(long downMs) throws IOException {
        Taping taping = new Taping(1, 2, Scale.of(3, 2, 100));
        SimCluster cluster = taping.cluster;
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);
        ann.talking = false;
        taping.run(SECOND);
        ann.device.kill();

        for (SimNode broker : cluster.nodes(Role.BROKER)) {
            Node bridge = cluster.layout().nodes(Role.BRIDGE, "cell-3").stream()
                    .filter(each -> each.lane() == broker.node().lane())
                    .findFirst()
                    .orElseThrow();
            broker.process().post(() -> broker.machine(Broker.class).leave());
            taping.run(MS);
            restart(taping, List.of(broker.node(), bridge), downMs);
        }
        cluster.layout().nodes().stream()
                .filter(node -> !node.has(Role.BROKER))
                .forEach(node -> restart(taping, List.of(node), downMs));
        cluster.ok(new Write.EndRoom(ROOM));

        taping.assertWhole();
    }

    private static void restart(Taping taping, List<Node> nodes, long downMs) {
        nodes.forEach(taping.cluster.fleet()::kill);
        taping.run(downMs * MS);
        nodes.forEach(taping.cluster.fleet()::start);
        taping.run(3 * SECOND);
    }

    @Test
    void alsoIfTheRoomsCreationWaitsForALeader() throws IOException {
        Taping taping = new Taping(17, 2);
        SimCluster cluster = taping.cluster;
        String leader = cluster.ok(new Read.GetCluster()).leader();
        cluster.fleet().pause(cluster.node(leader).node());
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);
        taping.end(ann);

        taping.assertWhole();
    }
}
