package com.stagecast.relay.system.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.testing.CProgram;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A run of the C library's example on the phone, judged by what it prints and by the sound that it writes. */
final class CExample {
    private static final int BLOCK = 480;
    private static final int COMPARED_BLOCKS = 150;

    final Process process;
    private final Path events;
    private final Path sound;

    CExample(TwoHosts hosts, String hostsFile, Path speech, String build, List<String> arguments) throws IOException {
        events = Files.createTempFile(speech.getParent(), "events", "");
        sound = Files.createTempFile(speech.getParent(), "sound", "");
        ProcessBuilder builder = hosts.nativeApp(hostsFile, CProgram.path(build, "stagecast-room"));
        builder.command().addAll(arguments);
        process = hosts.start(builder.redirectInput(speech.toFile())
                .redirectOutput(sound.toFile())
                .redirectError(events.toFile()));
    }

    /** A sentence, over and over for three minutes, as the example takes it. */
    static Path writeSpeech(Path file) throws IOException {
        String sentence = "The blue team pushes through the middle lane, and nobody saw it coming. What a play!";
        byte[] wave = new ProcessBuilder("espeak-ng", "--stdout", sentence)
                .start()
                .getInputStream()
                .readAllBytes();
        ShortBuffer spoken = values(Arrays.copyOfRange(wave, 44, wave.length));
        ByteBuffer speech = ByteBuffer.allocate(180 * 48_000 * Short.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (long sample = 0; speech.hasRemaining(); sample++) {
            speech.putShort(spoken.get((int) (sample * 22_050 / 48_000 % spoken.limit())));
        }
        return Files.write(file, speech.array());
    }

    /** Waits until it has had two seconds of new frames, and its latest sound rises and falls as a part of the speech does. */
    void awaitSpeech(Path speech) throws Exception {
        double[] spoken = loudness(values(Files.readAllBytes(speech)).limit(30 * 48_000), BLOCK);
        int before = lines("frame").size();
        await("the speech", () -> {
            double[] played = loudness(values(Files.readAllBytes(sound)), 2 * BLOCK);
            return lines("frame").size() > before + 100
                    && played.length > COMPARED_BLOCKS
                    && IntStream.range(0, spoken.length - COMPARED_BLOCKS)
                            .anyMatch(at -> correlation(spoken, at, played, played.length - COMPARED_BLOCKS) > 0.95);
        });
    }

    String awaitLine(String firstWord) throws Exception {
        await(firstWord, () -> !lines(firstWord).isEmpty());
        return lines(firstWord).getLast();
    }

    /** Without that word. */
    List<String> lines(String firstWord) throws IOException {
        String text = Files.readString(events);
        return text.substring(0, text.lastIndexOf('\n') + 1)
                .lines()
                .filter(line -> line.startsWith(firstWord + " "))
                .map(line -> line.substring(firstWord.length() + 1))
                .toList();
    }

    /** The gap is only printed, since a starved core can lengthen it. The simulated tests bound it. */
    void stopAndAssertFramesInOrder(String what) throws Exception {
        process.destroy();
        assertThat(process.waitFor()).as(story()).isZero();
        List<long[]> frames = lines("frame").stream()
                .map(line ->
                        Stream.of(line.split(" ")).mapToLong(Long::parseLong).toArray())
                .toList();
        assertThat(frames).map(frame -> frame[1]).isSorted().doesNotHaveDuplicates();
        IntStream.range(1, frames.size())
                .mapToLong(i -> frames.get(i)[3] - frames.get(i - 1)[3])
                .max()
                .ifPresent(gapNs -> System.out.printf(
                        "%s: %d frames, longest gap %d ms%n", what, frames.size(), gapNs / Timing.MS));
    }

    private void await(String what, java.util.concurrent.Callable<Boolean> condition) throws Exception {
        for (long untilNs = System.nanoTime() + 60 * Timing.SECOND; !condition.call(); Thread.sleep(200)) {
            assertThat(process.isAlive() && System.nanoTime() < untilNs)
                    .as("%s, after %s", what, story())
                    .isTrue();
        }
    }

    private String story() throws IOException {
        return Files.readString(events).replaceAll("(?m)^frame .*\n", "");
    }

    private static ShortBuffer values(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asShortBuffer();
    }

    private static double[] loudness(ShortBuffer values, int each) {
        return IntStream.range(0, values.limit() / each)
                .mapToDouble(block -> IntStream.range(0, each)
                        .map(i -> Math.abs(values.get(block * each + i)))
                        .sum())
                .toArray();
    }

    private static double correlation(double[] one, int from, double[] other, int otherFrom) {
        double mean = Arrays.stream(one, from, from + COMPARED_BLOCKS).sum() / COMPARED_BLOCKS;
        double otherMean =
                Arrays.stream(other, otherFrom, otherFrom + COMPARED_BLOCKS).sum() / COMPARED_BLOCKS;
        double products = 0;
        double squares = 0;
        double otherSquares = 0;
        for (int i = 0; i < COMPARED_BLOCKS; i++) {
            double x = one[from + i] - mean;
            double y = other[otherFrom + i] - otherMean;
            products += x * y;
            squares += x * x;
            otherSquares += y * y;
        }
        return products / Math.sqrt(squares * otherSquares);
    }
}
