package com.stagecast.relay.drill.programme;

import com.stagecast.relay.drill.scenario.Talk;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * When a room has speech, whoever holds its floor. Time is cut into numbered slots of one frame each, so that a slot's
 * number tells any host when its frame was captured.
 */
public final class Script {
    public static final long SLOT_NS = 20 * Timing.MS;

    /** Speech starts this long before a room's listeners come, so they never wait for the speaker. */
    public static final long WARM_UP_NS = Timing.SECOND;

    private final long key;
    private final long slotZeroNs;

    /** The slots at which speech starts and stops, in turn. */
    private final int[] edges;

    private final int[] speechBeforeEdge;

    Script(Talk talk, long opensNs, long closesNs, RandomGenerator random) {
        key = random.nextLong();
        slotZeroNs = random.nextLong(SLOT_NS) - SLOT_NS - WARM_UP_NS;
        IntStream.Builder drawn = IntStream.builder();
        int end = slotAt(closesNs) + 2;
        for (int slot = slotAt(opensNs - WARM_UP_NS); slot < end; ) {
            drawn.add(slot);
            slot += talk.silence() == Talk.Silence.NONE
                    ? end
                    : slots(talk.spurtS().secondsAsNs(random), end);
            drawn.add(slot);
            slot += slots(talk.pauseS().secondsAsNs(random), end);
        }
        edges = drawn.build().toArray();
        speechBeforeEdge = new int[edges.length];
        for (int i = 1; i < edges.length; i++) {
            speechBeforeEdge[i] = speechBeforeEdge[i - 1] + (i % 2 == 1 ? edges[i] - edges[i - 1] : 0);
        }
    }

    /** A number that no other room has, from which the bytes of its frames are made. */
    public long key() {
        return key;
    }

    public long captureNs(int slot) {
        return slotZeroNs + slot * SLOT_NS;
    }

    /** The last slot that was captured by this time. */
    public int slotAt(long timeNs) {
        return (int) Math.floorDiv(timeNs - slotZeroNs, SLOT_NS);
    }

    public boolean isSpeech(int slot) {
        return lastEdge(slot) % 2 == 0;
    }

    /** How much of a stretch of time is speech. */
    public long speechNs(long fromNs, long toNs) {
        return Math.max(0, speechNsBefore(toNs) - speechNsBefore(fromNs));
    }

    private long speechNsBefore(long timeNs) {
        int edge = lastEdge(slotAt(timeNs));
        if (edge < 0) {
            return 0;
        }
        return speechBeforeEdge[edge] * SLOT_NS + (edge % 2 == 0 ? timeNs - captureNs(edges[edge]) : 0);
    }

    private int lastEdge(int slot) {
        int found = Arrays.binarySearch(edges, slot);
        return found >= 0 ? found : -found - 2;
    }

    private static int slots(long durationNs, int most) {
        return Math.clamp(durationNs / SLOT_NS, 1, most);
    }
}
