package com.stagecast.relay.core.mesh;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Level;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Records;
import com.stagecast.relay.core.level.Fit;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A member of the registry takes no catalog from the others, so all that it knows of levels here is from their pings. */
class LevelCheckTest {
    private static final Levels OLD = new Levels(1, 1);
    private static final Levels NEW = new Levels(1, 2);
    private static final List<Node> MEMBERS = List.of(member(1), member(2), member(3));

    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());
    private final Mesh old = start(0, OLD);
    private final Mesh first = start(1, NEW);
    private final Mesh second = start(2, NEW);

    @Test
    void oneSourceCannotMakeANodeStandAsideButAllCan() {
        raise(first);
        assertThat(old.levels().standsAside()).isFalse();

        raise(second);
        Link toOld = first.link(MEMBERS.getFirst().name(), Role.REGISTRY);
        assertThat(old.levels().trouble()).startsWith("is too old: level 2 is in force");
        assertThat(old.links(Role.REGISTRY)).isNotEmpty().noneMatch(Link::isUp);
        assertThat(toOld.isUp()).isFalse();
        assertThat(toOld.build().fit()).isEqualTo(Fit.TOO_OLD);

        int sessions = toOld.sessions();
        world.runFor(20 * SECOND);
        assertThat(toOld.sessions()).as("nobody dials again").isEqualTo(sessions);
    }

    @Test
    void aNodeComesBackWhenARestoreHasLoweredTheLevel() {
        List.of(first, second, old).forEach(this::raise);
        assertThat(old.levels().standsAside()).isTrue();

        first.feed().restore(1000, Records.of(MEMBERS.stream()));
        world.runFor(SECOND);

        assertThat(old.levels().standsAside()).isFalse();
        assertThat(old.links(Role.REGISTRY)).allMatch(Link::isUp);
    }

    private void raise(Mesh mesh) {
        mesh.feed().publish(new Level(Level.CLUSTER, 2));
        world.runFor(SECOND);
    }

    private Mesh start(int index, Levels levels) {
        Node node = MEMBERS.get(index);
        SimProcess process = world.spawn(node.addressOf(Role.REGISTRY));
        Keyring keys = new Keyring(Provision.of(clusterKey, node));
        Mesh mesh = process.run(new Mesh(
                new NodeContext(process, node, keys, MEMBERS, (_, _) -> null).withLevels(levels), Role.REGISTRY));
        mesh.feed().restore(1, Records.of(MEMBERS.stream()));
        return mesh;
    }

    private static Node member(int number) {
        String name = "registry-" + number;
        return new Node(name, List.of(Role.REGISTRY), "", Lane.A, false, "", name, Address.ipv4(number, 7000), 0, 0);
    }
}
