package com.stagecast.relay.protocol.wire;

/** Bytes that do not follow the format. It has no stack trace, since anybody can provoke it at line rate. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String problem) {
        super(problem, null, false, false);
    }
}
