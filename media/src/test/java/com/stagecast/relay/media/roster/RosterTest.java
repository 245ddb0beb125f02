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
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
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
    private final Set<Seat.Report> reported = new LinkedHashSet<>();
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

    @Test
    void reportsAJoinAheadOfTakeUpsForWhichTheLeaderHasNoTime() {
        takeUpWhileTheLeaderIsBusy(1000);
        world.runFor(SECOND / 10);
        int ahead = reported.size();
        server.env().post(() -> join("late"));
        world.runFor(SECOND / 10);

        assertThat(ahead).isBetween(1, 500);
        assertThat(List.copyOf(reported).get(ahead).seat().participant()).isEqualTo("late");
    }

    @Test
    void holdsNoTakeUpForOverASecond() {
        takeUpWhileTheLeaderIsBusy(1000);
        world.runFor(SECOND + SECOND / 8);

        assertThat(reported).filteredOn(Seat.Report::hears).hasSize(1000);
    }

    @Test
    void holdsNoTakeUpWhileTheLeaderHasTime() {
        takeUpWhileTheLeaderIsBusy(1000);
        answersBatches = true;
        world.runFor(SECOND / 20);

        assertThat(reported).filteredOn(Seat.Report::hears).hasSize(1000);
    }

    private void takeUpWhileTheLeaderIsBusy(int joins) {
        NodeContext member = context(NODES.getFirst());
        ((SimProcess) member.env()).run(new Mesh(member, Role.DIRECTORY)).on(Topic.DIRECTORY, this::answer);
        ((SimProcess) server.env()).run(this);
        verdict = Verdict.UNOPPOSED;
        world.runFor(2 * SECOND);
        List<Claim> claims = new ArrayList<>();
        server.env().post(() -> IntStream.range(0, joins).forEach(n -> claims.add(join("fan-" + n))));
        world.runFor(SECOND);
        reported.clear();
        answersBatches = false;
        server.env().post(() -> claims.forEach(roster::takeUp));
    }

    private Claim join(String participant) {
        return roster.join(1, participant, null, server.env().nowNs(), new Claim.Holder() {
            @Override
            public Receipt.Stamp stamp() {
                return new Receipt.Stamp(0, 0);
            }

            @Override
            public void onCommitted(Receipt receipt) {}

            @Override
            public void onRefused(Reason reason) {}

            @Override
            public void onReplaced() {}
        });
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
            case Batch batch -> {
                reported.addAll(batch.seats());
                yield new DirectoryMessage.Recorded(
                        LEASE, batch.number(), Collections.nCopies(batch.seats().size(), verdict));
            }
            case DirectoryMessage other -> {
                heartbeat = (DirectoryMessage.Heartbeat) other;
                yield new DirectoryMessage.Leading(LEASE, 0, 0, true);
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
