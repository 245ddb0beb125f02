package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.testing.Slow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An encoder whose packets fall a second behind their timestamps, because it has paused or because its route is slower. */
@Slow
class DelayedEncoderTest {
    private static final int REPORT_EVERY = 250;

    private int sequence;
    private Show show;
    private Encoder encoder;
    private long delayMs;

    @Test
    void isNotHeardWhileItsRouteIsSlowAndIsHeardAgainAfterwards() throws Exception {
        start(true);
        delayMs = 1000;
        speak(4000); // long enough for the allowance for drift to make up a second
        assertThat(show.packets).size().as("played late").isZero();

        delayMs = 0;
        speak(100);
        assertThat(show.played()).size().isEqualTo(100);
    }

    @Test
    void oneThatAnswersNoChecksIsFoundOutByItsNextReport() throws Exception {
        start(false);
        delayMs = 1000;
        speak(REPORT_EVERY);
        show.packets.clear();
        speak(4000);

        assertThat(show.packets).size().as("played late").isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPauseCostsNoAudio(boolean answersChecks) throws Exception {
        start(answersChecks);
        show.run(1000);
        speak(600);

        assertThat(show.packets).size().isEqualTo(600);
    }

    /** Its capture drops out for a tenth of the time, so its packets fall behind as those in a queue do. */
    @Test
    void norDoManyTinyBreaks() throws Exception {
        start(true);
        for (int i = 0; i < 200; i++) {
            show.run(10 + i % 11);
            speak(7);
        }

        assertThat(show.packets).size().isEqualTo(1400);
    }

    @Test
    void norDoesOneOnARouteThatHasBecomeALittleSlower() throws Exception {
        start(true);
        delayMs = 150;
        speak(100);
        show.run(1000);
        speak(200);
        show.run(200);

        assertThat(show.packets).size().isEqualTo(300);
    }

    private void start(boolean answersChecks) throws Exception {
        show = new Show(1);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "studio"));
        encoder = new Encoder(show, "studio");
        encoder.answersChecks = answersChecks;
        encoder.check();
        encoder.shakeHands();
        show.edges.shakeHandsUntil(encoder::isSecured);
        show.cluster
                .world()
                .setNetwork((from, _, _, arrive) -> arrive.accept(
                        Timing.MS / 10 + (from.equals(encoder.process.address()) ? delayMs * Timing.MS : 0)));
        speak(100);
        assertThat(encoder.session.status().onAir()).isTrue();
        show.packets.clear();
    }

    private void speak(int packets) {
        for (int i = 0; i < packets; i++, sequence++) {
            encoder.send(encoder.packet(sequence));
            if (sequence % REPORT_EVERY == 10) {
                encoder.send(encoder.report(sequence));
            }
            show.run(20);
        }
    }
}
