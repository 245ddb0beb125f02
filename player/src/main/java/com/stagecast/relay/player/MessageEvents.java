package com.stagecast.relay.player;

import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;

/** What a player tells its application besides the sound. Each {@code wants} is asked at each join, and the relay sends only what is wanted. */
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
}
