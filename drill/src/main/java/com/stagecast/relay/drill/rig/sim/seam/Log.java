package com.stagecast.relay.drill.rig.sim.seam;

import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A member of a simulated replica group. The methods are as in {@code ReplicatedLog} and {@code Fellows}. */
public interface Log {
    /** As {@code ReplicatedState}. */
    interface State {
        byte[] apply(byte[] command);

        /** The state as it is now, whose bytes are asked for later. */
        Supplier<byte[]> snapshot();

        byte[] summary();

        void restore(byte[] snapshot);
    }

    /** Thrown by a state that has reached a level which its build lacks. */
    final class TooOld extends RuntimeException {
        private static final long serialVersionUID = 1;

        public final int level;

        public TooOld(int level) {
            this.level = level;
        }
    }

    /** Calls back one of the three. */
    void submit(byte[] command, Consumer<byte[]> applied, Runnable refused, Runnable unknown);

    boolean isLeader();

    Optional<String> leader();

    long historyStart();

    void standAside(boolean isAside);

    int unreadableLevel();

    void answerWith(Supplier<byte[]> report);

    void poll(BiConsumer<String, byte[]> onReport);

    void handOver(List<String> heirs);
}
