package com.stagecast.relay.drill.scenario;

/** A scenario that cannot be played. The message names the key and what is wrong with it. */
public final class BadScenarioException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    public BadScenarioException(String message) {
        super(message);
    }
}
