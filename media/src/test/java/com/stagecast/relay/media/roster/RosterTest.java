package com.stagecast.relay.media.roster;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.DirectoryMessage.Batch;
import com.stagecast.relay.core.directory.DirectoryMessage.Verdict;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A voice server's roster, and a leader whose verdicts the test sets. */
class RosterTest implements Machine {
    private static final List<Node> NODES = List.of(node(1, Role.DIRECTORY), node(2, Role.VOICE));
    private static final long LEASE = 7;

    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());
    private final NodeContext server = context(NODES.getLast());
    private final Mesh mesh = new Mesh(server, Role.VOICE);
    private final Roster roster = new Roster(server, mesh);
    private boolean answersBatches = true;
    private int batches;
    private Verdict verdict = Verdict.FULL;
    private DirectoryMessage.Heartbeat heartbeat;

    @Test
    void ownsUpToAListenerWhoCameByTicketUntilAFullDirectoryHasRoomForIt() {
        NodeContext member = context(NODES.getFirst());
        ((SimProcess) member.env()).run(new Mesh(member, Role.DIRECTORY)).on(Topic.DIRECTORY, this::answer);
        ((SimProcess) server.env()).run(this);

        server.env().post(() -> roster.resume(1, "ana", 1000, null));
        world.runFor(2 * SECOND);
        assertThat(heartbeat.hasUnlisted()).isTrue();

        verdict = Verdict.UNOPPOSED;
        world.runFor(SECOND);
        assertThat(heartbeat.hasUnlisted()).isFalse();
    }

    @Test
    void repeatsABatchEverMoreRarelyWhileTheLeaderDoesNotAnswerIt() {
        NodeContext member = context(NODES.getFirst());
        ((SimProcess) member.env()).run(new Mesh(member, Role.DIRECTORY)).on(Topic.DIRECTORY, this::answer);
        ((SimProcess) server.env()).run(this);
        world.runFor(2 * SECOND);

        answersBatches = false;
        server.env().post(() -> roster.resume(1, "ana", 1000, null));
        world.runFor(3 * SECOND);

        assertThat(batches).isBetween(4, 7);
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        mesh.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        return Math.min(mesh.onTick(), roster.onTick());
    }

    private void answer(Link from, Reader in) {
        DirectoryMessage reply = switch (DirectoryMessage.read(in)) {
            case DirectoryMessage.Open open -> new DirectoryMessage.Opened(open.nonce(), LEASE);
            case Batch batch -> new DirectoryMessage.Recorded(LEASE, batch.number(), List.of(verdict));
            case DirectoryMessage other -> {
                heartbeat = (DirectoryMessage.Heartbeat) other;
                yield new DirectoryMessage.Leading(LEASE, 0, 0);
            }
        };
        batches += reply instanceof DirectoryMessage.Recorded ? 1 : 0;
        if (answersBatches || !(reply instanceof DirectoryMessage.Recorded)) {
            from.send(reply.write(new Writer()));
        }
    }

    private NodeContext context(Node node) {
        Env env = world.spawn(node.addressOf(node.roles().getFirst()));
        return new NodeContext(env, node, new Keyring(Provision.of(clusterKey, node)), NODES, (_, _) -> null);
    }

    private static Node node(int number, Role role) {
        String name = "node-" + number;
        return new Node(name, List.of(role), "east", Lane.A, false, "", name, Address.ipv4(number, 7000), 10, 0);
    }
}
