package com.stagecast.relay.core.log;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** What a {@link ReplicatedLog} keeps the same on every member. It depends on nothing but the commands. */
public interface ReplicatedState {
    /** The state at one moment, which another thread may write out while commands go on being applied. */
    interface Snapshot {
        void writeTo(OutputStream out) throws IOException;
    }

    byte[] apply(byte[] command);

    Snapshot snapshot();

    /** Replaces the whole state by a snapshot's. */
    void restore(InputStream in) throws IOException;

    /**
     * An operator has restored or recovered the group, so acknowledged commands may be missing. Like a command, it runs
     * at the same place in the log on every member, with the same time.
     */
    default void onRecovered(long wallMs) {}
}
