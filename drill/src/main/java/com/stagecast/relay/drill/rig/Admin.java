package com.stagecast.relay.drill.rig;

import com.stagecast.relay.core.catalog.Room;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The control API as a backend uses it. A call finds the leader and retries under its request id for a few seconds,
 * and always answers, later, on the director. Calling again with the same id applies a write once.
 */
public interface Admin {
    /** How a call ended. */
    sealed interface Answer<T> {
        /** Acknowledged. The value is null if there is no such record, or no longer. */
        record Done<T>(@Nullable T value) implements Answer<T> {}

        /** Refused on its merits, as when a name is taken. It changed nothing. */
        record Rejected<T>(String cause) implements Answer<T> {}

        /** No answer came. A write may yet apply. */
        record Unknown<T>() implements Answer<T> {}
    }

    /**
     * A listener's entry in one cell's directory. It outlives the seat, and then has no server.
     *
     * @param silentCells did not answer, so they may hold a better one
     */
    record Assignment(String cell, long generation, String server, List<String> silentCells) {
        public Assignment(String cell, long generation, String server) {
            this(cell, generation, server, List.of());
        }

        public boolean isListed() {
            return !server.isEmpty();
        }
    }

    void createRoom(String requestId, String room, RoomSettings settings, Consumer<Answer<Room>> done);

    void endRoom(String requestId, String room, Consumer<Answer<Room>> done);

    void assignCells(String requestId, String room, List<String> cells, Consumer<Answer<Room>> done);

    /** Answers once the barrier has passed. An empty speaker revokes the floor. */
    void grant(String requestId, String room, String speaker, Consumer<Answer<Room>> done);

    void setStage(String requestId, String room, List<String> voices, Consumer<Answer<Room>> done);

    /** Makes one attempt, so that a refusal for the room's rate shows. The value is the message's number. */
    void sendMessage(
            String requestId, String room, String topic, byte[] data, boolean retain, Consumer<Answer<Long>> done);

    /** The participants on all pages. The answer is unknown if a cell was silent. */
    void listHands(String room, Consumer<Answer<List<String>>> done);

    void lowerHand(String requestId, String room, String participant, Consumer<Answer<Boolean>> done);

    /** A linearizable read. */
    void readRoom(String room, Consumer<Answer<Room>> done);

    /** The listener's listed assignment of the highest generation, or else one that is only kept. */
    void readAssignment(String room, String participant, Consumer<Answer<Assignment>> done);
}
