package com.stagecast.relay.player.sound;

import static com.stagecast.relay.player.sound.Rehearsal.FRAME_NS;
import static com.stagecast.relay.player.sound.Rehearsal.START_NS;
import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.sdk.listen.Voice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A player's mix of a stage's voices. The codec is a stand-in whose packets name a tone, so every sample is known. */
class SeveralVoicesTest {
    private static final long TRANSIT_NS = 20 * MS;
    private static final int LOW_HZ = 200;
    private static final int HIGH_HZ = 500;

    private final JitterBuffer buffer = new JitterBuffer(new Tones());
    private final List<Arrival> arrivals = new ArrayList<>();
    private final List<short[]> blocks = new ArrayList<>();
    private final List<List<String>> talking = new ArrayList<>();

    private record Arrival(String voice, int gainDb, Frame frame, long atNs) {}

    @Test
    void voicesAreAddedWithTheirGains() {
        say("ann", 0, LOW_HZ, 4000, 0, 50);
        say("bo", -12, HIGH_HZ, 4000, 0, 50);

        play(100);

        assertThat(amplitude(50, LOW_HZ)).isCloseTo(4000, within(40.0));
        assertThat(amplitude(50, HIGH_HZ)).isCloseTo(1005, within(40.0));
    }

    @Test
    void aVoiceIsHeardNoLaterThanALoneSpeaker() {
        say("ann", 0, LOW_HZ, 4000, 0, 50);
        SeveralVoicesTest alone = new SeveralVoicesTest();
        alone.say("", 0, LOW_HZ, 4000, 0, 50);

        play(120);
        alone.play(120);

        assertThat(blocks).containsExactlyElementsOf(alone.blocks);
    }

    @Test
    void aVoiceThatStallsHoldsUpNoOther() {
        say("ann", 0, LOW_HZ, 4000, 0, 100);
        say("bo", 0, HIGH_HZ, 4000, 0, 100);
        arrivals.replaceAll(each -> each.voice.equals("bo") && each.frame.sequence() > 30
                ? new Arrival(each.voice, 0, each.frame, each.atNs + 200 * MS)
                : each);

        play(200);

        assertThat(IntStream.range(10, 200).mapToDouble(block -> amplitude(block, LOW_HZ)))
                .allSatisfy(each -> assertThat(each).isCloseTo(4000, within(400.0)));
        assertThat(amplitude(80, HIGH_HZ)).isLessThan(100);
        assertThat(amplitude(150, HIGH_HZ)).isGreaterThan(3000);
    }

    @Test
    void threeVoicesAtFullScaleAndTheHighestGainAreTurnedDownAndNotClipped() {
        for (String voice : List.of("ann", "bo", "cy")) {
            say(voice, 20, LOW_HZ, Short.MAX_VALUE, 0, 50);
        }

        play(100);

        // Clipping or wrapping around would move the power to the third harmonic.
        assertThat(amplitude(50, LOW_HZ)).isGreaterThan(28_000);
        assertThat(amplitude(50, 3 * LOW_HZ)).isLessThan(0.03 * amplitude(50, LOW_HZ));
    }

    @Test
    void whoIsTalkingChangesWithTheBlockInWhichThatIsHeard() {
        say("bo", 0, LOW_HZ, 4000, 0, 20);
        say("ann", 0, HIGH_HZ, 4000, 10, 100);
        say("whisper", -40, 900, 4000, 0, 100);

        play(150);

        int annBegins = IntStream.range(0, 150)
                .filter(block -> amplitude(block, HIGH_HZ) > 1000)
                .findFirst()
                .orElseThrow();
        assertThat(talking.get(annBegins - 1)).containsExactly("bo");
        assertThat(talking.get(annBegins)).containsExactly("ann", "bo");
        assertThat(talking.get(8 + 40 + 38)).containsExactly("ann", "bo");
        assertThat(talking.get(8 + 40 + 40)).containsExactly("ann");
    }

    @Test
    void theListenersOwnVoiceIsToldOfAndNotPlayed() {
        say("me", 0, LOW_HZ, 4000, 0, 50);

        play(100);

        assertThat(talking.get(50)).containsExactly("me");
        assertThat(blocks).allSatisfy(block -> assertThat(Loudness.dbfs(block)).isEqualTo(-127));
    }

    @Test
    void theFramesThatLeadUpToAWordAddNoDelayToIt() {
        say("ann", 0, LOW_HZ, 4000, 0, 20);
        say("ann", 0, HIGH_HZ, 4000, 48, 70);
        long wordNs = START_NS + 50 * FRAME_NS + TRANSIT_NS;
        arrivals.replaceAll(each ->
                each.frame.sequence() < 48 ? each : new Arrival("ann", 0, each.frame, Math.max(wordNs, each.atNs)));

        play(150);

        assertThat(amplitude(8 + 96, HIGH_HZ)).isGreaterThan(3000);
    }

    @Test
    void aNewGainAppliesFromTheFrameThatBringsIt() {
        say("ann", 0, LOW_HZ, 4000, 0, 50);
        arrivals.replaceAll(each -> new Arrival("ann", each.frame.sequence() < 20 ? 0 : -6, each.frame, each.atNs));

        play(100);

        assertThat(amplitude(8 + 39, LOW_HZ)).isCloseTo(4000, within(40.0));
        assertThat(amplitude(8 + 41, LOW_HZ)).isCloseTo(2005, within(40.0));
    }

    @Test
    void aLongLineOfGuestsSharesTheDecoders() {
        for (int guest = 0; guest < 40; guest++) {
            say("guest " + guest, 0, LOW_HZ, 4000, 10 * guest, 10 * guest + 10);
        }

        play(800);

        assertThat(IntStream.range(8, 800).map(block -> Loudness.dbfs(blocks.get(block))))
                .allMatch(level -> level > -25);
        assertThat(talking.get(799)).contains("guest 39");
    }

    /** The empty name stands for the room's own stream. */
    private void say(String voice, int gainDb, int hz, int amplitude, int from, int to) {
        byte[] tone = ByteBuffer.allocate(9)
                .put((byte) 0xf8)
                .putInt(hz)
                .putInt(amplitude)
                .array();
        for (int i = from; i < to; i++) {
            long captureNs = START_NS + i * FRAME_NS;
            Frame frame = new Frame(
                    Track.grantOf(voice.hashCode()), i, i == from, i * 20_000L, 20_000, captureNs, Lane.A, 1, tone);
            arrivals.add(new Arrival(voice, gainDb, frame, captureNs + TRANSIT_NS));
        }
    }

    private void play(int count) {
        arrivals.sort(Comparator.comparingLong(Arrival::atNs));
        for (long nowNs = START_NS; blocks.size() < count; nowNs += 10 * MS) {
            while (!arrivals.isEmpty() && arrivals.get(0).atNs <= nowNs) {
                Arrival next = arrivals.remove(0);
                if (next.voice.isEmpty()) {
                    buffer.offer(next.frame, next.atNs);
                } else {
                    buffer.offer(new Voice(next.voice, next.gainDb, next.voice.equals("me")), next.frame, next.atNs);
                }
            }
            blocks.add(JitterBuffer.newBlock());
            buffer.read(blocks.get(blocks.size() - 1), nowNs);
            talking.add(buffer.talking());
        }
    }

    private double amplitude(int block, int hz) {
        double sines = 0;
        double cosines = 0;
        for (int sample = 0; sample < TrackBuffer.BLOCK; sample++) {
            double phase = 2 * Math.PI * hz * sample / Pcm.RATE;
            sines += blocks.get(block)[sample * Pcm.CHANNELS] * Math.sin(phase);
            cosines += blocks.get(block)[sample * Pcm.CHANNELS] * Math.cos(phase);
        }
        return 2 * Math.hypot(sines, cosines) / TrackBuffer.BLOCK;
    }

    /** It makes up silence for a lost packet, and has no more decoders than the C library. */
    private static final class Tones implements Opus {
        private int decoders;

        @Override
        public Decoding newDecoding() {
            assertThat(++decoders).isLessThanOrEqualTo(JitterBuffer.MOST_DECODERS);
            return new Decoding() {
                @Override
                public int decode(byte[] packet, boolean copy, short[] into, int at, int mostSamples) {
                    ByteBuffer tone = ByteBuffer.wrap(Arrays.copyOf(packet, 9));
                    int samples = Math.min(mostSamples, 2 * TrackBuffer.BLOCK);
                    for (int i = 0; i < samples * Pcm.CHANNELS; i++) {
                        int sample = i / Pcm.CHANNELS;
                        into[at + i] =
                                (short) (tone.getInt(5) * Math.sin(2 * Math.PI * tone.getInt(1) * sample / Pcm.RATE));
                    }
                    return samples;
                }

                @Override
                public void reset() {}
            };
        }

        @Override
        public Encoding newEncoding(int bitRate, int expectedLossPercent, int complexity) {
            throw new UnsupportedOperationException();
        }
    }
}
