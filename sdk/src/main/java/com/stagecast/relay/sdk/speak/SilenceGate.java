package com.stagecast.relay.sdk.speak;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Keeps a voice's silence off the network. It opens for what stands out from the background, and then also lets through the frames
 * just before, so that a word keeps its soft start. The frame that opens it is never delayed.
 */
final class SilenceGate<T> {
    /** Sound this loud passes however steady it is: it may be music, or a crowd. */
    private static final int ALWAYS_SOUND_DBFS = -45;

    /** Sound that is quieter than this is not heard even with a stage's highest gain. */
    private static final int NEVER_SOUND_DBFS = -70;

    private static final int ABOVE_BACKGROUND_DB = 9;

    /** The background is the quietest frame of the last one or two such periods. */
    private static final long BACKGROUND_US = 1_500_000;

    /** It fits the wait that a player gives every frame, so these are still in time. */
    private static final long BEFORE_US = 40_000;

    /** Longer than the pauses within a phrase, and than a word takes to die away. */
    private static final long AFTER_US = 300_000;

    private final Deque<Held<T>> held = new ArrayDeque<>();
    private long heldUs;
    private long openForUs;
    private int background;
    private int backgroundBefore = NEVER_SOUND_DBFS - ABOVE_BACKGROUND_DB;
    private long periodUs;

    private record Held<T>(T frame, int durationUs) {}

    /** Returns what is to be sent now, oldest first. */
    List<T> pass(T frame, int dbfs, int durationUs) {
        openForUs = isSound(dbfs, durationUs) ? AFTER_US + durationUs : openForUs;
        held.add(new Held<>(frame, durationUs));
        heldUs += durationUs;
        List<T> due = new ArrayList<>();
        if (openForUs > 0) {
            openForUs -= durationUs;
            held.forEach(each -> due.add(each.frame));
            dropHeld();
        }
        while (heldUs > BEFORE_US) {
            heldUs -= held.remove().durationUs;
        }
        return due;
    }

    boolean isHolding() {
        return !held.isEmpty();
    }

    /** The frames that it holds are not to be sent after all. */
    void dropHeld() {
        held.clear();
        heldUs = 0;
    }

    private boolean isSound(int dbfs, int durationUs) {
        if (periodUs >= BACKGROUND_US) {
            backgroundBefore = background;
            background = dbfs;
            periodUs = 0;
        }
        periodUs += durationUs;
        background = Math.min(background, dbfs);
        int standsOut = Math.min(background, backgroundBefore) + ABOVE_BACKGROUND_DB;
        return dbfs >= Math.min(ALWAYS_SOUND_DBFS, Math.max(NEVER_SOUND_DBFS, standsOut));
    }
}
