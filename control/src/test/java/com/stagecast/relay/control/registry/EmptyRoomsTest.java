package com.stagecast.relay.control.registry;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.audience.EmptyRooms;
import com.stagecast.relay.control.registry.audience.Turnout;
import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.watch.Rolls;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.World;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class EmptyRoomsTest {
    @Test
    void keepsNothingOfARoomThatWasEndedLongBeforeItsTimeout() {
        World world = new World(1);
        Node self = node("registry", Role.REGISTRY, Lane.A);
        Env env = world.spawn(self.addressOf(Role.REGISTRY));
        Keyring keys = new Keyring(Provision.of(SigningKey.generate(world.random()), self));
        NodeContext context = new NodeContext(env, self, keys, List.of(self), (_, _) -> null);
        Mesh mesh = new Mesh(context, Role.REGISTRY);
        RegistryState state = new RegistryState(context, mesh, RegistryState.Observer.NONE);
        Rolls rolls = new Rolls(env, mesh, state.speakers());
        Proposer proposer = new Proposer(env, new SoloLog(env, state), batch -> new Proposer.Decided(batch, () -> {}));
        EmptyRooms rooms = new EmptyRooms(env, mesh, state, new Turnout(env, mesh, rolls), rolls, proposer);
        Consumer<Write<?>> apply = write -> {
            state.apply(Command.toLogEntry(List.of(new Command.Call(1, new UUID(0, env.nowNs()), 0, write))));
            world.runFor(Timing.SECOND);
            rooms.tend(env.nowNs());
        };
        rooms.reset(true);
        for (Lane lane : Lane.values()) {
            apply.accept(new Write.PutNode(node("broker-" + lane, Role.BROKER, lane)));
        }
        apply.accept(new Write.CreateRoom("lounge").withLimits(86_400, 0));
        assertThat(rooms.awaitsProof(Long.MAX_VALUE)).isTrue();

        apply.accept(new Write.EndRoom("lounge"));

        assertThat(rooms.awaitsProof(Long.MAX_VALUE))
                .as("an ended room is still due")
                .isFalse();
    }

    private static Node node(String name, Role role, Lane lane) {
        return new Node(name, List.of(role), "", lane, false, "", name, Address.ipv4(name.hashCode(), 7000), 0, 0);
    }
}
