package com.stagecast.relay.protocol.speak;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A message as a speaker's application gives it.
 *
 * @param captureNs the moment of the sound that it goes with, on the clock of the frames' capture times, or null
 * @param retain whether listeners who join later get it too, until the topic's next value or the end of this grant
 */
public record OutgoingMessage(
        String topic, byte[] data, @Nullable Long captureNs, boolean retain) {
    private static final long OLDEST_CAPTURE_NS = 3600 * Timing.SECOND;

    public OutgoingMessage {
        Objects.requireNonNull(topic, "topic");
        data = data.clone();
    }

    public static OutgoingMessage of(String topic, byte[] data) {
        return new OutgoingMessage(topic, data, null, false);
    }

    public static OutgoingMessage of(String topic, String text) {
        return of(topic, text.getBytes(UTF_8));
    }

    /** Players hand it over as they play the sound that was captured at this reading of {@link System#nanoTime()}. */
    public OutgoingMessage capturedAt(long nanoTime) {
        return new OutgoingMessage(topic, data, nanoTime, retain);
    }

    public OutgoingMessage retained() {
        return new OutgoingMessage(topic, data, captureNs, true);
    }

    /** What it counts for against a room's limit. */
    public int bytes() {
        return topic.getBytes(UTF_8).length + data.length;
    }

    /** Why no room would take it, or null. */
    public @Nullable SendResult flaw(long nowNs) {
        if (data.length > RoomMessage.MAX_DATA_BYTES) {
            return SendResult.TOO_LARGE;
        }
        try {
            RoomMessage.check(topic, data);
        } catch (IllegalArgumentException e) {
            return SendResult.BAD_TOPIC;
        }
        boolean isOnOurClock = captureNs == null
                || (captureNs >= nowNs - OLDEST_CAPTURE_NS && captureNs <= nowNs + RoomMessage.LIFE_NS);
        return isOnOurClock ? null : SendResult.BAD_TIME;
    }
}
