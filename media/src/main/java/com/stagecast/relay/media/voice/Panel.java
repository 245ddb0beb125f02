package com.stagecast.relay.media.voice;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;

/**
 * A few listeners, drawn at random, who say at once when their audio is queued on its way. What two thirds of them share
 * is in the network that all share. Asking everybody would fill that queue further, and hearing only from those in trouble
 * would take a few bad links for a full network.
 */
final class Panel {
    private static final int SIZE = 24;
    private static final int QUORUM = SIZE * 2 / 3;

    /** A member serves for about this many of {@link Seats}' rounds, which is 15 s. */
    private static final int TERM_IN_ROUNDS = 30;

    private final Random random;
    private final Map<Object, Member> members = new LinkedHashMap<>(); // the longest-serving first
    private final int[] sorted = new int[SIZE];
    private long sharedNs;

    private static final class Member {
        long usualTransitNs = Long.MAX_VALUE;
        int queueMs;

        /**
         * Where both directions share a queue, news of its growth is held up by it. How much longer that news took than the
         * member's last calm report is then the fresher measure.
         */
        void onReport(int ms, long transitNs, long onTimeNs) {
            boolean calm = ms * Timing.MS < Pace.USUAL_QUEUE_NS / 3;
            usualTransitNs = calm ? transitNs : Math.min(usualTransitNs, transitNs);
            long heldUpNs = Math.min(transitNs - usualTransitNs, onTimeNs);
            queueMs = Math.clamp(heldUpNs / Timing.MS, ms, Integer.MAX_VALUE);
        }
    }

    Panel(Random random) {
        this.random = random;
    }

    /** Whether a listener is drawn in this round. The server draws, so that nobody can volunteer. */
    boolean draws(int listeners) {
        return random.nextInt(Math.max(1, listeners) * TERM_IN_ROUNDS) < SIZE;
    }

    /**
     * Takes a listener's report if it is a member or now becomes one, and says whether it is.
     *
     * @param transitNs from its sending by the listener's clock to its arrival by ours
     * @param onTimeNs for how long this server has been on time. Before that, the report may have waited in its socket
     */
    boolean onReport(Object listener, boolean wasDrawn, int ms, long transitNs, long onTimeNs) {
        if (members.size() == SIZE && !members.containsKey(listener)) {
            if (!wasDrawn) {
                return false;
            }
            members.remove(members.keySet().iterator().next());
        }
        members.computeIfAbsent(listener, _ -> new Member()).onReport(ms, transitNs, onTimeNs);
        count();
        return true;
    }

    void remove(Object listener) {
        if (members.remove(listener) != null) {
            count();
        }
    }

    /** How long audio waits in the network that the listeners share. */
    long sharedNs() {
        return sharedNs;
    }

    private void count() {
        int count = 0;
        for (Member member : members.values()) {
            sorted[count++] = member.queueMs;
        }
        Arrays.sort(sorted, 0, count);
        sharedNs = count < QUORUM ? 0 : sorted[count / 3] * Timing.MS;
    }
}
