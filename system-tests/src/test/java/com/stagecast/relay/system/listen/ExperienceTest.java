package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The histograms that servers keep of what their listeners report. */
class ExperienceTest {
    private final Show show = new Show(1, 3, 1);

    @Test
    void countsEachListenersFirstAudioOnceAndAQuietShowAsFlawless() {
        show.seat(10, 20);
        show.seat(5, 200);
        show.run(15_000);

        assertThat(within("first_audio_ms", "100", "250")).isEqualTo(10);
        assertThat(within("first_audio_ms", "500", "1000")).isEqualTo(5);
        assertThat(within("loss_percent", "0")).isGreaterThan(45);
        assertThat(within("gap_ms", "250", "500", "1000", "3000", "10000", "Infinity"))
                .isLessThanOrEqualTo(5);
    }

    @Test
    void takesNeitherAPauseNorASilentStartForAWait() {
        show.talking = false;
        show.seat(10, 20);
        show.run(5000);
        show.talking = true;
        show.run(3000);
        show.talking = false;
        show.run(4000);
        show.talking = true;
        show.run(7000);

        assertThat(within("first_audio_ms", "100", "250", "500")).isEqualTo(10);
        assertThat(within("gap_ms", "50", "100"))
                .isEqualTo(within("loss_percent", "0"))
                .isPositive();
    }

    @Test
    void countsAnOutageOnceForEachListenerThoughPingsAndTheirAnswersAreLost() {
        List<Phone> phones = show.seat(20, 20);
        show.run(4000);
        phones.forEach(phone -> phone.offline = true);
        show.run(1500);
        phones.forEach(phone -> phone.offline = false);
        show.run(500);
        phones.forEach(phone -> phone.loss = 0.3);
        show.run(12_000);

        assertThat(within("gap_ms", "3000")).isEqualTo(20);
        assertThat(within("loss_percent", "25", "50", "Infinity")).isGreaterThanOrEqualTo(20);
        assertThat(within("first_audio_ms", "100", "250", "500")).isEqualTo(20);
    }

    @Test
    void countsAWaitThatDoesNotEndOnceForEachListener() {
        show.seat(10, 20);
        show.run(4000);
        show.talking = false;
        show.casterProcess.pause();
        show.run(25_000);

        assertThat(within("gap_ms", "Infinity")).isEqualTo(10);

        show.casterProcess.resume();
        show.talking = true;
        show.run(10_000);
        assertThat(within("gap_ms", "Infinity")).isEqualTo(10);
    }

    private long within(String histogram, String... bounds) {
        return Stream.of(bounds)
                .mapToLong(bound -> show.nodes(Role.VOICE, 0).stream()
                        .mapToLong(node -> node.counter("listener_" + histogram + "_bucket:" + bound))
                        .sum())
                .sum();
    }
}
