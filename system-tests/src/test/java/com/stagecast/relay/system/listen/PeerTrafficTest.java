package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What two voice servers of a cell send each other. */
class PeerTrafficTest {
    private final Show show = new Show(Scale.of(1, 2, 100), 1);
    private final SimNode one = show.cluster.nodes(Role.VOICE).getFirst();
    private final SimNode other = show.cluster.nodes(Role.VOICE).getLast();

    @Test
    void aServerSendsAPeerFifteenDatagramsASecond() {
        show.run(2000);
        AtomicInteger sent = new AtomicInteger();
        show.loses = (from, to, _) -> {
            sent.addAndGet(isOf(one, from) && isOf(other, to) ? 1 : 0);
            return false;
        };

        assertThat(looksWithALinkDown(10_000)).isZero();
        assertThat(sent.get()).isBetween(140, 160);
    }

    @Test
    void theirLinksStayUpThoughATwentiethOfTheirDatagramsIsLost() {
        show.run(2000);
        Random luck = new Random(1);
        show.loses = (from, to, _) ->
                (isOf(one, from) || isOf(other, from)) && (isOf(one, to) || isOf(other, to)) && luck.nextInt(20) == 0;

        assertThat(looksWithALinkDown(30_000)).isZero();
    }

    private int looksWithALinkDown(int forMs) {
        int looks = 0;
        for (int ms = 0; ms < forMs; ms += 20) {
            show.run(20);
            List<Link> links = one.machine(VoiceServer.class).mesh().links(Role.VOICE);
            looks += links.stream().filter(Link::isUp).count() == 2 ? 0 : 1;
        }
        return looks;
    }

    private static boolean isOf(SimNode server, Address address) {
        return server.node().addressOf(Role.VOICE).equals(address);
    }
}
