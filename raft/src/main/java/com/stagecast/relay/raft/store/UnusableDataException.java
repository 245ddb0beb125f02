package com.stagecast.relay.raft.store;

import java.io.IOException;

/** Data that must be neither used nor repaired without an operator. */
public final class UnusableDataException extends IOException {
    private static final long serialVersionUID = 1;

    public UnusableDataException(String problem) {
        super(problem);
    }
}
