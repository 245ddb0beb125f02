package com.stagecast.relay.protocol.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * A caption, a score or any other data for a room's listeners. Its times are on this machine's monotonic clock, as a frame's are.
 *
 * @param number counts its sender's messages from 1, with no holes
 * @param captureNs the moment of the sound that it belongs to, or {@link #NO_CAPTURE}
 * @param retain whether later listeners get it too, until the sender's next on this topic. With no data, it clears the topic
 * @param expiresNs set by a listener for a speaker's message: from then on the speaker may have lost the floor, so whoever holds the message back
 *     must hand it over sooner. Otherwise {@link #NEVER}
 */
public record RoomMessage(
        MessageSender sender,
        long number,
        long sentNs,
        long captureNs,
        String topic,
        byte[] data,
        boolean retain,
        long expiresNs)
        implements RoomItem {
    public static final long NO_CAPTURE = Long.MIN_VALUE;
    public static final long NEVER = Long.MAX_VALUE;

    /** For how long after it was sent a message is kept and repaired. */
    public static final long LIFE_NS = 5 * Timing.SECOND;

    public static final int MAX_TOPIC_BYTES = 64;
    public static final int MAX_DATA_BYTES = 1024;

    /** Keeps numbers exact in languages whose numbers are doubles. */
    public static final long MAX_NUMBER = 1L << 53;

    /** How many topics one sender may retain. */
    public static final int MAX_RETAINED = 16;

    /** The most that their {@link #bytes} may add up to. */
    public static final int MAX_RETAINED_BYTES = 4096;

    /** Topics that start with this are the relay's. */
    public static final String RESERVED_PREFIX = "stagecast.";

    static final int TYPE = 1;

    private static final int RETAIN = 1;
    private static final int CAPTURED_BEFORE = 2;
    private static final int CAPTURED_AFTER = 4;

    /** Thirty years, so that sums of times cannot overflow. */
    private static final long MAX_SPAN_US = 1_000_000_000_000_000L;

    public RoomMessage(
            MessageSender sender, long number, long sentNs, long captureNs, String topic, byte[] data, boolean retain) {
        this(sender, number, sentNs, captureNs, topic, data, retain, NEVER);
    }

    /** Throws {@link IllegalArgumentException}, with the cause, unless a sender may send this. */
    public static void check(String topic, byte[] data) {
        byte[] encoded = topic.getBytes(UTF_8);
        if (encoded.length == 0 || encoded.length > MAX_TOPIC_BYTES || !new String(encoded, UTF_8).equals(topic)) {
            throw new IllegalArgumentException("a topic must have 1 to " + MAX_TOPIC_BYTES + " bytes of UTF-8");
        }
        if (topic.startsWith(RESERVED_PREFIX)) {
            throw new IllegalArgumentException("topics that start with '" + RESERVED_PREFIX + "' are the relay's own");
        }
        if (data.length > MAX_DATA_BYTES) {
            throw new IllegalArgumentException(
                    "a message's data may have " + MAX_DATA_BYTES + " bytes, not " + data.length);
        }
    }

    /** Whether every hop can read it. */
    public boolean isInRange() {
        return number > 0
                && number <= MAX_NUMBER
                && !topic.isEmpty()
                && topic.getBytes(UTF_8).length <= MAX_TOPIC_BYTES
                && data.length <= MAX_DATA_BYTES;
    }

    public boolean hasCapture() {
        return captureNs != NO_CAPTURE;
    }

    /** Whether it ends the retention of its topic. */
    public boolean clears() {
        return retain && data.length == 0;
    }

    public boolean isLive(long nowNs) {
        return nowNs - sentNs < LIFE_NS;
    }

    /** What it counts as against limits. */
    public int bytes() {
        return topic.getBytes(UTF_8).length + data.length;
    }

    /** The data, read as UTF-8. */
    public String text() {
        return new String(data, UTF_8);
    }

    /** This message as an application gets it. */
    public RoomMessage as(MessageSender named, long untilNs) {
        return new RoomMessage(named, number, sentNs, captureNs, topic, data, retain, untilNs);
    }

    public RoomMessage expiringAt(long untilNs) {
        return new RoomMessage(sender, number, sentNs, captureNs, topic, data, retain, untilNs);
    }

    @Override
    public Writer write(Writer out, long stampNs) {
        int capture = !hasCapture() ? 0 : captureNs <= sentNs ? CAPTURED_BEFORE : CAPTURED_AFTER;
        sender.write(out.u8(TYPE))
                .varint(number)
                .u8((retain ? RETAIN : 0) | capture)
                .varint(Math.max(0, stampNs - sentNs) / 1000);
        if (hasCapture()) {
            out.varint(Math.abs(captureNs - sentNs) / 1000);
        }
        return out.text(topic).bytes(data);
    }

    static RoomMessage read(Reader in, long stampNs) {
        MessageSender sender = MessageSender.read(in);
        long number = in.varint();
        int flags = in.u8();
        long sentNs = stampNs - spanNs(in);
        long captureNs = (flags & CAPTURED_BEFORE) != 0
                ? sentNs - spanNs(in)
                : (flags & CAPTURED_AFTER) != 0 ? sentNs + spanNs(in) : NO_CAPTURE;
        String topic = in.text();
        byte[] data = in.bytes();
        RoomMessage message = new RoomMessage(sender, number, sentNs, captureNs, topic, data, (flags & RETAIN) != 0);
        if (!message.isInRange()) {
            throw new MalformedException("a message's number, topic or data is out of range");
        }
        return message;
    }

    private static long spanNs(Reader in) {
        return Math.min(in.varint(), MAX_SPAN_US) * 1000;
    }
}
