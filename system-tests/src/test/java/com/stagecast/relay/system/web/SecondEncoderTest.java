package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.edge.ingest.RtpPort;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Times, from the ingest to a player, what the browser tests do with ffmpeg. WHIP adds only SRTP to this path. */
@Slow
class SecondEncoderTest {
    /** The first byte of an Opus packet of 20 ms. */
    private static final long OPUS = 0x08L << 56;

    @Test
    void aPlayerWaitsUnderHalfASecondWhenTheFirstEncoderDies() throws Exception {
        Show show = new Show(1);
        List<SimNode> nodes = show.cluster.nodes(Role.VOICE);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "cy"));
        SimProcess first = encoder(show, nodes.get(1).node(), 1);
        show.run(2000);
        encoder(show, nodes.get(2).node(), 2);
        show.packets.clear();
        show.run(2000);
        assertThat(show.counter(nodes.get(2).node(), "ingest_frames_total")).isZero();

        first.kill();
        show.run(2000);

        assertThat(show.gapMs()).isLessThan(500);
    }

    @Test
    void aDrainIsRefusedWhileTheEncoderOnItsNodeHasTheFloor() throws Exception {
        Show show = new Show(1);
        Node node = show.cluster.nodes(Role.VOICE).get(1).node();
        Write.Drain drain = new Write.Drain(Write.Target.NODE, node.name(), 1000);
        encoder(show, node, 1);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "cy"));
        show.run(1000);
        assertThat(show.cluster.call(drain)).asString().contains("CONFLICT", "comes in through " + node.name());

        show.session.close();
        encoder(show, show.cluster.nodes(Role.VOICE).get(2).node(), 2);
        show.run(1000);
        assertThat(show.cluster.call(drain)).isInstanceOf(Answer.Ok.class);
    }

    @Test
    void aDrainIsStillRefusedOnceThatNodeIsCutFromItsDirectory() throws Exception {
        Show show = new Show(1);
        Node node = onAir(show);
        Set<String> directory = show.cluster.layout().nodes(Role.DIRECTORY, node.cell()).stream()
                .map(Node::name)
                .collect(Collectors.toSet());
        show.cluster.fleet().impose(node, new Conditions(0, 0, 0, false, false, false, directory, 0, 0));
        show.run(8000);

        assertThat(show.cluster.call(new Write.Drain(Write.Target.NODE, node.name(), 1000)))
                .asString()
                .contains("CONFLICT", "comes in through " + node.name());
    }

    @Test
    void aDrainIsRefusedWhileOnlyTheBrokersHearTheNodeThatIsOnAir() throws Exception {
        Show show = new Show(1);
        Node node = onAir(show);
        Set<String> cell = show.cluster.layout().nodes().stream()
                .filter(each -> each.cell().equals(node.cell()))
                .map(Node::name)
                .collect(Collectors.toSet());
        show.cluster.fleet().impose(node, new Conditions(0, 0, 0, false, false, false, cell, 0, 0));
        show.run(8000);

        assertThat(List.of(
                        show.cluster.call(new Write.Drain(Write.Target.NODE, node.name(), 1000)),
                        show.cluster.call(new Write.RemoveNode(node.name()))))
                .allSatisfy(answer ->
                        assertThat(answer).asString().contains("CONFLICT", "comes in through " + node.name()));
    }

    @Test
    void nobodyIsOnAirThroughANodeThatDiedWithItsBridges() throws Exception {
        Show show = new Show(1);
        Node node = onAir(show);
        show.edges.kill(node);
        show.cluster.layout().nodes(Role.BRIDGE, node.cell()).forEach(show.cluster.fleet()::kill);
        show.run(8000);

        assertThat(show.cluster.call(new Write.RemoveNode(node.name()))).isInstanceOf(Answer.Ok.class);
    }

    /** Returns the node that the floor's holder comes in through. */
    private static Node onAir(Show show) {
        Node node = show.cluster.nodes(Role.VOICE).get(1).node();
        encoder(show, node, 1);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "cy"));
        show.run(1000);
        return node;
    }

    private static SimProcess encoder(Show show, Node node, int ssrc) {
        show.edges.on(node).registerRtp(ssrc, false, show.cluster.token("cy", Show.ROOM, Claims.Access.SPEAKER), show);
        SimProcess encoder = show.cluster.client();
        send(show, encoder, node.address().withPort(node.address().port() + RtpPort.OFFSET), ssrc, 0);
        return encoder;
    }

    private static void send(Show show, SimProcess encoder, Address to, int ssrc, int sequence) {
        Writer packet = new Writer();
        new RtpHeader(false, false, 111, sequence, 960 * sequence, ssrc).write(packet);
        packet.u64(OPUS | show.cluster.world().nowNs());
        encoder.post(() -> encoder.send(to, packet.array(), packet.length()));
        show.cluster.world().after(20 * Timing.MS, () -> send(show, encoder, to, ssrc, sequence + 1));
    }
}
