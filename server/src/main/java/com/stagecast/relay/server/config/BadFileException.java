package com.stagecast.relay.server.config;

/** A cluster file, scenario or host list that cannot be used. The message names the key and what is wrong with it. */
public final class BadFileException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public BadFileException(String message) {
        super(message);
    }
}
