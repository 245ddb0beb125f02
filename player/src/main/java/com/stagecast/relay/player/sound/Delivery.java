package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import org.jspecify.annotations.Nullable;

/** What an application is to be handed now: a message, or else the news that so many of the sender's are missed. */
public record Delivery(MessageSender sender, @Nullable RoomMessage message, long missed) {}
