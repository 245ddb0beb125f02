package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.speak.Level;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Keeps a voice's silence off the network. It opens for what stands out from the background, and then also lets through the frames
 * just before, so that a word keeps its soft start. The frame that opens it is never delayed. Levels are {@link Level}s, so a lower
 * one is louder.
 */
final class SilenceGate<T> {
    /** Sound this loud passes however steady it is: it may be music, or a crowd. */
    private static final int ALWAYS_SOUND = 45;

    /** Sound that is quieter than this is not heard even with a stage's highest gain. */
    private static final int NEVER_SOUND = 70;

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
    private int backgroundBefore = Level.SILENCE;
    private long periodUs;

    private record Held<T>(T frame, int durationUs) {}

    /** Returns what is to be sent now, oldest first. */
    List<T> pass(T frame, int level, int durationUs) {
        openForUs = isSound(level, durationUs) ? AFTER_US + durationUs : openForUs;
        held.add(new Held<>(frame, durationUs));
        heldUs += durationUs;
        List<T> due = new ArrayList<>();
        if (openForUs > 0) {
            openForUs -= durationUs;
            held.forEach(each -> due.add(each.frame));
            held.clear();
            heldUs = 0;
        }
        while (heldUs > BEFORE_US) {
            heldUs -= held.remove().durationUs;
        }
        return due;
    }

    private boolean isSound(int level, int durationUs) {
        if (periodUs >= BACKGROUND_US) {
            backgroundBefore = background;
            background = level;
            periodUs = 0;
        }
        periodUs += durationUs;
        background = Math.max(background, level);
        int standsOut = Math.max(background, backgroundBefore) - ABOVE_BACKGROUND_DB;
        return level <= Math.max(ALWAYS_SOUND, Math.min(NEVER_SOUND, standsOut));
    }
}
