package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a listener's audio costs on the wire over IPv4, with frames of 80 bytes. */
class BytesTest {
    private static final int UDP_AND_IP_BYTES = 28;

    private final Show show = new Show(1, 3, 1);
    private long bytes;

    BytesTest() {
        show.loses = (_, _, datagram) -> {
            bytes += datagram[0] == Datagram.AUDIO ? datagram.length + UDP_AND_IP_BYTES : 0;
            return false;
        };
    }

    @ParameterizedTest
    @CsvSource({"1, 135", "3, 99"})
    void aFrameCostsLittleMoreThanItsPayloadAndTheNetworksHeaders(int bundle, double mostBytes) {
        show.fixBundle(bundle);
        show.seat(5, 20);

        assertThat(bytesPerFrame(6)).isBetween(92.0, mostBytes);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 200, 0.02, 1, 1.8",
        "1, 200, 0.02, 2, 1.8",
        "1, 200, 0.02, 3, 1.8",
        "1, 200, 0.02, 5, 1.8",
        "3, 200, 0.02, 2, 2.1",
        "1, 200, 0.1, 2, 2.6",
        "1, 140, 0.02, 3, 1.9",
        "1, 280, 0.02, 2, 1.9"
    })
    @Slow
    void aFarLinkThatLosesInBurstsPlays99PercentForTheCopiesThatItsLossNeeds(
            int bundle, int rttMs, double loss, int burstPackets, double mostTimesClean) {
        show.fixBundle(bundle);
        List<Phone> crowd = show.seat(10, rttMs);
        double clean = bytesPerFrame(3);
        crowd.forEach(phone -> {
            phone.loss = loss;
            phone.burstPackets = burstPackets;
            phone.jitterNs = 10 * Timing.MS;
            phone.startCounting();
        });

        double lossy = bytesPerFrame(60);

        assertThat(crowd.stream().mapToLong(phone -> phone.played).sum()).isGreaterThan(10 * 3000 * 99 / 100);
        assertThat(lossy / clean).isLessThan(mostTimesClean);
    }

    @Test
    void aPhoneWithLittleLossAndTimeToAskTwiceIsSentHardlyAnyRepeats() {
        show.fixBundle(3);
        List<Phone> crowd = show.seat(10, 110);
        double clean = bytesPerFrame(3);
        crowd.forEach(phone -> {
            phone.loss = 0.01;
            phone.startCounting();
        });

        assertThat(bytesPerFrame(20)).isLessThan(clean * 1.15);
        assertThat(crowd.stream().mapToLong(phone -> phone.played).sum()).isGreaterThan(10 * 1000 * 99 / 100);
    }

    @Test
    void repeatsEndWithTheLoss() {
        List<Phone> crowd = show.seat(5, 200);
        double clean = bytesPerFrame(3);
        crowd.forEach(phone -> phone.loss = 0.02);
        show.run(10_000);
        crowd.forEach(phone -> phone.loss = 0);
        show.run(30_000);

        assertThat(bytesPerFrame(3)).isLessThan(clean * 1.02);
    }

    @ParameterizedTest
    @CsvSource({"1, 200", "3, 200", "1, 140"})
    void aFailoverOnACleanLinkTurnsNoRepeatsOn(int bundle, int rttMs) {
        show.fixBundle(bundle);
        List<Phone> crowd = show.seat(12, rttMs);
        double clean = bytesPerFrame(3);

        show.kill(show.serverOf(crowd.getFirst()));
        show.run(4000);

        assertThat(show.moves()).isPositive();
        assertThat(bytesPerFrame(3)).isLessThan(clean * 1.02);
    }

    /** For each frame that was spoken, and each listener. */
    private double bytesPerFrame(int seconds) {
        long spoken = show.spoken;
        bytes = 0;
        show.run(seconds * 1000L);
        return (double) bytes / (double) (show.spoken - spoken) / show.phones.size();
    }
}
