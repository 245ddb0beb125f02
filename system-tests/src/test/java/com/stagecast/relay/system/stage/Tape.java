package com.stagecast.relay.system.stage;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.World;
import io.github.jaredmdobson.concentus.OpusDecoder;
import io.github.jaredmdobson.concentus.OpusException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** What one ear was given, decoded. The voices of a test are tones, so their levels tell who was in each frame. */
final class Tape {
    /** Against the usual tone's 6,000. */
    private static final double HEARD_LEVEL = 1200;

    private static final int SILENCE_BYTES = 16;

    final List<Piece> pieces = new ArrayList<>();
    private final OpusDecoder decoder = new OpusDecoder(48_000, 1);
    private final World world;

    record Piece(Frame frame, long playedNs, long ageNs, short[] sound) {
        /** Each test's tones have whole cycles in a frame. */
        double level(int hz) {
            double sine = 0;
            double cosine = 0;
            for (int i = 0; i < sound.length; i++) {
                sine += sound[i] * Math.sin(2 * Math.PI * hz * i / 48_000);
                cosine += sound[i] * Math.cos(2 * Math.PI * hz * i / 48_000);
            }
            return 2 * Math.hypot(sine, cosine) / sound.length;
        }

        /** A mixer begins with frames of silence. */
        boolean isMixed() {
            return frame.payload().length > SILENCE_BYTES;
        }

        boolean has(int hz) {
            return level(hz) > HEARD_LEVEL;
        }

        @Override
        public String toString() {
            return "Piece[%d at %d ms, %d ms old]".formatted(frame.sequence(), playedNs / Timing.MS, ageNs / Timing.MS);
        }

        int peak() {
            return IntStream.range(0, sound.length)
                    .map(i -> Math.abs(sound[i]))
                    .max()
                    .orElseThrow();
        }
    }

    Tape(World world) throws OpusException {
        this.world = world;
    }

    void add(Frame frame, long deviceNs) {
        short[] sound = new short[960];
        if (frame.startsTake()) {
            decoder.resetState(); // as the player does, or the last take would ring on into this one
        }
        try {
            decoder.decode(frame.payload(), 0, frame.payload().length, sound, 0, sound.length, false);
        } catch (OpusException e) {
            throw new AssertionError(e);
        }
        pieces.add(new Piece(frame, world.nowNs(), deviceNs - frame.captureNs(), sound));
    }

    List<Piece> since(long ns) {
        return pieces.stream().filter(piece -> piece.playedNs >= ns).toList();
    }

    /** In the last half second. */
    double level(int hz) {
        return since(world.nowNs() - 500 * Timing.MS).stream()
                .mapToDouble(piece -> piece.level(hz))
                .average()
                .orElse(0);
    }

    /** Which of these tones it has now. */
    List<Integer> hears(int... tones) {
        return IntStream.of(tones).filter(hz -> level(hz) > HEARD_LEVEL).boxed().toList();
    }

    /** The frames that follow a jump in the sequence, and were not captured after the one before. */
    List<Piece> repeats() {
        List<Piece> sounding = pieces.stream()
                .filter(piece -> piece.peak() > HEARD_LEVEL && piece.isMixed())
                .toList();
        return IntStream.range(1, sounding.size())
                .filter(i -> sounding.get(i).frame.sequence()
                        != sounding.get(i - 1).frame.sequence() + 1)
                .filter(i -> sounding.get(i).frame.captureNs()
                                - sounding.get(i - 1).frame.captureNs()
                        < 15 * Timing.MS)
                .mapToObj(sounding::get)
                .toList();
    }

    long longestGapMs(long sinceNs) {
        return longestWithoutMs(Piece::isMixed, sinceNs);
    }

    long longestWithoutMs(int hz, long sinceNs) {
        return longestWithoutMs(piece -> piece.has(hz), sinceNs);
    }

    private long longestWithoutMs(Predicate<Piece> wanted, long sinceNs) {
        long lastNs = sinceNs;
        long longestNs = 0;
        for (Piece piece : since(sinceNs).stream().filter(wanted).toList()) {
            longestNs = Math.max(longestNs, piece.playedNs - lastNs);
            lastNs = piece.playedNs;
        }
        return Math.max(longestNs, world.nowNs() - lastNs) / Timing.MS;
    }
}
