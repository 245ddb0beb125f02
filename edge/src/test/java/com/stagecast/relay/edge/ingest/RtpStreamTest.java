package com.stagecast.relay.edge.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.protocol.wire.Timing;
import org.junit.jupiter.api.Test;

class RtpStreamTest {
    private static final long FRAME_NS = 20 * Timing.MS;

    private final RtpStream stream = new RtpStream();

    @Test
    void aTwinThatStartsAfterSeveralWrapsCountsAlike() {
        long highest = -1;
        for (int i = 65_000; i < 200_000; i++) {
            highest = stream.place(packet(i), highest, i * FRAME_NS).count();
        }

        RtpStream.Place late = new RtpStream().place(packet(200_000), highest - 3, 0);
        RtpStream.Place early = stream.place(packet(200_000), highest, 200_000 * FRAME_NS);
        assertThat(late.count()).isEqualTo(early.count()).isEqualTo(highest + 1);
        assertThat(late.mediaUs()).isEqualTo(early.mediaUs());
    }

    @Test
    void audioThatQueuedDuringAStallKeepsItsAge() {
        stream.place(packet(0), -1, 0);
        long wokeNs = 100 * FRAME_NS;

        assertThat(wokeNs - stream.place(packet(1), -1, wokeNs).captureNs()).isGreaterThan(Timing.SECOND);
        assertThat(stream.place(packet(100), -1, wokeNs).captureNs()).isEqualTo(wokeNs);
    }

    @Test
    void anEncoderThatStartsOverIsHeardAgainWithinASecond() {
        long highest = stream.place(packet(20_000), -1, 0).count();
        RtpStream.Place place = null;
        for (int i = 1; i <= 30; i++) {
            place = stream.place(packet(i), highest, i * FRAME_NS);
        }

        assertThat(place.count()).isGreaterThan(highest);
        assertThat(place.captureNs()).isEqualTo(30 * FRAME_NS);
    }

    private static RtpHeader packet(int number) {
        return new RtpHeader(false, false, 111, number & 0xffff, number * 960, 7);
    }
}
