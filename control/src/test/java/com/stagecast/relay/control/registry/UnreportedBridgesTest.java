package com.stagecast.relay.control.registry;

import static com.stagecast.relay.protocol.listen.SpeakerState.ROLL_CALL_NS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.census.Census;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cell's directory is away, so its bridges do not report. The brokers' roll calls show only that they send. */
class UnreportedBridgesTest {
    private static final Node MEMBER = node(1, "", Lane.A, Role.REGISTRY);
    private static final Node BROKER_A = node(2, "", Lane.A, Role.BROKER);
    private static final Node BROKER_B = node(3, "", Lane.B, Role.BROKER);
    private static final Node BRIDGE_A = node(8, "cell", Lane.A, Role.BRIDGE);
    private static final Node SERVER_A = node(5, "cell", Lane.A, Role.VOICE, Role.BRIDGE);
    private static final Node SERVER_B = node(6, "cell", Lane.B, Role.VOICE, Role.BRIDGE);
    private static final List<Node> NODES =
            List.of(MEMBER, BROKER_A, BROKER_B, SERVER_A, SERVER_B, BRIDGE_A, node(7, "cell", Lane.A, Role.DIRECTORY));

    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());

    /** It names the others because they are voice servers. */
    @Test
    void keepsABridgeThatAloneVouchesForTheOthers() {
        assertThat(remove(BRIDGE_A, List.of())).asString().contains("CONFLICT", "last bridge");
    }

    @Test
    void keepsABridgeThoughTheOtherLanesBrokerHearsItsOwn() {
        assertThat(remove(BRIDGE_A, List.of(SERVER_A, SERVER_B)))
                .asString()
                .contains("CONFLICT", "last bridge", "directory");
    }

    /** Lane A's bridges name lane B's, which is a voice server too. */
    @Test
    void keepsABrokerThatAloneVouchesForTheOtherLane() {
        assertThat(remove(BROKER_A, List.of()))
                .asString()
                .as("the only broker that feeds the cell")
                .contains("CONFLICT", "other lane");
    }

    @Test
    void keepsABrokerThoughTheOtherHearsItsOwnBridge() {
        assertThat(remove(BROKER_A, List.of(SERVER_A, SERVER_B)))
                .asString()
                .contains("CONFLICT", "other lane", "directory");
    }

    private Answer<?> remove(Node going, List<Node> namedByBrokerB) {
        NodeContext member = context(MEMBER);
        Registry registry = new Registry(member, state -> new SoloLog(member.env(), state));
        ((SimProcess) member.env()).run(registry);
        keepCalling(broker(BROKER_A), List.of(BRIDGE_A, SERVER_A, SERVER_B));
        keepCalling(broker(BROKER_B), namedByBrokerB);
        world.runFor(5 * SECOND);

        assertThat(call(member, registry, new Write.CreateRoom("final"))).isInstanceOf(Answer.Ok.class);
        return call(member, registry, new Write.RemoveNode(going.name()));
    }

    private Answer<?> call(NodeContext member, Registry registry, Write<?> write) {
        List<Answer<?>> answers = new ArrayList<>();
        member.env().post(() -> registry.call("", write, answers::add));
        world.runUntil(() -> !answers.isEmpty(), 10 * SECOND);
        return answers.getFirst();
    }

    private void keepCalling(Mesh broker, List<Node> named) {
        world.after(ROLL_CALL_NS, () -> {
            Census roll = new Census(broker.links(Role.REGISTRY));
            named.forEach(node -> roll.node(node.name()));
            roll.finish();
            keepCalling(broker, named);
        });
    }

    private Mesh broker(Node node) {
        NodeContext context = context(node);
        Mesh mesh = new Mesh(context, Role.BROKER);
        mesh.on(
                Topic.FENCE,
                (link, in) -> FenceMessage.readAll(in, message -> {
                    if (message instanceof FenceMessage.Query query) {
                        link.send(new FenceMessage.Ack(query.room(), query.version(), SECOND, 0).write(new Writer()));
                    }
                }));
        return ((SimProcess) context.env()).run(mesh);
    }

    private NodeContext context(Node node) {
        Keyring keys = new Keyring(Provision.of(clusterKey, node));
        return new NodeContext(world.spawn(node.addressOf(node.roles().getFirst())), node, keys, NODES, (_, _) -> null);
    }

    private static Node node(int number, String cell, Lane lane, Role... roles) {
        return new Node(
                "node-" + number,
                List.of(roles),
                cell,
                lane,
                false,
                "",
                "m" + number,
                Address.ipv4(number, 7000),
                10,
                0);
    }
}
