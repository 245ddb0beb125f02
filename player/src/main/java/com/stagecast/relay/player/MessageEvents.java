package com.stagecast.relay.player;

import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import java.util.Map;

/** What a player tells its application besides the sound. The relay sends only what is wanted, and the answers to {@code wants} must not change. */
public interface MessageEvents {
    default boolean wantsMessages() {
        return false;
    }

    /**
     * One with a capture time comes as that moment is heard, and any other as it arrives, plus the chosen delay. Each sender's come in
     * order and at most once. A newcomer first gets those that are retained.
     */
    default void onMessage(RoomMessage message) {}

    /** So many of the sender's messages, from this place in its order, could not be had within 5 s. */
    default void onMessagesMissed(MessageSender sender, long count) {}

    default boolean wantsListenerCount() {
        return false;
    }

    /** About how many listen to the room has changed. */
    default void onListenerCount(int listeners) {}

    default boolean wantsReactions() {
        return false;
    }

    /** The room's running total of each reaction, after the chosen delay, since a cheer would give a goal away. */
    default void onReactions(Map<String, Long> totals) {}

    /** The backend has lowered this listener's hand, or it has gone with its seat, as in a suspension. */
    default void onHandLowered() {}
}
