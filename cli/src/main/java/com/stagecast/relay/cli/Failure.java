package com.stagecast.relay.cli;

/** A command could not do its job, for a reason that the message gives in full. The exit status is 1. */
public final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Failure(String message) {
        super(message);
    }

    public Failure(String message, Throwable cause) {
        super(message, cause);
    }
}
