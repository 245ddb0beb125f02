package com.stagecast.relay.core.log;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One member's view of a replica group. Every call and every callback, those of its {@link ReplicatedState} included,
 * is on the owning machine's thread.
 */
public interface ReplicatedLog {
    long NO_HISTORY = -1;

    /** Begins the {@link #report} of a member that is behind the running cluster. */
    String LACKS_RECORDS = "lacks records that other nodes have had";

    /** Starts this node's member of a group, around the state that it replicates. */
    interface Opener {
        ReplicatedLog open(ReplicatedState state);
    }

    /** How a submitted command ended. */
    sealed interface Outcome {
        /** A majority has synced it, and this member has applied it. */
        record Applied(byte[] result) implements Outcome {}

        /** It is not in the log, because this member does not lead or has too much in flight. */
        record Refused() implements Outcome {}

        /** It may yet be applied. */
        record Unknown() implements Outcome {}
    }

    /** Never blocks, and always calls back later. A read that must not be stale is a command like any other. */
    void submit(byte[] command, Consumer<Outcome> done);

    /** Whether this member believes that it leads, and has applied all that earlier leaders committed. A hint. */
    boolean isLeader();

    /** Whether this member has caught up, and is at work under a leader. */
    default boolean isInGroup() {
        return true;
    }

    /** Whether this member's state is known to differ from another's, or has yet to be compared. It must then answer nobody. */
    default boolean isInDoubt() {
        return false;
    }

    /** The name of the node that this member believes to lead. */
    @Nullable
    String leader();

    /** Where a restore or a recovery began this member's history, or else 0. It is {@link #NO_HISTORY} while it is not led. */
    default long historyStart() {
        return NO_HISTORY;
    }

    /** Whether all members are empty, and wait for {@link #letFound} because the group may have had records. */
    default boolean lacksFounder() {
        return false;
    }

    /**
     * For a machine that has learnt that no such records exist.
     *
     * @param historyMs the Unix time that numbers the new history, or 0 for a first history
     */
    default void letFound(long historyMs) {}

    /** Tells an operator who asks for this member's state why its machine cannot serve. The empty text takes that back. */
    default void report(String trouble) {}

    /** Takes this member out of its group while its node is too old or too new, or puts it back. */
    default void standAside(boolean isAside) {}

    /** The level at which this member has stopped for good because its build lacks it, or 0. */
    default int unreadableLevel() {
        return 0;
    }

    default Fellows fellows() {
        return Fellows.NONE;
    }
}
