package com.stagecast.relay.drill.record;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.scenario.Messaging;
import com.stagecast.relay.drill.scenario.Seeds;
import com.stagecast.relay.protocol.message.MessageSender;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The data of a drill's message, from which a listener on any host can check it by itself. These fields come first, and
 * the rest is a check over them, the room and the length.
 *
 * @param serial counts all that the author tried to send, refused messages too
 * @param timed whether it names {@code sentNs} as its capture time
 */
public record MessageStamp(Author author, int serial, long sentNs, int topicNumber, boolean timed, boolean retained) {
    private static final int FIELD_BYTES = 3 * Long.BYTES;

    /**
     * One sender, whose messages have an order.
     *
     * @param speaker from 1, or 0 for the backend
     * @param connection counts the SDKs that the speaker has started
     */
    public record Author(int speaker, long grant, int connection) {
        public static final Author BACKEND = new Author(0, 0, 0);

        @JsonIgnore
        public boolean isBackend() {
            return speaker == 0;
        }

        /** Empty for the backend. */
        public String participant() {
            return isBackend() ? "" : "speaker-" + speaker;
        }

        /** As much of it as a listener is told of a sender whose messages it missed. */
        public String term() {
            return term(grant);
        }

        static String term(MessageSender sender) {
            return term(sender.grant());
        }

        private static String term(long grant) {
            return grant == 0 ? "the backend" : "grant " + grant;
        }
    }

    /** Each author has one retained topic. */
    public String topic() {
        return !retained ? "topic-" + topicNumber : author.isBackend() ? "score" : "title-" + author.speaker;
    }

    public byte[] write(RoomPlan room, int length) {
        byte[] data = new byte[Math.max(Messaging.MIN_BYTES, length)];
        ByteBuffer out = ByteBuffer.wrap(data)
                .putLong(sentNs)
                .putInt(Math.toIntExact(author.grant))
                .putInt(author.connection)
                .putInt(serial)
                .put((byte) author.speaker)
                .put((byte) topicNumber)
                .put((byte) (timed ? 1 : 0))
                .put((byte) (retained ? 1 : 0));
        long check = check(room, out);
        for (int i = FIELD_BYTES; i < data.length; i++) {
            data[i] = filler(check, i);
        }
        return data;
    }

    /** Checks every byte. Returns null for data that was not sent in this room. */
    static @Nullable MessageStamp read(RoomPlan room, byte[] data) {
        if (data.length < Messaging.MIN_BYTES) {
            return null;
        }
        ByteBuffer in = ByteBuffer.wrap(data);
        long check = check(room, in);
        int wrong = 0;
        for (int i = FIELD_BYTES; i < data.length; i++) {
            wrong |= data[i] ^ filler(check, i);
        }
        if (wrong != 0) {
            return null;
        }
        long sentNs = in.getLong();
        int grant = in.getInt();
        int connection = in.getInt();
        int serial = in.getInt();
        return new MessageStamp(
                new Author(in.get(), grant, connection), serial, sentNs, in.get(), in.get() == 1, in.get() == 1);
    }

    private static long check(RoomPlan room, ByteBuffer data) {
        long check = room.script().key() + data.capacity();
        for (int i = 0; i < FIELD_BYTES; i += Long.BYTES) {
            check = Seeds.mix(Seeds.mix(check) + data.getLong(i));
        }
        return check;
    }

    private static byte filler(long check, int offset) {
        return (byte) ((check >>> (offset % Long.BYTES * Byte.SIZE)) + offset / Long.BYTES);
    }
}
