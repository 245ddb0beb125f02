package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.core.log.ReplicatedState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Snapshots as arrays, which is how simulated disks hold them. */
public final class Snapshots {
    private Snapshots() {}

    public static byte[] bytesOf(ReplicatedState.Snapshot snapshot) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try {
            snapshot.writeTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }

    public static void restore(ReplicatedState state, byte[] snapshot) {
        try {
            state.restore(new ByteArrayInputStream(snapshot));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
