package com.stagecast.relay.mixer;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.player.sound.Decoder;
import com.stagecast.relay.player.sound.Pcm;
import com.stagecast.relay.protocol.speak.Cast;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MixTest {
    @ParameterizedTest
    @CsvSource({"6, false", "7, true", "8, false"})
    void aVoiceIsMixedOnlyUnderTheGrantThatItWasAdmittedUnder(long grant, boolean isMixed) {
        Mix mix = new Mix();
        mix.setVoices(List.of(new Cast.Voice(1, "ann", 0, false, 0)));
        long nowNs = Timing.SECOND;
        mix.offer(
                1,
                new Frame(
                        7,
                        1,
                        true,
                        0,
                        20_000,
                        nowNs,
                        Lane.A,
                        1,
                        TrialStage.speech(1).getFirst()),
                nowNs);

        assertThat(mix.next(grant, nowNs + Mix.BLOCK_NS) != null).isEqualTo(isMixed);
    }

    /** An encoder that reads 4,096 samples at 44.1 kHz, or 100 ms, at a time. */
    @ParameterizedTest
    @CsvSource({"92880, 5", "92880, 25", "92880, 45", "100000, 45"})
    void aVoiceWhosePacketsComeInBurstsIsUnbrokenBesideASteadyOne(long burstUs, int tripMs) {
        Mix mix = new Mix();
        mix.setVoices(List.of(new Cast.Voice(1, "ann", -60, false, 0), new Cast.Voice(2, "bo", 0, false, 0)));
        byte[] packet = TrialStage.speech(1).getFirst();
        Random random = new Random(1);
        long[] lateUs = random.longs(200, 0, 5000).toArray();
        int next = 0;
        long lastCaptureNs = 0;
        int breaks = 0;
        for (int ms = 0; ms < 10_000; ms++) {
            long nowNs = Timing.SECOND + ms * Timing.MS;
            for (int burst = (int) Math.ceilDiv(next * 20_000L, burstUs);
                    burst * burstUs + lateUs[burst] <= (ms - tripMs) * 1000L;
                    burst = (int) Math.ceilDiv(++next * 20_000L, burstUs)) {
                mix.offer(2, frame(next, packet), nowNs);
            }
            if (ms % 20 == 0) {
                mix.offer(1, frame(ms / 20, packet), nowNs);
                Mix.Block block = mix.next(1, nowNs);
                long captureNs = block == null ? 0 : block.captureNs();
                breaks += ms > 2000 && captureNs - lastCaptureNs != Mix.BLOCK_NS ? 1 : 0;
                lastCaptureNs = captureNs;
            }
        }

        assertThat(breaks).isZero();
    }

    private static Frame frame(int number, byte[] packet) {
        long captureNs = Timing.SECOND + number * Mix.BLOCK_NS;
        return new Frame(1, number + 1, number == 0, number * 20_000L, 20_000, captureNs, Lane.A, 1, packet);
    }

    /** The codec keeps only the energy of high notes, so their decoded peaks are far above those that were encoded. */
    @Test
    void aLoudShrillVoiceDoesNotClip() {
        for (int hz : new int[] {110, 2100, 3700, 5300, 7100, 9100, 11_900}) {
            assertThat(decodedPeak(hz)).as("the decoded peak at %d Hz", hz).isLessThan(32_000);
        }
    }

    private static int decodedPeak(int hz) {
        Output output = Output.forListeners();
        Pcm pcm = new Pcm();
        Decoder decoder = new Decoder(pcm);
        float[] sum = new float[Mix.BLOCK];
        short[] heard = new short[Mix.BLOCK * Pcm.CHANNELS];
        int peak = 0;
        for (int block = 0; block < 100; block++) {
            for (int i = 0; i < sum.length; i++) {
                double wave = Math.signum(Math.sin(2 * Math.PI * hz * (block * Mix.BLOCK + i) / 48_000));
                sum[i] = block % 25 < 20 ? (float) (100_000 * wave) : 0;
            }
            decoder.decode(output.encode(sum));
            pcm.takeInto(heard);
            for (short sample : heard) {
                peak = Math.max(peak, Math.abs(sample));
            }
        }

        return peak;
    }

    /** Some of those bytes decode to silence, so a second voice gives every block a sound. */
    @Test
    void theMixGoesOnThroughAVoiceOfRandomBytesAtFullGain() {
        Mix mix = new Mix();
        mix.setVoices(List.of(new Cast.Voice(1, "ann", 20, false, 0), new Cast.Voice(2, "bo", 0, true, 0)));
        Random random = new Random(7919);
        byte[] speech = TrialStage.speech(1).getFirst();
        int sounding = 0;
        for (int i = 0; i < 300; i++) {
            long nowNs = Timing.SECOND + i * Mix.BLOCK_NS;
            byte[] packet = new byte[random.nextInt(100)];
            random.nextBytes(packet);
            boolean startsTake = random.nextInt(50) == 0;
            mix.offer(1, new Frame(1, i + 1, startsTake, i * 20_000L, 20_000, nowNs, Lane.A, 1, packet), nowNs);
            mix.offer(2, frame(i, speech), nowNs);
            Mix.Block block = mix.next(1, nowNs);
            sounding += block != null && block.packet().length > 20 ? 1 : 0;
        }

        assertThat(sounding).isEqualTo(299);
    }
}
