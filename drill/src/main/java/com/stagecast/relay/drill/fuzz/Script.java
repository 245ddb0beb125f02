package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.player.sound.Decoder;
import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.player.sound.Pcm;
import com.stagecast.relay.protocol.wire.Frame;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the holder of a floor says, in such a way that an {@link Ear} can tell what it was given. */
interface Script {
    int FRAME_US = 20_000;

    int voices();

    byte[] packet(int voice, long count);

    /** For one listener. */
    Reading newReading();

    interface Reading {
        Heard of(Frame frame);
    }

    /** The voices in a frame, and when that was said, on any one clock. */
    record Heard(List<Integer> voices, long atUs) {}

    /** One voice at a time, whose packets are their numbers, and say whose they are. */
    final class Counting implements Script {
        static int speakerOf(byte[] packet) {
            return packet[1 + Long.BYTES];
        }

        @Override
        public int voices() {
            return 1;
        }

        @Override
        public byte[] packet(int voice, long count) {
            return ByteBuffer.allocate(40)
                    .put(Encoder.silence()[0])
                    .putLong(count)
                    .put((byte) voice)
                    .array();
        }

        @Override
        public Reading newReading() {
            return frame ->
                    new Heard(List.of(0), ByteBuffer.wrap(frame.payload()).getLong(1) * FRAME_US);
        }
    }

    /** Two voices, each a tone that can be found in their mix. */
    final class Tones implements Script {
        /** Each has whole cycles in a frame. */
        private static final List<Integer> HZ = List.of(300, 700);

        private static final int LEVEL = 6000;
        private static final int RATE = 48_000;
        private static final int LOOP = 50;
        private static final List<List<byte[]>> PACKETS =
                HZ.stream().map(Tones::encode).toList();

        @Override
        public int voices() {
            return HZ.size();
        }

        @Override
        public byte[] packet(int voice, long count) {
            return PACKETS.get(voice).get((int) (count % LOOP));
        }

        @Override
        public Reading newReading() {
            Pcm pcm = new Pcm();
            Decoder decoder = new Decoder(pcm);
            short[] stereo = new short[Encoder.newBlock().length * Pcm.CHANNELS];
            return frame -> {
                if (frame.startsTake()) {
                    decoder.reset();
                }
                decoder.decode(frame.payload());
                pcm.takeInto(stereo);
                return new Heard(
                        IntStream.range(0, HZ.size())
                                .filter(voice -> level(stereo, HZ.get(voice)) > LEVEL / 2.0)
                                .boxed()
                                .toList(),
                        frame.captureNs() / 1000);
            };
        }

        private static List<byte[]> encode(int hz) {
            Encoder encoder = new Encoder();
            short[] block = Encoder.newBlock();
            for (int i = 0; i < block.length; i++) {
                block[i] = (short) (LEVEL * Math.sin(2 * Math.PI * hz * i / RATE));
            }
            return Stream.generate(() -> encoder.encode(block))
                    .skip(LOOP)
                    .limit(LOOP)
                    .toList();
        }

        /** By Goertzel's algorithm, in the left channel. */
        private static double level(short[] stereo, int hz) {
            double factor = 2 * Math.cos(2 * Math.PI * hz / RATE);
            double last = 0;
            double before = 0;
            for (int i = 0; i < stereo.length; i += Pcm.CHANNELS) {
                double next = stereo[i] + factor * last - before;
                before = last;
                last = next;
            }
            return 2 * Math.sqrt(last * last + before * before - factor * last * before) * Pcm.CHANNELS / stereo.length;
        }
    }
}
