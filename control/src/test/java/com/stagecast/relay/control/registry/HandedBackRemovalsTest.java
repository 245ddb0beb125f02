package com.stagecast.relay.control.registry;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The registry is restored, and one node of one cell is all that has kept running. */
class HandedBackRemovalsTest {
    private static final Node REGISTRY = node(1, Role.REGISTRY, "", Lane.A);
    private static final Node DIRECTORY = node(2, Role.DIRECTORY, "east", Lane.A);
    private static final Node BROKER = node(3, Role.BROKER, "", Lane.A);
    private static final Node BRIDGE = node(4, Role.BRIDGE, "east", Lane.A);
    private static final Node VOICE = node(5, Role.VOICE, "east", Lane.A);
    private static final Node WEST = node(6, Role.DIRECTORY, "west", Lane.A);
    private static final List<Node> NODES =
            List.of(REGISTRY, DIRECTORY, BROKER, BRIDGE, VOICE, WEST, node(7, Role.BROKER, "", Lane.B));

    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());
    private final NodeContext member = context(REGISTRY);
    private final Map<Node, SimProcess> running = new HashMap<>();
    private RegistryState state;
    private Registry registry;

    @ParameterizedTest
    @EnumSource(names = {"BRIDGE", "VOICE"})
    void aRemovalComesBackFromTheOnlyNodeThatKnowsIt(Role survivor) throws IOException {
        registry = ((SimProcess) member.env()).run(new Registry(member, opened -> {
            state = (RegistryState) opened;
            return new SoloLog(member.env(), opened);
        }));
        List<Node> followers = List.of(DIRECTORY, WEST, BROKER, BRIDGE, VOICE);
        followers.forEach(this::start);
        world.runFor(2 * SECOND);
        write(new Write.CreateRoom("final"));
        ByteArrayOutputStream backup = new ByteArrayOutputStream();
        state.snapshot().writeTo(backup);
        write(new Write.RemoveParticipant("final", "troll"));
        assertThat(state.catalog().removedParticipants()).hasSize(1);

        List<Node> restarted =
                followers.stream().filter(node -> !node.has(survivor)).toList();
        restarted.forEach(node -> running.get(node).kill());
        state.restore(new ByteArrayInputStream(backup.toByteArray()));
        state.onRecovered(member.env().wallMs());
        restarted.forEach(this::start);
        world.runFor(10 * SECOND);

        assertThat(state.catalog().removedParticipants())
                .extracting(RemovedParticipant::participant)
                .containsExactly("troll");
    }

    private void write(Write<?> write) {
        member.env().post(() -> registry.call("", write, _ -> {}));
        world.runFor(5 * SECOND);
    }

    private void start(Node node) {
        NodeContext context = context(node);
        SimProcess process = (SimProcess) context.env();
        process.run(new Mesh(context, node.roles().getFirst()));
        running.put(node, process);
    }

    private NodeContext context(Node node) {
        Env env = world.spawn(node.addressOf(node.roles().getFirst()));
        return new NodeContext(env, node, new Keyring(Provision.of(clusterKey, node)), NODES, (_, _) -> null);
    }

    private static Node node(int number, Role role, String cell, Lane lane) {
        String name = "node-" + number;
        int seats = role == Role.VOICE ? 10 : 0;
        return new Node(name, List.of(role), cell, lane, false, "", name, Address.ipv4(number, 7000), seats, 0);
    }
}
