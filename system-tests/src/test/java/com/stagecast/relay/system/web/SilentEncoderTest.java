package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.edge.ingest.Source;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.SimProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an encoder is told when its packets stop coming, or its session ends. */
class SilentEncoderTest {
    @Test
    void isNotOnAirIfNoneFollowsItsHandshake() throws Exception {
        Show show = new Show(1);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "cy"));
        Encoder encoder = new Encoder(show, "cy");
        show.run(1000);
        assertThat(encoder.session.status().onAir()).isTrue();
        shakeHands(show, encoder);

        show.run(1100);

        assertThat(encoder.session.status().onAir()).isFalse();
    }

    /** It is given dated packets, as from a WebSocket. */
    @Test
    void isNotOnAirWhileAllOfThemComeTooLate() throws Exception {
        Show show = new Show(1);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "cy"));
        Source source = (Source) new Encoder(show, "cy").session;

        speak(show, source, 100, 1500);
        assertThat(source.status().onAir()).as("in time").isTrue();
        speak(show, source, 500, 1100);
        assertThat(source.status().onAir()).as("too late").isFalse();
        speak(show, source, 100, 20);
        assertThat(source.status().onAir()).as("in time again").isTrue();
        show.run(2000);
        assertThat(source.status().onAir()).as("in a silence of its own").isTrue();
    }

    /** A goodbye hangs ffmpeg, which otherwise finds that its checks go unanswered, and exits. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isSentAGoodbyeAtItsSessionsEndUnlessItIsPassive(boolean passive) throws Exception {
        Show show = new Show(1);
        Encoder encoder = new Encoder(show, "cy", passive);
        shakeHands(show, encoder);
        byte[] filler = new byte[1200]; // it has proved no address, so it is sent only as much as it sends
        filler[0] = 23;
        encoder.send(filler);
        show.run(10);

        encoder.session.close();
        show.run(100);

        assertThat(encoder.isSecured()).isEqualTo(passive);
    }

    private static void shakeHands(Show show, Encoder encoder) throws Exception {
        encoder.check();
        show.run(10);
        encoder.shakeHands();
        show.edges.shakeHandsUntil(() -> encoder.isSecured() && show.counter(show.owner, "dtls_handshakes_total") == 2);
        assertThat(encoder.isSecured()).isTrue();
    }

    private static void speak(Show show, Source source, int ageMs, int forMs) {
        SimProcess node = show.cluster.node(show.owner.name()).process();
        for (int ms = 0; ms < forMs; ms += 20) {
            source.send(new byte[] {8, 0, 0, 0, 0, 0, 0, 0}, node.nowNs() - ageMs * Timing.MS);
            show.run(20);
        }
    }
}
