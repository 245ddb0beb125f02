package com.stagecast.relay.player.sound;

import static com.stagecast.relay.player.sound.Rehearsal.FRAME_NS;
import static com.stagecast.relay.player.sound.Rehearsal.frame;
import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import io.github.jaredmdobson.concentus.OpusApplication;
import io.github.jaredmdobson.concentus.OpusEncoder;
import io.github.jaredmdobson.concentus.OpusException;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JitterBufferTest {
    private static final long LOST = -1;

    private final Rehearsal show = new Rehearsal();
    private final Random random = new Random(1);

    @Test
    void framesThatComeInUnevenBundlesSoundWithoutAFlaw() {
        send(500, i -> (2 - i % 3) * FRAME_NS + (20 + random.nextInt(25)) * MS);

        show.play(10 * SECOND);

        assertThat(show.flaws()).isEmpty();
        assertThat(show.buffer.stats().concealedNs()).isZero();
        assertThat(show.buffer.stats().delayNs()).isLessThan(120 * MS);
    }

    @ParameterizedTest
    @ValueSource(longs = {9_900_000, 10_100_000})
    void aDeviceThatRunsOnePercentOffKeepsItsDelayAndHasNoFlaw(long blockNs) {
        send(1500, i -> 20 * MS);

        show.play(30 * SECOND, blockNs, 1);

        assertThat(show.flaws()).isEmpty();
        assertThat(show.buffer.stats().concealedNs()).isZero();
        assertThat(show.longestDelayNs).isLessThan(110 * MS);
    }

    @Test
    void aDeviceThatAsksFor40MsAtOnceHasNoFlaw() {
        send(500, i -> 20 * MS);

        show.play(10 * SECOND, 40 * MS, 4);

        assertThat(show.flaws()).isEmpty();
        assertThat(show.buffer.stats().concealedNs()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 10, 14, 15, 20, 25})
    void aDeviceThatTakesManyBlocksAtOnceIsNotStarvedOnAnUnevenLink(int blocks) {
        send(1000, i -> (i % 13 == 3 ? 100 : 20) * MS);
        show.play(2 * SECOND, 10 * MS * blocks, blocks);
        long learningNs = show.buffer.stats().concealedNs();

        show.play(17 * SECOND, 10 * MS * blocks, blocks);

        assertThat(show.buffer.stats().concealedNs()).isEqualTo(learningNs);
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 20, 30})
    void aBluetoothHeadsetThatTakes150MsOrMoreAtOnceHasNoFlawAfterItsFirstTwoSeconds(int blocks) {
        send(1000, i -> (20 + random.nextInt(20)) * MS);

        show.play(19 * SECOND, 10 * MS * blocks, blocks);

        assertThat(show.flaws()).allMatch(block -> block < 200);
        assertThat(show.longestDelayNs).isLessThan(Timing.MAX_AGE_NS);
    }

    @Test
    void aDeviceThatFillsADeepBufferAtItsStartGetsTheUsualDelay() {
        send(200, i -> 20 * MS);
        show.play(10 * MS, 10 * MS, 14);

        show.play(3 * SECOND);

        assertThat(show.flaws()).isEmpty();
        assertThat(show.longestDelayNs).isLessThan(110 * MS);
    }

    @Test
    void aPhoneWhoseClockStoodStillInItsSleepResumesWithItsUsualDelay() {
        send(50, i -> 20 * MS);
        show.play(SECOND + 10 * MS);
        show.buffer.clear();

        for (int i = 50; i < 150; i++) {
            show.send(retold(i, 1, 1000 + i, Frame.FULL_LIFE_US, frame(i).payload()), 20 * MS);
        }
        show.play(2 * SECOND);

        assertThat(show.longestDelayNs).isLessThan(110 * MS);
    }

    @Test
    void aTurnSoundsUntilItsDeadlineAndNothingOfItInTheNext() {
        long deadlineNs = 2 * SECOND;
        Encoder quiet = new Encoder();
        for (int i = 0; i < 150; i++) {
            int lifeUs = (int) Math.min(Frame.FULL_LIFE_US, (deadlineNs - i * FRAME_NS) / 1000);
            show.send(
                    lifeUs > 0
                            ? retold(i, 1, i, lifeUs, frame(i).payload())
                            : retold(i, 2, i, Frame.FULL_LIFE_US, quiet.encode(Encoder.newBlock())),
                    20 * MS);
        }

        show.play(3 * SECOND);

        assertThat(show.flaws().get(0)).isBetween(200, 201);
        assertThat(show.peaks.subList(202, 300)).allMatch(peak -> peak < 10);
    }

    @Test
    void stallsThatRecurAreConcealedOnceAndTheDelayFallsWhenTheyEnd() {
        send(1500, i -> (i < 400 && i % 100 == 99 ? 200 : 20) * MS);

        show.play(30 * SECOND);

        assertThat(show.buffer.stats().concealedNs()).isBetween(100 * MS, 140 * MS);
        assertThat(show.flaws()).isNotEmpty().allMatch(block -> block < 230);
        assertThat(show.buffer.stats().delayNs()).isLessThan(100 * MS);
    }

    @Test
    void aLostFrameIsPlayedFromTheCopyInTheNext() {
        send(100, i -> i == 12 ? LOST : 20 * MS);

        show.play(2 * SECOND);

        assertThat(show.buffer.stats().recoveredNs()).isEqualTo(FRAME_NS);
        assertThat(show.buffer.stats().concealedNs()).isZero();
    }

    @Test
    void ofTwoLostFramesTheFirstIsMadeUpAndIsNotSilence() {
        send(100, i -> i == 12 || i == 13 ? LOST : 20 * MS);

        show.play(2 * SECOND);

        assertThat(show.buffer.stats().recoveredNs()).isEqualTo(FRAME_NS);
        assertThat(show.buffer.stats().concealedNs()).isEqualTo(FRAME_NS);
        assertThat(show.peaks.subList(20, 50)).allMatch(peak -> peak > 500);
    }

    @Test
    void noFrameSoundsLateOnAnyLink() {
        send(1500, i -> random.nextInt(20) == 0 ? LOST : (random.nextInt(30) == 0 ? 379 : 250) * MS);

        show.play(30 * SECOND, 30 * MS, 3);

        assertThat(show.longestDelayNs).isBetween(350 * MS, Timing.MAX_AGE_NS);
        assertThat(show.buffer.stats().playedNs()).isGreaterThan(26 * SECOND);
    }

    @Test
    void aDeviceThatHasStoodStillPlaysNothingOld() {
        send(100, i -> 20 * MS);
        show.play(SECOND + 10 * MS);
        show.nowNs += 5 * SECOND;
        show.peaks.clear();

        show.play(SECOND);

        assertThat(show.peaks).containsOnly(0);
    }

    @Test
    void aSpeakersPauseIsSilentAndIsNotCountedAsConcealed() {
        send(50, i -> 20 * MS);

        show.play(3 * SECOND);

        assertThat(show.peaks.subList(125, 300)).containsOnly(0);
        assertThat(show.buffer.stats())
                .extracting(SoundStats::playedNs, SoundStats::concealedNs)
                .containsExactly(SECOND, 0L);
    }

    @Test
    void bytesThatAreNotOpusCostOnlyTheirOwnTime() {
        for (int i = 0; i < 1200; i++) {
            byte[] noise = new byte[random.nextInt(i % 2 == 0 ? 4 : 200)];
            random.nextBytes(noise);
            if (i % 7 != 3 || i >= 1000) {
                show.send(i < 1000 ? frame(i, noise) : frame(i), 20 * MS);
            }
        }

        show.play(24 * SECOND);

        assertThat(show.flaws()).allMatch(block -> block < 2100);
    }

    @Test
    void aToneOnTheLeftStaysOnTheLeft() throws OpusException {
        OpusEncoder stereo = new OpusEncoder(Pcm.RATE, 2, OpusApplication.OPUS_APPLICATION_AUDIO);
        stereo.setBitrate(128_000);
        short[] left = new short[2 * 960];
        for (int i = 0; i < 960; i++) {
            left[2 * i] = (short) (8000 * Math.sin(2 * Math.PI * i / 96));
        }
        byte[] packet = new byte[1000];
        for (int i = 0; i < 50; i++) {
            show.send(frame(i, Arrays.copyOf(packet, stereo.encode(left, 0, 960, packet, 0, packet.length))), 0);
        }
        show.play(SECOND / 2);
        short[] block = JitterBuffer.newBlock();

        show.buffer.read(block, show.nowNs);

        long[] sums = new long[2];
        for (int i = 0; i < block.length; i++) {
            sums[i % 2] += Math.abs(block[i]);
        }
        assertThat(sums[0]).isGreaterThan(20 * sums[1]);
    }

    /** A frame that was captured at its number's time, and has this place in its take. */
    private static Frame retold(int number, long grant, int place, int lifeUs, byte[] payload) {
        long mediaUs = place * FRAME_NS / 1000;
        long captureNs = frame(number).captureNs();
        return new Frame(grant, place + 1, false, mediaUs, Encoder.PACKET_US, captureNs, lifeUs, Lane.A, 1, payload);
    }

    private void send(int frames, IntToLongFunction delayNs) {
        for (int i = 0; i < frames; i++) {
            long itsNs = delayNs.applyAsLong(i);
            if (itsNs != LOST) {
                show.send(frame(i), itsNs);
            }
        }
    }
}
