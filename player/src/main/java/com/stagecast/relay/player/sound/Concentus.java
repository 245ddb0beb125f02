package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.wire.Frame;
import io.github.jaredmdobson.concentus.OpusApplication;
import io.github.jaredmdobson.concentus.OpusDecoder;
import io.github.jaredmdobson.concentus.OpusEncoder;
import io.github.jaredmdobson.concentus.OpusException;
import io.github.jaredmdobson.concentus.OpusSignal;
import java.util.Arrays;

/** Opus in plain Java. */
public final class Concentus implements Opus {
    @Override
    public Decoding newDecoding() {
        OpusDecoder opus;
        try {
            opus = new OpusDecoder(Pcm.RATE, Pcm.CHANNELS);
        } catch (OpusException e) {
            throw new IllegalStateException(e);
        }
        // Where a stream changes mode, the library writes at the start of its array, whatever offset it is given.
        short[] sound = new short[Pcm.samplesIn(Frame.MAX_DURATION_US * 1000L) * Pcm.CHANNELS];
        return new Decoding() {
            @Override
            public int decode(byte[] packet, boolean copy, short[] into, int at, int mostSamples) {
                try {
                    int samples = opus.decode(
                            packet.length == 0 ? null : packet, 0, packet.length, sound, 0, mostSamples, copy);
                    System.arraycopy(sound, 0, into, at, samples * Pcm.CHANNELS);
                    return samples;
                } catch (OpusException | RuntimeException | AssertionError e) { // a speaker may send any bytes
                    return NOT_OPUS;
                }
            }

            @Override
            public void reset() {
                opus.resetState();
            }
        };
    }

    @Override
    public Encoding newEncoding(int bitRate, int expectedLossPercent, int complexity) {
        OpusEncoder opus;
        try {
            opus = new OpusEncoder(Pcm.RATE, 1, OpusApplication.OPUS_APPLICATION_VOIP);
        } catch (OpusException e) {
            throw new IllegalStateException(e);
        }
        opus.setBitrate(bitRate);
        opus.setSignalType(OpusSignal.OPUS_SIGNAL_VOICE);
        opus.setUseInbandFEC(true);
        opus.setPacketLossPercent(expectedLossPercent);
        opus.setComplexity(complexity);
        return encodingBy(opus);
    }

    /** Some loud sounds overflow the library's arithmetic, and it throws. Such a block is sent as 20 ms of silence. */
    public static Encoding encodingBy(OpusEncoder opus) {
        byte[] packet = new byte[Frame.MAX_PAYLOAD_BYTES];
        return sound -> {
            try {
                return Arrays.copyOf(packet, opus.encode(sound, 0, sound.length, packet, 0, packet.length));
            } catch (OpusException | RuntimeException | AssertionError e) {
                opus.resetState();
                return Encoder.silence();
            }
        };
    }
}
