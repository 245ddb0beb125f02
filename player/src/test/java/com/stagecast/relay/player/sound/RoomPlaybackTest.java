package com.stagecast.relay.player.sound;

import static com.stagecast.relay.player.sound.Rehearsal.FRAME_NS;
import static com.stagecast.relay.player.sound.Rehearsal.START_NS;
import static com.stagecast.relay.player.sound.Rehearsal.frame;
import static com.stagecast.relay.protocol.message.RoomMessage.NEVER;
import static com.stagecast.relay.protocol.message.RoomMessage.NO_CAPTURE;
import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.sdk.listen.Voice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RoomPlaybackTest {
    private static final MessageSender BACKEND = MessageSender.backend(1);
    private static final MessageSender ANA = new MessageSender(1, 7, "ana");

    private final Rehearsal show = new Rehearsal();
    private final RoomPlayback playback = show.buffer;
    private long number;

    @ParameterizedTest
    @CsvSource({"10, 0", "100, 0", "250, 0", "10, 2500", "250, 2500"})
    void aCaptionThatComesBeforeTheFirstWordIsHandedOverWithIt(long transitMs, long delayMs) {
        playback.setDelay(delayMs * MS);
        speak(50, 100, (transitMs + 20) * MS);
        show.play(SECOND + transitMs * MS);

        offer(ANA, captureOf(50), captureOf(50), show.nowNs + SECOND);
        show.play(4 * SECOND);

        assertThat(show.handed).hasSize(1);
        assertThat(show.handed.get(0).atNs()).isCloseTo(firstSoundNs(), within(20 * MS));
    }

    @Test
    void withADelayACaptionThatCameTwoSecondsAfterItsWordIsStillInTime() {
        playback.setDelay(3 * SECOND);
        speak(50, 200, 30 * MS);
        show.play(3 * SECOND);

        offer(ANA, show.nowNs - 30 * MS, captureOf(50), show.nowNs + 300 * MS);
        show.play(2 * SECOND);

        assertThat(show.handed.get(0).atNs()).isCloseTo(firstSoundNs(), within(20 * MS));
    }

    @Test
    void aMessageWaitsForTheDevicesBuffer() {
        playback.setOutputLatency(150 * MS);
        speak(50, 100, 30 * MS);
        offer(BACKEND, START_NS, captureOf(50), NEVER);

        show.play(2 * SECOND);

        assertThat(show.handed.get(0).atNs()).isCloseTo(firstSoundNs() + 150 * MS, within(20 * MS));
    }

    @Test
    void eachVoicesCaptionGoesWithItsOwnTrack() {
        MessageSender bo = new MessageSender(2, 8, "bo");
        for (int i = 0; i < 60; i++) {
            playback.offer(new Voice("ana", 0, false), ofTrack(1, i), show.nowNs);
            if (i >= 10) {
                playback.offer(new Voice("bo", 0, false), ofTrack(2, i - 10), show.nowNs);
            }
            if (i == 40) { // by the messages' own trips they would be due together
                offer(ANA, show.nowNs, captureOf(40), show.nowNs + SECOND);
                offer(bo, show.nowNs, captureOf(40), show.nowNs + SECOND);
            }
            show.play(FRAME_NS);
        }

        assertThat(show.handed).map(each -> each.delivery().sender()).containsExactly(ANA, bo);
        assertThat(show.handed).map(each -> (each.atNs() - captureOf(40)) / MS).containsExactly(60L, 260L);
    }

    @Test
    void inASilentRoomAMessageWaitsForItsMomentAndOnlyItsSendersLaterOnesWaitBehindIt() {
        offer(BACKEND, START_NS, START_NS + SECOND, NEVER);
        playback.onMissed(BACKEND, 2, show.nowNs);
        offer(BACKEND, START_NS, NO_CAPTURE, NEVER);
        offer(ANA, START_NS, NO_CAPTURE, START_NS + 300 * MS);

        show.play(2 * SECOND);

        assertThat(story()).containsExactly("3 at 0", "1 at 1060", "missed 2 at 1060", "2 at 1060");
    }

    @Test
    void aSpeakersMessageLeavesBeforeItsFenceIfItsMomentWouldBeLater() {
        speak(0, 50, 200 * MS);
        show.play(500 * MS);

        offer(ANA, START_NS + 400 * MS, START_NS + 400 * MS, START_NS + 600 * MS);
        show.play(SECOND);

        assertThat(story()).containsExactly("1 at 570");
    }

    @Test
    void aSpeakerWhoIsVouchedForAgainHasTheirMessageHeldOn() {
        speak(0, 50, 200 * MS);
        show.play(500 * MS);

        offer(ANA, START_NS + 400 * MS, START_NS + 400 * MS, START_NS + 600 * MS);
        playback.onVouched(ANA, START_NS + 800 * MS);
        show.play(SECOND);

        assertThat(story()).containsExactly("1 at 660");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 2000})
    void aMessageThatIsStillHeldWhenItsSpeakerIsFencedIsNeverHandedOver(long delayMs) {
        playback.setDelay(delayMs * MS);
        show.play(3 * SECOND);
        offer(ANA, show.nowNs, show.nowNs, show.nowNs + 300 * MS);

        show.nowNs += (delayMs + 300) * MS; // the application stands still
        show.play(6 * SECOND);

        assertThat(story()).containsExactly("missed 1 at " + (8000 + delayMs));
    }

    @Test
    void anApplicationThatStandsStillLosesNoMessageOfASpeakerWhoKeepsTheFloor() {
        offer(ANA, START_NS, START_NS, START_NS + 300 * MS);
        show.nowNs += 2 * SECOND;
        show.play(50 * MS);

        playback.onVouched(ANA, show.nowNs + 300 * MS);
        show.play(50 * MS);

        assertThat(story()).containsExactly("1 at 2050");
    }

    @Test
    void whatANewListenerGetsAgainAfterARenewedTokenIsHandedOverOnlyOnce() {
        offer(BACKEND, START_NS, NO_CAPTURE, NEVER);
        show.play(10 * MS);

        number = 0;
        offer(BACKEND, START_NS, NO_CAPTURE, NEVER);
        offer(BACKEND, START_NS, NO_CAPTURE, NEVER);
        show.play(10 * MS);
        playback.clear();
        number = 1;
        offer(BACKEND, START_NS, NO_CAPTURE, NEVER);
        show.play(10 * MS);

        assertThat(story()).containsExactly("1 at 0", "2 at 10", "2 at 20");
    }

    @Test
    void afterASleepASpeakersMessageWaitsForANewVouch() {
        offer(ANA, START_NS, START_NS, START_NS + 300 * MS);

        playback.onSleep(3600 * SECOND);
        show.play(6 * SECOND);

        assertThat(story()).containsExactly("missed 1 at 5000");
    }

    @Test
    void delayedSoundIsTheLiveSoundThatMuchLater() {
        Rehearsal live = new Rehearsal();
        for (int i = 10; i < 200; i++) {
            if (i % 17 != 0) {
                live.send(frame(i), (i % 13 == 0 ? 150 : 20) * MS);
                show.send(frame(i), (i % 13 == 0 ? 150 : 20) * MS);
            }
        }
        playback.setDelay(60 * SECOND);

        live.play(5 * SECOND);
        show.play(65 * SECOND);

        assertThat(show.peaks.subList(0, 6000)).containsOnly(0);
        assertThat(show.peaks.subList(6000, 6500)).isEqualTo(live.peaks);
        assertThat(playback.stats()).isEqualTo(live.buffer.stats());
    }

    @Test
    void aFrameThatWasTooOldLiveIsNotPlayedLater() {
        playback.setDelay(2 * SECOND);
        speak(0, 50, 401 * MS);

        show.play(4 * SECOND);

        assertThat(show.peaks).containsOnly(0);
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 100, 3000})
    void aLongerDelayPausesWithoutAClickAndLosesNothing(long moreMs) {
        speak(0, 200, 20 * MS);
        show.play(SECOND);

        playback.setDelay(moreMs * MS);
        show.play(7 * SECOND);

        assertThat(show.peaks.subList(50, 400 + (int) moreMs / 10))
                .filteredOn(peak -> peak == 0)
                .hasSize((int) moreMs / 10);
        assertThat(show.steps).allMatch(step -> step < 1000);
        assertThat(playback.stats().playedNs()).isEqualTo(200 * FRAME_NS);
        assertThat(playback.stats().concealedNs()).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {10, 100, 3000})
    void aShorterDelaySkipsThatMuchSoundWithoutAClickAndNoMessage(long lessMs) {
        playback.setDelay(3 * SECOND);
        speak(0, 400, 20 * MS);
        show.play(1500 * MS);
        offer(ANA, show.nowNs, show.nowNs, show.nowNs + 300 * MS);
        show.play(2500 * MS);

        playback.setDelay((3000 - lessMs) * MS);
        show.play(200 * MS);
        assertThat(playback.stats().delayNs()).isCloseTo(80 * MS, within(20 * MS));
        show.play(8 * SECOND);

        assertThat(story()).containsExactly("1 at " + Math.max(4010, 4580 - lessMs));
        assertThat(show.steps).allMatch(step -> step < 1000);
        assertThat(playback.stats().playedNs()).isCloseTo((8000 - lessMs) * MS, within(FRAME_NS));
    }

    @Test
    void aRoomsEndComesAfterItsLastSoundAndMessages() {
        playback.setDelay(2 * SECOND);
        speak(0, 40, 20 * MS);
        show.play(SECOND);
        List<Long> endedNs = new ArrayList<>();

        offer(BACKEND, show.nowNs, show.nowNs, NEVER);
        playback.atEnd(() -> endedNs.add(show.nowNs), show.nowNs);
        show.play(3 * SECOND);

        assertThat(endedNs).containsExactly(START_NS + 3 * SECOND);
        assertThat(story()).containsExactly("1 at 3000");
        assertThat(playback.stats().playedNs()).isEqualTo(40 * FRAME_NS);
    }

    @Test
    void aWallClockThatIsSetForwardCostsNoDelayedSoundButALongSleepDoes() {
        playback.setDelay(2 * SECOND);
        speak(0, 100, 20 * MS);
        show.play(1500 * MS);

        playback.onSleep(500 * MS);
        show.play(SECOND);
        long playedNs = playback.stats().playedNs();
        playback.onSleep(60 * SECOND);
        show.play(3 * SECOND);

        assertThat(playback.stats().playedNs()).isEqualTo(playedNs).isGreaterThan(400 * MS);
    }

    @Test
    void whatWaitsIsBounded() {
        DelayLine line = new DelayLine();
        List<Integer> kept = new ArrayList<>();
        IntStream.range(0, 100_000).forEach(i -> line.addSound(0, 1100, () -> kept.add(i)));
        line.release(0);
        for (int i = 0; i < MessageSchedule.MOST_HELD + 5; i++) {
            offer(BACKEND, START_NS, NO_CAPTURE, NEVER);
        }
        show.play(10 * MS);

        assertThat(kept.size() * 1100).isBetween(DelayLine.MOST_BYTES / 2, DelayLine.MOST_BYTES);
        assertThat(story()).hasSize(MessageSchedule.MOST_HELD + 1).endsWith("missed 5 at 0");
        assertThatIllegalArgumentException().isThrownBy(() -> playback.setDelay(60 * SECOND + 1));
        assertThatIllegalArgumentException().isThrownBy(() -> playback.setDelay(-1));
    }

    private void speak(int from, int to, long transitNs) {
        IntStream.range(from, to).forEach(i -> show.send(frame(i), transitNs));
    }

    private void offer(MessageSender sender, long sentNs, long captureNs, long expiresNs) {
        playback.offer(
                new RoomMessage(sender, ++number, sentNs, captureNs, "caption", new byte[1], false, expiresNs),
                show.nowNs);
    }

    private long firstSoundNs() {
        return START_NS
                + 10 * MS * show.peaks.stream().takeWhile(peak -> peak == 0).count();
    }

    private List<String> story() {
        return show.handed.stream()
                .map(each -> {
                    RoomMessage message = each.delivery().message();
                    return (message == null ? "missed " + each.delivery().missed() : message.number()) + " at "
                            + (each.atNs() - START_NS) / MS;
                })
                .toList();
    }

    private static long captureOf(int frame) {
        return frame(frame).captureNs();
    }

    private static Frame ofTrack(long voice, int number) {
        Frame lone = frame(number);
        return new Frame(
                Track.grantOf(voice),
                lone.sequence(),
                lone.startsTake(),
                lone.mediaUs(),
                lone.durationUs(),
                lone.captureNs(),
                Lane.A,
                1,
                lone.payload());
    }
}
