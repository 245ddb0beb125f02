package com.stagecast.relay.control.ops;

/** One voice of a stage, as callers set it and see it. */
public record StageVoice(String participant, int gainDb, boolean muted) {
    public static final int MIN_GAIN_DB = -60;
    public static final int MAX_GAIN_DB = 20;

    public StageVoice(String participant) {
        this(participant, 0, false);
    }
}
