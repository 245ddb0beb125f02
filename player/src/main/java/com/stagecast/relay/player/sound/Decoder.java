package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import io.github.jaredmdobson.concentus.OpusException;
import io.github.jaredmdobson.concentus.OpusMode;
import io.github.jaredmdobson.concentus.OpusPacketInfo;
import java.util.Arrays;

/** Adds the sound of Opus packets to a {@link Pcm}, and makes sound up where there is no packet. */
public final class Decoder {
    private static final int LONGEST_PACKET = Pcm.samplesIn(Frame.MAX_DURATION_US * 1000L);
    private static final int SILK_FRAME = Pcm.samplesIn(20 * Timing.MS);

    /** Made-up sound fades out over this long. Any longer, it would be a drone. */
    private static final int FADE_OUT = Pcm.samplesIn(120 * Timing.MS);

    private static final byte[] NO_PACKET = {};

    private final Opus.Decoding opus;
    private final Pcm pcm;
    private int fadeLeft;

    public Decoder(Pcm pcm) {
        this(pcm, new Concentus());
    }

    public Decoder(Pcm pcm, Opus library) {
        this.pcm = pcm;
        opus = library.newDecoding();
    }

    /** Says whether the packet was Opus. */
    public boolean decode(byte[] packet) {
        boolean decoded = packet.length > 0 && add(packet, LONGEST_PACKET, false);
        fadeLeft = decoded ? FADE_OUT : fadeLeft;
        return decoded;
    }

    /** Adds the rough copy that a packet has of the sound before it, which is {@link #copiedSamples} long. */
    boolean decodeCopy(byte[] packet) {
        return add(packet, copiedSamples(packet), true);
    }

    /** 0 if the packet has no in-band FEC. The flags follow those for voice activity (RFC 6716, 4.2.3). */
    static int copiedSamples(byte[] packet) {
        if (packet.length < 2 || OpusPacketInfo.getEncoderMode(packet, 0) == OpusMode.MODE_CELT_ONLY) {
            return 0;
        }
        try {
            int samples = OpusPacketInfo.getNumSamplesPerFrame(packet, 0, Pcm.RATE);
            int silkFrames = Math.max(1, samples / SILK_FRAME);
            int mid = 0x80 >> silkFrames;
            int side = OpusPacketInfo.getNumEncodedChannels(packet, 0) == 2 ? mid >> (silkFrames + 1) : 0;
            Byte[] first = OpusPacketInfo.parseOpusPacket(packet, 0, packet.length)
                    .Frames
                    .get(0);
            return first.length == 0 || (first[0] & (mid | side)) == 0 ? 0 : samples;
        } catch (OpusException | RuntimeException e) { // a speaker may send any bytes
            return 0;
        }
    }

    /** The last sound of a turn fades out within these samples. */
    public void conceal(int samples, boolean endsTurn) {
        int pace = endsTurn ? FADE_OUT / samples : 1;
        int from = pcm.samples;
        if (fadeLeft == 0 || !add(NO_PACKET, samples, false)) {
            Arrays.fill(pcm.values, from * Pcm.CHANNELS, (from + samples) * Pcm.CHANNELS, (short) 0);
            pcm.samples += samples;
        }
        for (int at = from * Pcm.CHANNELS; at < pcm.samples * Pcm.CHANNELS; at++) {
            int left = Math.max(0, fadeLeft - pace * (at / Pcm.CHANNELS - from));
            pcm.values[at] = (short) (pcm.values[at] * left / FADE_OUT);
        }
        fadeLeft = Math.max(0, fadeLeft - pace * samples);
    }

    /** Whether all that it would make up from now on is silence. */
    boolean hasFadedOut() {
        return fadeLeft == 0;
    }

    /** The next sound has nothing to do with the last. */
    public void reset() {
        opus.reset();
        fadeLeft = 0;
    }

    private boolean add(byte[] packet, int samples, boolean copy) {
        int added = opus.decode(packet, copy, pcm.values, pcm.samples * Pcm.CHANNELS, samples);
        if (added == Opus.Decoding.NOT_OPUS) {
            reset();
            return false;
        }
        pcm.samples += added;
        return true;
    }
}
