package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.FrameUse;
import com.stagecast.relay.system.listen.PlayingPhone.Radio;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The listener and the jitter buffer together. {@link Phone} checks each frame's order and age. */
@Slow
class PlayerOnLossyLinksTest {
    private static final List<byte[]> WITH_FEC = hum();

    private final Show show = new Show(1, 3, 1);

    @ParameterizedTest(name = "round trip {0} ms, jitter {1} ms, {2}% lost in bursts of {3} ms")
    @CsvSource({"40, 10, 5, 0, 125, 0.1", "40, 10, 4, 90, 140, 1.5", "160, 30, 5, 0, 195, 0.1", "160, 60, 4, 90, 230, 2"
    })
    void aLossyLinkCostsLittleDelayAndMostOfItsLossIsMended(
            int roundTripMs, int jitterMs, int lossPercent, int burstMs, double delayMs, double concealedPercent) {
        List<PlayingPhone> players = playOn(new Radio(roundTripMs, jitterMs, lossPercent, burstMs));

        assertThat(mean(players, PlayingPhone::meanDelayMs)).isLessThan(delayMs);
        assertThat(mean(players, PlayingPhone::concealedPercent)).isLessThan(concealedPercent);
    }

    @Test
    void rareLossesAreMendedByFecWithNoWaitAndNoCopies() {
        Phone clean = show.seat(1, 100).getFirst();
        List<PlayingPhone> players = playOn(new Radio(100, 20, 1, 0));

        assertThat(mean(players, PlayingPhone::meanDelayMs)).isLessThan(140);
        assertThat(mean(players, PlayingPhone::concealedPercent)).isLessThan(0.4);
        assertThat(mean(players, each -> each.phone.receivedBytes)).isLessThan(clean.receivedBytes * 1.2);
    }

    @ParameterizedTest(name = "round trip {0} ms, {1} frames in a datagram")
    @CsvSource({"40, 1", "160, 1", "40, 3", "160, 3"})
    void playersOnLossyLinksHearThroughAKilledServer(int roundTripMs, int bundle) {
        show.fixBundle(bundle);
        List<Phone> phones = show.seat(20, roundTripMs);
        for (Phone phone : phones) {
            phone.frameUse = () -> FrameUse.PLAYED_WITH_FEC;
            phone.loss = 0.04;
            phone.jitterNs = 10 * Timing.MS;
        }
        show.run(20_000);
        phones.forEach(Phone::startCounting);

        show.kill(show.serverOf(phones.getFirst()));
        show.run(5000);

        assertThat(show.worstGapMs()).isLessThan(500);
        assertThat(phones.stream().mapToLong(phone -> phone.missed).sum())
                .as("of 5,000 frames")
                .isLessThan(50);
    }

    private static double mean(List<PlayingPhone> players, ToDoubleFunction<PlayingPhone> figure) {
        return players.stream().mapToDouble(figure).average().orElseThrow();
    }

    private List<PlayingPhone> playOn(Radio radio) {
        Random seeds = new Random(1);
        List<PlayingPhone> players = show.seat(5, radio.roundTripMs()).stream()
                .map(phone -> new PlayingPhone(show, phone, radio, WITH_FEC, seeds.nextLong()))
                .toList();
        show.run(20_000);
        show.phones.forEach(Phone::startCounting);
        players.forEach(PlayingPhone::startCounting);
        show.run(60_000);
        return players;
    }

    /** The encoder soon takes a hum for background noise, so only its first packets have copies. */
    private static List<byte[]> hum() {
        Encoder encoder = new Encoder();
        short[] block = Encoder.newBlock();
        for (int i = 0; i < block.length; i++) {
            block[i] = (short) (8000 * Math.sin(2 * Math.PI * 4 * i / block.length));
        }
        return IntStream.range(0, 10)
                .mapToObj(_ -> encoder.encode(block))
                .toList()
                .subList(2, 10);
    }
}
