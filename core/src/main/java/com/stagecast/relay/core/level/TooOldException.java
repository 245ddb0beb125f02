package com.stagecast.relay.core.level;

/** A replicated state has reached a level that its build lacks. Its log must neither apply more to it, nor store it. */
public final class TooOldException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int level;

    TooOldException(int level, Levels own) {
        super("the records are at level " + level + ", and this build has " + own);
        this.level = level;
    }

    public int level() {
        return level;
    }
}
