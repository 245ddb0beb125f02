package com.stagecast.relay.core.log;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * The other members of a replica group, as its leader consults them. This goes the way that the log goes, so it works
 * whenever the leader can stay in office. Every call and callback is on the owning machine's thread.
 */
public interface Fellows {
    /** For a log that no other member shares. */
    Fellows NONE = new Fellows() {
        @Override
        public void answerWith(Supplier<byte[]> report) {}

        @Override
        public void poll(BiConsumer<String, byte[]> onReport) {}

        @Override
        public void handOver(List<String> heirs) {}
    };

    /** Whether the log is known not to list this node. */
    default boolean lacks(String node) {
        return false;
    }

    /** Whether the log is known to list this node. */
    default boolean lists(String node) {
        return false;
    }

    /** Sets what this member says when it is polled. */
    void answerWith(Supplier<byte[]> report);

    /** Calls back with the name and the report of each other member that answers. */
    void poll(BiConsumer<String, byte[]> onReport);

    /** Tries to pass the lead to the first of these that keeps up with the log and reaches a majority itself. */
    void handOver(List<String> heirs);
}
