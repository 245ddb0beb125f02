package com.stagecast.relay.core.log;

import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.level.TooOldException;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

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

    /** Like {@link #restore}, it throws {@link TooOldException} when the state reaches a level that its build lacks. */
    byte[] apply(byte[] command);

    /** The level of its snapshots, and of the commands that may follow. */
    default int level() {
        return Levels.FIRST;
    }

    /** Those of its build. */
    default Levels levels() {
        return Levels.OWN;
    }

    Snapshot snapshot();

    /** What members compare. Its bytes are the same on all that have applied the same commands, from whichever snapshot. */
    default Snapshot summary() {
        return snapshot();
    }

    /** Whether it lacks even what a new group begins with. A backup of it could only displace a good one. */
    default boolean isBlank() {
        return false;
    }

    /** What other nodes show of whether a state has all its records. */
    enum Testimony {
        WHOLE,
        LACKING,
        /** No node that could tell is heard. */
        NONE
    }

    /** Notes how far other nodes have got by now. Ask the result once all that is committed by now has been applied. */
    default Supplier<Testimony> testForLoss() {
        return () -> Testimony.WHOLE;
    }

    /** Replaces the whole state by a snapshot's. If it throws, the state must not be used again. */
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
