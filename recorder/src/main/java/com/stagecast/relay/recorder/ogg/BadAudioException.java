package com.stagecast.relay.recorder.ogg;

/** Input that is not Ogg Opus of a kind that the relay carries. */
public final class BadAudioException extends RuntimeException {
    private static final long serialVersionUID = 1;

    BadAudioException(String problem) {
        super(problem);
    }
}
