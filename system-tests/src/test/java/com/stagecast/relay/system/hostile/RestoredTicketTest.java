package com.stagecast.relay.system.hostile;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.directory.Generations;
import com.stagecast.relay.core.token.Claims.Access;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Apps that start afresh with a ticket which an earlier one saved, in a cell that is sold out. */
class RestoredTicketTest {
    private final SimCluster cluster = SimCluster.start(Scale.of(1, 3, 1), 1);
    private final List<SimNode> servers = cluster.nodes(Role.VOICE);
    private final Rogue first;
    private final Reply.Joined saved;
    private int sessions;

    RestoredTicketTest() {
        cluster.ok(new Write.CreateRoom("final"));
        cluster.world().runFor(SECOND);
        first = join("fan", 0);
        saved = joined(first);
        join("second", 1);
        join("third", 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void joinsAsANewDeviceAndEndsTheSessionThatSavedIt(int server) {
        Reply.Joined restored = joined(restore(server));

        assertThat(restored.generation()).isGreaterThan(Generations.lastOfDevice(saved.generation()));
        assertThat(Answers.refusalOfListener(first)).isEqualTo(Reason.REPLACED);
        assertThat(cluster.ok(new Read.GetAssignment("final", "fan")).seats())
                .extracting(Read.Listener::generation)
                .containsExactly(restored.generation());
    }

    @Test
    void aTicketThatWasRestoredOnceOpensNothingMore() {
        restore(1);

        assertThat(Answers.refusalOfListener(restore(2))).isEqualTo(Reason.REPLACED);
    }

    @Test
    void aRemovedParticipantIsRefused() {
        cluster.ok(new Write.RemoveParticipant("final", "fan"));

        assertThat(Answers.refusalOfListener(restore(1))).isEqualTo(Reason.REMOVED);
    }

    private Rogue join(String name, int server) {
        JoinRequest join = new JoinRequest(cluster.token(name, "final", Access.LISTENER), new byte[0]);
        return dial(server, Dialer.Greeting.withToken(join.toBytes()));
    }

    private Rogue restore(int server) {
        return dial(
                server,
                Dialer.Greeting.withTicket(
                        saved.ticket(), new Writer().text("").bool(true).toBytes()));
    }

    private Rogue dial(int server, Dialer.Greeting greeting) {
        Rogue app = new Rogue(cluster, servers.get(server).node().addressOf(Role.VOICE), greeting, ++sessions);
        cluster.world().runFor(SECOND / 4);
        app.say(
                app.address(),
                new Writer().u8(1).varint(1).bool(true).u8(0).text("").text("").toBytes()); // a ping
        cluster.world().runFor(SECOND / 2);
        return app;
    }

    private static Reply.Joined joined(Rogue app) {
        return app.answers.stream()
                .flatMap(answer -> Reply.read(new Reader(answer)) instanceof Reply.Welcome welcome
                        ? Stream.of(welcome.joined())
                        : Stream.empty())
                .findFirst()
                .orElseThrow();
    }
}
