package com.stagecast.relay.clib.core;

import com.stagecast.relay.player.sound.JitterBuffer;
import com.stagecast.relay.player.sound.Opus;
import com.stagecast.relay.player.sound.Pcm;
import com.stagecast.relay.protocol.wire.Frame;
import java.util.Arrays;
import java.util.Objects;

/** The C half's libopus. That keeps one encoder and a row of decoders for each client, so a new library ends the last one's. */
final class HostOpus implements Opus {
    private final Services host;
    private int decoders;

    HostOpus(Services host) {
        this.host = host;
    }

    @Override
    public Decoding newDecoding() {
        byte[] both = new byte[Pcm.samplesIn(Frame.MAX_DURATION_US * 1000L) * Pcm.CHANNELS * Short.BYTES];
        int number = Objects.checkIndex(decoders++, JitterBuffer.MOST_DECODERS);
        host.ask(Service.START_DECODER, number);
        return new Decoding() {
            @Override
            public int decode(byte[] packet, boolean copy, short[] into, int at, int mostSamples) {
                Objects.checkFromIndexSize(0, mostSamples * Pcm.CHANNELS * Short.BYTES, both.length);
                System.arraycopy(packet, 0, both, 0, packet.length);
                int values = host.convert(Service.DECODE, both, packet.length, mostSamples, copy ? 1 : 0, number)
                        / Short.BYTES;
                Samples.read(both, into, at, values);
                return values == 0 ? NOT_OPUS : values / Pcm.CHANNELS;
            }

            @Override
            public void reset() {
                host.ask(Service.START_DECODER, number);
            }
        };
    }

    @Override
    public Encoding newEncoding(int bitRate, int expectedLossPercent, int complexity) {
        host.ask(Service.START_ENCODER, bitRate, expectedLossPercent, complexity);
        return sound -> {
            byte[] both = new byte[sound.length * Short.BYTES];
            Samples.write(sound, sound.length, both);
            return Arrays.copyOf(
                    both,
                    host.convert(Service.ENCODE, both, both.length, Math.min(both.length, Frame.MAX_PAYLOAD_BYTES)));
        };
    }
}
