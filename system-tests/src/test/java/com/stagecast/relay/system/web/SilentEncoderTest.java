package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an encoder is told when its packets stop coming, or its session ends. */
class SilentEncoderTest {
    @Test
    void isNotOnAirUntilTheyComeAgain() throws IOException {
        Studio studio = new Studio(1);
        Studio.Encoder encoder = studio.new Encoder('A', 1, 1);
        studio.run(1000);

        encoder.on = false;
        studio.run(800);
        assertThat(encoder.registration.status().onAir()).as("in a pause").isTrue();
        studio.run(400);
        assertThat(encoder.registration.status().onAir()).as("after that").isFalse();

        encoder.on = true;
        studio.run(50);
        assertThat(encoder.registration.status().onAir()).as("once it is back").isTrue();
    }

    /** A goodbye hangs ffmpeg, which otherwise finds that its checks go unanswered, and exits. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isSentAGoodbyeAtItsSessionsEndUnlessItIsPassive(boolean passive) throws Exception {
        Show show = new Show(1);
        Encoder encoder = new Encoder(show, "cy", passive);
        encoder.check();
        show.run(10);
        encoder.shakeHands();
        show.edges.shakeHandsUntil(() -> encoder.isSecured() && show.counter(show.owner, "dtls_handshakes_total") == 2);
        assertThat(encoder.isSecured()).isTrue();
        byte[] filler = new byte[1200]; // it has proved no address, so it is sent only as much as it sends
        filler[0] = 23;
        encoder.send(filler);
        show.run(10);

        encoder.session.close();
        show.run(100);

        assertThat(encoder.isSecured()).isEqualTo(passive);
    }
}
