package com.stagecast.relay.player.sound;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** A hummed note, sent to a jitter buffer and played by a device in virtual time. */
final class Rehearsal {
    static final long START_NS = 5000 * SECOND;
    static final long FRAME_NS = 20 * MS;
    private static final int LOUDNESS = 8000;
    private static final List<byte[]> NOTE = hum(1500);

    final RoomPlayback buffer = new RoomPlayback();

    /** For each 10 ms, the greatest value and the greatest step between two. */
    final List<Integer> peaks = new ArrayList<>();

    final List<Integer> steps = new ArrayList<>();
    final List<Handed> handed = new ArrayList<>();
    long nowNs = START_NS;
    long longestDelayNs;

    private final Deque<Arrival> arrivals = new ArrayDeque<>();
    private int lastValue;

    private record Arrival(Frame frame, long atNs) {}

    record Handed(Delivery delivery, long atNs) {}

    static Frame frame(int number) {
        return frame(number, NOTE.get(number));
    }

    static Frame frame(int number, byte[] payload) {
        return new Frame(
                1,
                number + 1,
                number == 0,
                number * FRAME_NS / 1000,
                Encoder.PACKET_US,
                START_NS + number * FRAME_NS,
                Lane.A,
                1,
                payload);
    }

    /** Frames keep their order, as a listener's do. */
    void send(Frame frame, long delayNs) {
        long afterNs = arrivals.isEmpty() ? 0 : arrivals.getLast().atNs;
        arrivals.add(new Arrival(frame, Math.max(afterNs, frame.captureNs() + delayNs)));
    }

    void play(long forNs) {
        play(forNs, 10 * MS, 1);
    }

    void play(long forNs, long everyNs, int blocksAtOnce) {
        short[] block = JitterBuffer.newBlock();
        for (long endNs = nowNs + forNs; nowNs < endNs; nowNs += everyNs) {
            while (!arrivals.isEmpty() && arrivals.element().atNs <= nowNs) {
                Arrival next = arrivals.remove();
                buffer.offer(next.frame, next.atNs);
            }
            for (int i = 0; i < blocksAtOnce; i++) {
                buffer.read(block, nowNs);
                hear(block);
            }
            for (Delivery next; (next = buffer.pollDelivery(nowNs)) != null; ) {
                handed.add(new Handed(next, nowNs));
            }
            longestDelayNs = Math.max(longestDelayNs, buffer.stats().delayNs());
        }
    }

    /** The blocks after the first half second in which the note drops out or clicks. */
    List<Integer> flaws() {
        return IntStream.range(50, peaks.size())
                .filter(i -> peaks.get(i) < LOUDNESS / 3 || steps.get(i) > LOUDNESS / 8)
                .boxed()
                .toList();
    }

    private void hear(short[] block) {
        int peak = 0;
        int step = 0;
        for (int i = 0; i < block.length; i += Pcm.CHANNELS) {
            peak = Math.max(peak, Math.abs(block[i]));
            step = Math.max(step, Math.abs(block[i] - lastValue));
            lastValue = block[i];
        }
        peaks.add(peak);
        steps.add(step);
    }

    /** The encoder soon takes it for background noise, so only the first 20 packets have copies. */
    private static List<byte[]> hum(int packets) {
        Encoder encoder = new Encoder();
        List<byte[]> all = new ArrayList<>();
        short[] block = Encoder.newBlock();
        double phase = 0;
        for (int sample = 0; all.size() < packets; sample++) {
            double seconds = (double) sample / Pcm.RATE;
            phase += 2 * Math.PI * (170 + 40 * Math.sin(3 * seconds)) / Pcm.RATE;
            double swell = 1 + 0.3 * Math.sin(7 * seconds);
            block[sample % block.length] =
                    (short) (LOUDNESS * swell * (0.7 * Math.sin(phase) + 0.3 * Math.sin(2 * phase)));
            if ((sample + 1) % block.length == 0) {
                all.add(encoder.encode(block));
            }
        }
        return all;
    }
}
