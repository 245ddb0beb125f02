package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.mixer.Limiter;
import com.stagecast.relay.player.sound.Concentus;
import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.player.sound.Opus;
import com.stagecast.relay.player.sound.Pcm;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.ogg.OpusWriter;
import io.github.jaredmdobson.concentus.OpusApplication;
import io.github.jaredmdobson.concentus.OpusEncoder;
import io.github.jaredmdobson.concentus.OpusException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Mixes the voices of a recording's stages into its file. It waits for no voice, so it has all that any listener heard, whatever befell
 * the live mixers. The codec is the one in plain Java, since a speaker may send any bytes and this runs in the recorder's own process.
 */
final class StageMix {
    private static final int RATE = 48_000;
    private static final int BLOCK_US = Encoder.PACKET_US;
    private static final int BLOCK = samplesIn(BLOCK_US);
    private static final int LONGEST_PACKET = samplesIn(Frame.MAX_DURATION_US);

    /** Higher than the voices' own, since this is their second encoding. */
    private static final int BIT_RATE = 64_000;

    /** A voice talks while it is over -45 dB of full scale, after its gain. */
    private static final float TALKING_LEVEL = 184;

    /** A voice's pieces are opened this long before its first frame is due. */
    private static final long OPENED_EARLY_US = 5_000_000;

    private final Recording recording;
    private final Survey survey;
    private final Function<Survey.Voice, VoiceReader> readers;
    private final Speech speech;
    private final Gaps gaps;
    private final OpusWriter ogg;
    private final Queue<Survey.Voice> unopened;
    private final List<Strip> strips = new ArrayList<>();
    private final Limiter limiter = new Limiter();

    /** The sum of the voices, from the start of the next block. */
    private final float[] sum = new float[2 * BLOCK + LONGEST_PACKET];

    private final short[] stereo = new short[Pcm.CHANNELS * LONGEST_PACKET];
    private final short[] block = Encoder.newBlock();
    private Opus.@Nullable Encoding encoder;
    private long nextUs;
    private long soundsUntilUs;

    private record Strip(VoiceReader reader, Opus.Decoding decoder) {}

    StageMix(
            Recording recording,
            Survey survey,
            Function<Survey.Voice, VoiceReader> readers,
            Speech speech,
            Gaps gaps,
            OpusWriter ogg) {
        this.recording = recording;
        this.survey = survey;
        this.readers = readers;
        this.speech = speech;
        this.gaps = gaps;
        this.ogg = ogg;
        unopened = new ArrayDeque<>(survey.voices());
    }

    /** Writes all of the stages that had the floor before this grant. */
    void writeBefore(long grant) throws IOException {
        while (isDue(grant) || !strips.isEmpty() || nextUs < soundsUntilUs) {
            long startUs = nextUs < soundsUntilUs ? nextUs : firstPacketUs();
            if (isDue(grant) && firstUsOf(unopened.element()) - OPENED_EARLY_US < startUs) {
                strips.add(new Strip(readers.apply(unopened.remove()), new Concentus().newDecoding()));
            } else if (startUs != Long.MAX_VALUE) {
                nextUs = Math.max(nextUs, startUs);
                writeBlock();
            }
        }
    }

    private boolean isDue(long grant) {
        return !unopened.isEmpty() && unopened.element().floorGrant < grant;
    }

    private long firstUsOf(Survey.Voice voice) {
        return survey.firstNsOf(voice) / 1000 - 1000 * recording.startedAtMs();
    }

    /** It closes the voices that have ended. */
    private long firstPacketUs() throws IOException {
        long firstUs = Long.MAX_VALUE;
        for (Iterator<Strip> each = strips.iterator(); each.hasNext(); ) {
            VoiceReader.Packet next = each.next().reader.peek();
            if (next == null) {
                each.remove();
            } else {
                firstUs = Math.min(firstUs, next.startUs());
            }
        }
        return firstUs;
    }

    private void writeBlock() throws IOException {
        ogg.silenceUntil(nextUs);
        for (Strip strip : strips) {
            for (var next = strip.reader.peek();
                    next != null && next.startUs() < nextUs + BLOCK_US;
                    next = strip.reader.peek()) {
                add(strip, next);
                strip.reader.remove();
            }
        }
        limiter.limit(sum, block);
        encoder = encoder == null ? newEncoder() : encoder;
        byte[] packet = encoder.encode(block);
        if (Arrays.equals(packet, Encoder.silence()) && isTalking(sum, BLOCK)) { // the codec has failed
            gaps.onUnusable(unixNsOf(nextUs), BLOCK_US);
        }
        ogg.write(packet);
        System.arraycopy(sum, BLOCK, sum, 0, sum.length - BLOCK);
        Arrays.fill(sum, sum.length - BLOCK, sum.length, 0);
        nextUs += BLOCK_US;
    }

    private void add(Strip strip, VoiceReader.Packet packet) {
        int samples = strip.decoder.decode(
                packet.bytes(), false, stereo, 0, Math.min(LONGEST_PACKET, samplesIn(packet.durationUs())));
        if (samples == Opus.Decoding.NOT_OPUS) {
            strip.decoder.reset();
            if (packet.bytes().length > 0) {
                gaps.onUnusable(unixNsOf(packet.startUs()), packet.durationUs());
            }
            return;
        }
        long afterUs = Math.max(0, packet.startUs() - nextUs);
        float gain = (float) Math.pow(10, packet.gainDb() / 20.0) / Pcm.CHANNELS;
        float[] sound = new float[samples];
        for (int i = 0; i < samples; i++) {
            sound[i] = gain * (stereo[2 * i] + stereo[2 * i + 1]);
            sum[samplesIn(afterUs) + i] += sound[i];
        }
        soundsUntilUs = Math.max(soundsUntilUs, nextUs + afterUs + packet.durationUs());
        if (isTalking(sound, samples)) {
            long startUs = ogg.endUs() + afterUs;
            speech.onSpoken(strip.reader.voice.participant, startUs / 1000, (startUs + packet.durationUs()) / 1000);
        }
    }

    private static boolean isTalking(float[] sound, int samples) {
        float energy = 0;
        for (int i = 0; i < samples; i++) {
            energy += sound[i] * sound[i];
        }
        return energy > samples * TALKING_LEVEL * TALKING_LEVEL;
    }

    private long unixNsOf(long placeUs) {
        return recording.startedAtMs() * Timing.MS + 1000 * placeUs;
    }

    private static int samplesIn(long us) {
        return Pcm.samplesIn(1000 * us);
    }

    /** In CELT alone, which takes a fraction of the time that speech coding does. */
    private static Opus.Encoding newEncoder() {
        try {
            OpusEncoder opus = new OpusEncoder(RATE, 1, OpusApplication.OPUS_APPLICATION_RESTRICTED_LOWDELAY);
            opus.setBitrate(BIT_RATE);
            opus.setComplexity(1);
            return Concentus.encodingBy(opus);
        } catch (OpusException e) {
            throw new IllegalStateException(e);
        }
    }
}
