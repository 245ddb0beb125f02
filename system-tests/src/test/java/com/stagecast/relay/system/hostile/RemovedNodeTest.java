package com.stagecast.relay.system.hostile;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.DenyList;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Records;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.token.Bearer;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.core.token.TokenKeys;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RemovedNodeTest {
    private final SimCluster cluster = SimCluster.start(Scale.of(3, 3, 10), 1);

    @ParameterizedTest
    @EnumSource(names = {"VOICE", "BRIDGE", "BROKER"})
    void aRemovedNodeIsToldNothingMoreUntilItIsAddedAgain(Role role) {
        Node removed = cluster.nodes(role).getLast().node();
        cluster.ok(new Write.RemoveNode(removed.name()));
        cluster.world().runFor(3 * SECOND);

        assertThat(learnsOfANewRoom(removed)).as("while it runs on").isFalse();
        restart(removed);
        assertThat(learnsOfANewRoom(removed)).as("after a restart").isFalse();
        assertThat(counter(removed, "links_up")).isZero();

        cluster.ok(new Write.PutNode(removed));
        assertThat(learnsOfANewRoom(removed)).as("once it is added again").isTrue();
    }

    @Test
    void aRemovedCellIsToldNothingMoreUntilItIsAddedAgain() {
        List<Node> nodes = cluster.layout().nodes().stream()
                .filter(node -> node.cell().equals("cell-2"))
                .toList();
        cluster.ok(new Write.RemoveCell("cell-2"));
        cluster.world().runFor(3 * SECOND);
        long later = createRoom();
        assertThat(nodes).allMatch(node -> counter(node, "catalog_version") < later);

        nodes.forEach(node -> cluster.ok(new Write.PutNode(node)));

        long latest = createRoom();
        assertThat(nodes).allMatch(node -> counter(node, "catalog_version") >= latest);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void voiceServersThatHaveShutOutAllTheirBridgesTakeBackEachThatIsAddedAgain(int added) {
        List<Node> cell = cluster.layout().nodes().stream()
                .filter(node -> node.cell().equals("cell-2"))
                .toList();
        List<Node> bridges = cell.stream().filter(node -> node.has(Role.BRIDGE)).toList();
        List<Node> servers = cell.stream().filter(node -> node.has(Role.VOICE)).toList();
        cluster.ok(new Write.Drain(Write.Target.CELL, "cell-2", 0));
        bridges.forEach(bridge -> cluster.ok(new Write.RemoveNode(bridge.name())));
        cluster.world().runFor(3 * SECOND);
        // Whether the last bridge passes on its own denial before it is cut off is a race, which is settled here.
        Catalog catalog =
                cluster.nodes(Role.REGISTRY).getFirst().machine(Registry.class).catalog();
        servers.forEach(server -> catalog.denials().forEach(denyListOf(server)::add));
        cluster.world().runFor(SECOND);

        cluster.ok(new Write.PutNode(bridges.get(added)));

        long latest = createRoom();
        assertThat(servers)
                .allMatch(server -> counter(server, "catalog_version") >= latest)
                .allMatch(server ->
                        denyListOf(server).deniesNode(bridges.get(1 - added).name()));
    }

    @Test
    void aRestoredCatalogThatListsARemovedNodeDoesNotBringItsTrustBack() {
        Node removed = cluster.nodes(Role.VOICE).getLast().node();
        NodeContext context =
                cluster.nodes(Role.BRIDGE).getLast().context(cluster.world().spawn(Address.ipv4(0x7f000009, 7000)));
        Mesh mesh = new Mesh(context, Role.BRIDGE);
        Catalog catalog =
                cluster.nodes(Role.REGISTRY).getFirst().machine(Registry.class).catalog();
        Records backup = catalog.entries();
        cluster.ok(new Write.RemoveNode(removed.name()));
        cluster.world().runFor(SECOND);
        mesh.feed().restore(catalog.version(), catalog.entries());

        mesh.feed().restore(catalog.version() + (1 << 20), backup);

        assertThat(mesh.catalog().node(removed.name())).isNotNull();
        assertThat(context.keys().denyList().deniesNode(removed.name())).isTrue();
    }

    @Test
    void aTokenThatWasCheckedBeforeTheDenyListCameAdmitsNobody() {
        createRoom();
        Catalog catalog =
                cluster.nodes(Role.REGISTRY).getFirst().machine(Registry.class).catalog();
        Minter minter = new Minter(SigningKey.generate(cluster.world().random()));
        String token = minter.mint(
                new Claims("fan", catalog.rooms().iterator().next().name(), Claims.Access.LISTENER, 1000, 9000));
        Bearer checked = Bearer.of(new TokenKeys(minter.jwks(), ""), token, 1000, 0, _ -> false);
        assertThat(checked.judge(catalog, Claims.Access.LISTENER)).isInstanceOf(Bearer.Admitted.class);

        cluster.ok(new Write.RetireTokenKey("x".repeat(43)));
        cluster.world().runFor(SECOND);

        assertThat(checked.judge(catalog, Claims.Access.LISTENER)).isEqualTo(new Bearer.Refused(Reason.UNAVAILABLE));
    }

    private DenyList denyListOf(Node node) {
        return cluster.node(node.name())
                .machine(VoiceServer.class)
                .mesh()
                .keys()
                .denyList();
    }

    private boolean learnsOfANewRoom(Node node) {
        return createRoom() <= counter(node, "catalog_version");
    }

    /** Returns the catalog's version that made it, once that has had time to spread. */
    private long createRoom() {
        long id = cluster.ok(new Write.CreateRoom("room-" + cluster.world().nowNs()))
                .id();
        cluster.world().runFor(8 * SECOND);
        return id;
    }

    private void restart(Node node) {
        cluster.fleet().kill(node);
        cluster.fleet().start(node);
    }

    private long counter(Node node, String name) {
        return cluster.node(node.name()).process().counters().get(name).value();
    }
}
