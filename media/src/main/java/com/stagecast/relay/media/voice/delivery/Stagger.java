package com.stagecast.relay.media.voice.delivery;

import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Spreads a room's bundles evenly over its frames. Each frame has a share of the waves, and those that have waited
 * longest take it. So waves that a stall has bunched together come apart again, in time that was free.
 */
final class Stagger {
    /** Every size of bundle up to six divides this. */
    private static final int OFFSETS = 60;

    /** Keeps rooms of one wave from all sending on the same frame. */
    private final int offset;

    Stagger(Random random) {
        offset = random.nextInt(OFFSETS);
    }

    /**
     * The wave to send before its bundle is full, or null if the newest frame's share is already queued.
     *
     * @param end of the backlog
     */
    @Nullable
    Wave early(List<Wave> waves, long end, int bundle) {
        int playing = 0;
        int queued = 0;
        Wave fullest = null;
        for (int i = 0; i < waves.size(); i++) {
            Wave wave = waves.get(i);
            if (!wave.isStaggered()) {
                continue;
            }
            playing++;
            if (wave.queued) {
                queued++;
            } else if (fullest == null || wave.next < fullest.next) {
                fullest = wave;
            }
        }
        long turn = (end + offset) % bundle;
        long share = (turn + 1) * playing / bundle - turn * playing / bundle;
        return queued < share ? fullest : null;
    }
}
