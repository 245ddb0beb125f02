package com.stagecast.relay.acceptance;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ShortBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.robolectric.shadows.ShadowAudioRecord;

/** The caster's sentence. It can be recognised by how its loudness runs, and be spoken into Android's microphone. */
final class Speech implements ShadowAudioRecord.AudioRecordSource {
    private static final int BLOCK = 480;

    private final short[] samples;
    private final double[] loudness;
    private long startNs;
    private long spoken;

    Speech() throws IOException {
        ShortBuffer file =
                ByteBuffer.wrap(Files.readAllBytes(Path.of("speech.pcm"))).asShortBuffer();
        samples = new short[file.remaining()];
        file.get(samples);
        loudness = IntStream.range(0, samples.length / BLOCK)
                .mapToDouble(block -> loudness(samples, block * BLOCK, BLOCK))
                .toArray();
    }

    static double loudness(short[] sound, int from, int length) {
        return IntStream.range(from, from + length)
                .map(i -> Math.abs(sound[i]))
                .average()
                .orElseThrow();
    }

    /** Whether this loudness, with one value for each 10 ms, follows that of some part of the sentence. */
    boolean sounds(List<Double> heard) {
        return IntStream.range(0, loudness.length - heard.size()).anyMatch(start -> correlation(heard, start) > 0.9);
    }

    @Override
    public int readInShortArray(short[] block, int from, int length, boolean blocks) {
        startNs = spoken == 0 ? System.nanoTime() : startNs;
        for (int i = 0; i < length; i++) {
            block[from + i] = samples[(int) (spoken++ % samples.length)];
        }
        LockSupport.parkNanos(startNs + spoken * 1_000_000 / 48 - System.nanoTime());
        return length;
    }

    private double correlation(List<Double> heard, int start) {
        int count = heard.size();
        double x = 0, y = 0, xx = 0, yy = 0, xy = 0;
        for (int i = 0; i < count; i++) {
            x += heard.get(i);
            y += loudness[start + i];
            xx += heard.get(i) * heard.get(i);
            yy += loudness[start + i] * loudness[start + i];
            xy += heard.get(i) * loudness[start + i];
        }
        return (count * xy - x * y) / Math.sqrt((count * xx - x * x) * (count * yy - y * y));
    }
}
