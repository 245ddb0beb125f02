package com.stagecast.relay.core.log;

import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** What a {@link ReplicatedLog} keeps the same on every member. It depends on nothing but the commands. */
public interface ReplicatedState {
    /** The state at one moment, which another thread may write out while commands go on being applied. */
    interface Snapshot {
        void writeTo(OutputStream out) throws IOException;

        static Snapshot of(Consumer<Writer> part) {
            return stream -> {
                Writer out = new Writer();
                part.accept(out);
                stream.write(out.array(), 0, out.length());
            };
        }

        static Snapshot inTurn(List<Snapshot> parts) {
            return stream -> {
                for (Snapshot part : parts) {
                    part.writeTo(stream);
                }
            };
        }
    }

    byte[] apply(byte[] command);

    Snapshot snapshot();

    /** Whether it lacks even what a new group begins with. A backup of it could only displace a good one. */
    default boolean isBlank() {
        return false;
    }

    /**
     * Notes how far other nodes have got by now. Once all that is committed by now has been applied, the result says whether
     * this state has lost records that they had.
     */
    default BooleanSupplier testForLoss() {
        return () -> false;
    }

    /** Replaces the whole state by a snapshot's. */
    void restore(InputStream in) throws IOException;

    /**
     * An operator has restored or recovered the group, so acknowledged commands may be missing. Like a command, it runs
     * at the same place in the log on every member, with the same time.
     */
    default void onRecovered(long wallMs) {}

    /**
     * A restore is about to replace some records, or a recovery none. Returns commands that carry over what must outlive it. This state
     * stays as it is.
     *
     * @param replaced loads those records into a blank state of this kind
     * @param fenced the nodes that the operator has declared stopped for good
     */
    default List<byte[]> salvage(Consumer<ReplicatedState> replaced, List<String> fenced) {
        return List.of();
    }

    /** As {@link #onRecovered}, in a log of the first or second release, whose later entries count on what that release did. */
    default void onRecoveredByRelease(int release, long wallMs) {
        onRecovered(wallMs);
    }
}
