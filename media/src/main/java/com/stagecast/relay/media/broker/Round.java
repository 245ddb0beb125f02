package com.stagecast.relay.media.broker;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** Writes to many speakers, a few in each turn, so that frames pass in between. */
final class Round {
    /** As many as a turn reads. */
    private static final int EACH_TURN = 256;

    private final SequencedSet<Connection> waiting = new LinkedHashSet<>();
    private final Consumer<Connection> tell;

    Round(Consumer<Connection> tell) {
        this.tell = tell;
    }

    void start(Collection<Connection> connections) {
        waiting.addAll(connections);
        step();
    }

    void forget(Connection connection) {
        waiting.remove(connection);
    }

    /** Returns when to call again. */
    long step() {
        for (int i = 0; i < EACH_TURN && !waiting.isEmpty(); i++) {
            tell.accept(waiting.removeFirst());
        }
        return waiting.isEmpty() ? Long.MAX_VALUE : 0;
    }
}
