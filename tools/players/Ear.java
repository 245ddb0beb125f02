import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Listens to a player's raw sound as it comes. It knows the caster's words by how their loudness runs, and times silences. */
final class Ear {
    private static final int MONO_BLOCK_BYTES = 480 * Short.BYTES;
    private static final int COMPARED_BLOCKS = 200;

    /** Half of the hum's loudness. */
    private static final double FAINTEST = 300;

    private final double[] spoken;
    private final List<Double> heard = new ArrayList<>();
    private long soundedNs = System.nanoTime();
    private long longestSilenceNs;

    Ear(byte[] monoSpeech, InputStream stereoSound) {
        spoken = IntStream.range(0, monoSpeech.length / MONO_BLOCK_BYTES)
                .mapToDouble(block -> loudness(ByteBuffer.wrap(monoSpeech, block * MONO_BLOCK_BYTES, MONO_BLOCK_BYTES)))
                .toArray();
        Thread.ofPlatform().daemon().start(() -> listen(stereoSound));
    }

    /** Whether two seconds have come since {@link #forgetSound}, and the last two are the caster's words. */
    boolean hearsSpeech() {
        double[] latest = latest();
        return latest.length == COMPARED_BLOCKS
                && IntStream.range(0, spoken.length - latest.length).anyMatch(from -> correlation(latest, from) > 0.9);
    }

    synchronized void forgetSound() {
        heard.clear();
    }

    /** Of those that have ended since the last call. The first began with the player's process. */
    synchronized long takeLongestSilenceMs() {
        long silenceMs = longestSilenceNs / 1_000_000;
        longestSilenceNs = 0;
        return silenceMs;
    }

    private void listen(InputStream sound) {
        byte[] block = new byte[2 * MONO_BLOCK_BYTES];
        try (sound) {
            while (sound.readNBytes(block, 0, block.length) == block.length) {
                hear(loudness(ByteBuffer.wrap(block)), System.nanoTime());
            }
        } catch (IOException playerStopped) {
            // Whoever still waits for speech will say so.
        }
    }

    private synchronized void hear(double loudness, long nowNs) {
        heard.add(loudness);
        if (loudness >= FAINTEST) {
            longestSilenceNs = Math.max(longestSilenceNs, nowNs - soundedNs);
            soundedNs = nowNs;
        }
    }

    private synchronized double[] latest() {
        return heard.stream()
                .skip(Math.max(0, heard.size() - COMPARED_BLOCKS))
                .mapToDouble(Double::doubleValue)
                .toArray();
    }

    private static double loudness(ByteBuffer block) {
        ShortBuffer values = block.order(ByteOrder.LITTLE_ENDIAN).asShortBuffer();
        return IntStream.range(0, values.limit())
                .map(i -> Math.abs(values.get(i)))
                .average()
                .orElseThrow();
    }

    private double correlation(double[] played, int from) {
        int count = played.length;
        double x = 0, y = 0, xx = 0, yy = 0, xy = 0;
        for (int i = 0; i < count; i++) {
            x += played[i];
            y += spoken[from + i];
            xx += played[i] * played[i];
            yy += spoken[from + i] * spoken[from + i];
            xy += played[i] * spoken[from + i];
        }
        return (count * xy - x * y) / Math.sqrt((count * xx - x * x) * (count * yy - y * y));
    }
}
