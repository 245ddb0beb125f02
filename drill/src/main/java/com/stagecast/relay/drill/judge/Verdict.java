package com.stagecast.relay.drill.judge;

/** How a drill ended. */
public enum Verdict {
    PASSED(0),
    /** A limit was broken. */
    FAILED(1),
    /** The run was not what the scenario asked for, so it shows nothing either way. */
    VOID(3);

    private final int exitStatus;

    Verdict(int exitStatus) {
        this.exitStatus = exitStatus;
    }

    public int exitStatus() {
        return exitStatus;
    }
}
