package com.stagecast.relay.edge.whep;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.listen.TwinProgress;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby has only its owner's mark, and gets the packets of RTP twins under other sequences than the owner did. */
class TimelineTest {
    private static final long OWNERS_BASE = 2L << 24;
    private static final long STANDBYS_BASE = 5L << 24;
    private static final long LAG_MS = 130;

    @Test
    void aStandbySendsNoTwinsPacketThatTheOwnersMarkCovers() {
        Timeline mark = toldToStandby(ownerUpTo(5));

        assertThat(IntStream.range(2, 8).filter(packet -> mark.isBefore(atStandby(packet))))
                .containsExactly(6, 7);
    }

    @Test
    void aTwinsPacketThatBothSendHasOneTimestampSoThePlayerDropsTheSecond() {
        Timeline mark = toldToStandby(ownerUpTo(5));

        assertThat(mark.then(atStandby(7)).timestamp()).isEqualTo(ownerUpTo(7).timestamp());
    }

    @Test
    void aStandbySendsNoTwinsPacketFromBeforeTheEncodersRestart() {
        Frame restarted = new Frame(
                1,
                OWNERS_BASE + 9000,
                true,
                TwinProgress.START_US + 900_000_000,
                20_000,
                120 * Timing.MS,
                Lane.A,
                1,
                new byte[3]);
        Timeline mark = toldToStandby(ownerUpTo(5).then(restarted));

        assertThat(mark.isBefore(atStandby(4))).isFalse();
    }

    @Test
    void aBackupEncoderThatCountsLikeTheMainOneIsSentWhole() {
        Frame main = new Frame(1, OWNERS_BASE + 5, false, 60_100_000, 20_000, 0, Lane.A, 1, new byte[3]);
        Frame backup = new Frame(1, STANDBYS_BASE + 4, true, 60_080_000, 20_000, 0, Lane.A, 1, new byte[3]);

        assertThat(Timeline.EMPTY.then(main).isBefore(backup)).isTrue();
    }

    @Test
    void aServerThatMissedSecondsOfATakeStampsItsNextFrameAsTheOtherDoes() {
        Timeline back = ownerUpTo(5).then(frame(OWNERS_BASE, 205, false, 7));

        assertThat(back.timestamp()).isEqualTo(ownerUpTo(205).timestamp());
        assertThat(back.step()).isOne();
        assertThat(back.afterSilence()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 9})
    void aServerStampsANewSpeakerAsItWasToldWhicheverFrameItBeginsWith(int first) {
        Timeline owners = ownerUpTo(5).then(ofGrant(2, 3, 0));
        Starts starts = new Starts();
        starts.add(owners);

        assertThat(starts.place(ownerUpTo(2), ofGrant(2, first, 30)).timestamp())
                .isEqualTo(owners.timestamp() + (first - 3) * 960);
    }

    @Test
    void eachOfTwoSpeakersWhoBeganSinceTheMarkIsStampedAsTold() {
        Timeline second = ownerUpTo(5).then(ofGrant(2, 0, 0));
        Timeline third = second.then(ofGrant(3, 0, 100));
        Starts starts = new Starts();
        starts.add(second);
        starts.add(third);

        Timeline standbys = starts.place(ownerUpTo(5), ofGrant(2, 0, 7));

        assertThat(standbys.timestamp()).isEqualTo(second.timestamp());
        assertThat(starts.place(standbys, ofGrant(3, 0, 130)).timestamp()).isEqualTo(third.timestamp());
    }

    @Test
    void aTwinsFirstPacketIsStampedAsToldOfTheOtherTwins() {
        Starts starts = new Starts();
        starts.add(ownerUpTo(0));

        assertThat(starts.place(Timeline.EMPTY, atStandby(2)).timestamp())
                .isEqualTo(ownerUpTo(2).timestamp());
    }

    @Test
    void aSpeakersNextSourceIsNotPlacedByWhatWasToldOfTheFirst() {
        Starts starts = new Starts();
        starts.add(ownerUpTo(5).then(ofGrant(2, 0, 0)));
        Frame next = new Frame(2, STANDBYS_BASE, true, 0, 20_000, 800 * Timing.MS, Lane.A, 1, new byte[3]);

        assertThat(starts.place(ownerUpTo(5), next).timestamp())
                .isEqualTo(ownerUpTo(5).then(next).timestamp());
    }

    private static Frame ofGrant(long grant, int packet, long lagMs) {
        long captureNs = (500 + packet * 20L + lagMs) * Timing.MS;
        return new Frame(
                grant, OWNERS_BASE + packet, packet == 0, packet * 20_000L, 20_000, captureNs, Lane.A, 1, new byte[3]);
    }

    private static Timeline ownerUpTo(int last) {
        Timeline timeline = Timeline.EMPTY;
        for (int packet = 0; packet <= last; packet++) {
            timeline = timeline.then(frame(OWNERS_BASE, packet, false, 0));
        }
        return timeline;
    }

    private static Timeline toldToStandby(Timeline timeline) {
        Writer message = new Writer();
        timeline.write(message, Timing.SECOND);
        return Timeline.read(new Reader(message.toBytes()), Timing.SECOND);
    }

    private static Frame atStandby(int packet) {
        return frame(STANDBYS_BASE, packet, true, LAG_MS);
    }

    private static Frame frame(long base, int packet, boolean startsTake, long lagMs) {
        long mediaUs = TwinProgress.START_US + packet * 20_000L;
        long captureNs = (packet * 20L + lagMs) * Timing.MS;
        return new Frame(1, base + packet, startsTake, mediaUs, 20_000, captureNs, Lane.A, 1, new byte[3]);
    }
}
