package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.host.linux.Syscall;

/** The signals that a drill sends to its own nodes, with their numbers on x86-64 and arm64. */
public enum Signal {
    KILL(9),
    CONTINUE(18),
    STOP(19);

    private final int number;

    Signal(int number) {
        this.number = number;
    }

    int number() {
        return number;
    }

    public void send(Process process) {
        if (process.isAlive()) {
            Syscall.KILL.call(process.pid(), number, 0);
        }
    }
}
