package com.stagecast.relay.recorder.ogg;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One page of an Ogg stream (RFC 3533).
 *
 * @param granule for Opus, the 48 kHz sample at which the last packet to end on this page ends; -1 if none does
 * @param lacing the lengths of the body's segments; one under 255 ends a packet
 */
record Page(int flags, long granule, int serial, int number, byte[] lacing, byte[] body) {
    static final int CONTINUES = 1;
    static final int FIRST = 2;
    static final int LAST = 4;
    static final int FULL_SEGMENT = 255;
    static final int MAX_SEGMENTS = 255;

    private static final byte[] MAGIC = "OggS\0".getBytes(US_ASCII);
    private static final int HEADER_BYTES = 27;
    private static final int CHECKSUM_AT = 22;
    // Ogg shifts the other way from java.util.zip.CRC32.
    private static final int[] CRC_TABLE =
            IntStream.range(0, 256).map(Page::crcOfByte).toArray();

    static Page of(int flags, long granule, int serial, int number, List<byte[]> packets) {
        ByteBuffer lacing =
                ByteBuffer.allocate(packets.stream().mapToInt(Page::segmentsOf).sum());
        ByteBuffer body = ByteBuffer.allocate(
                packets.stream().mapToInt(packet -> packet.length).sum());
        for (byte[] packet : packets) {
            for (int left = packet.length; left >= 0; left -= FULL_SEGMENT) {
                lacing.put((byte) Math.min(left, FULL_SEGMENT));
            }
            body.put(packet);
        }
        return new Page(flags, granule, serial, number, lacing.array(), body.array());
    }

    static int segmentsOf(byte[] packet) {
        return packet.length / FULL_SEGMENT + 1;
    }

    boolean has(int flag) {
        return (flags & flag) != 0;
    }

    int size() {
        return HEADER_BYTES + lacing.length + body.length;
    }

    byte[] toBytes() {
        ByteBuffer out = ByteBuffer.allocate(size()).order(LITTLE_ENDIAN);
        out.put(MAGIC)
                .put((byte) flags)
                .putLong(granule)
                .putInt(serial)
                .putInt(number)
                .putInt(0);
        out.put((byte) lacing.length).put(lacing).put(body);
        int crc = 0;
        for (byte b : out.array()) {
            crc = (crc << 8) ^ CRC_TABLE[(crc >>> 24) ^ (b & 0xff)];
        }
        return out.putInt(CHECKSUM_AT, crc).array();
    }

    /** Returns null at the end of the input. {@code offset} is for messages. */
    static @Nullable Page read(InputStream in, long offset) throws IOException {
        byte[] header = in.readNBytes(HEADER_BYTES);
        if (header.length == 0) {
            return null;
        }
        int compared = Math.min(header.length, MAGIC.length);
        if (!Arrays.equals(header, 0, compared, MAGIC, 0, compared)) {
            throw new BadAudioException(
                    offset == 0 ? "it is not an Ogg file" : "there is no Ogg page at byte " + offset);
        }
        ByteBuffer fields = ByteBuffer.wrap(whole(header, HEADER_BYTES, offset)).order(LITTLE_ENDIAN);
        int segments = header[HEADER_BYTES - 1] & 0xff;
        byte[] lacing = whole(in.readNBytes(segments), segments, offset);
        int length = IntStream.range(0, segments).map(i -> lacing[i] & 0xff).sum();
        byte[] body = whole(in.readNBytes(length), length, offset);
        fields.position(MAGIC.length);
        Page page = new Page(fields.get(), fields.getLong(), fields.getInt(), fields.getInt(), lacing, body);
        if (!Arrays.equals(page.toBytes(), 0, HEADER_BYTES, header, 0, HEADER_BYTES)) {
            throw new BadAudioException("the page at byte " + offset + " is damaged");
        }
        return page;
    }

    private static byte[] whole(byte[] bytes, int length, long offset) {
        if (bytes.length < length) {
            throw new BadAudioException("it is cut short in the page at byte " + offset);
        }
        return bytes;
    }

    private static int crcOfByte(int value) {
        int crc = value << 24;
        for (int bit = 0; bit < 8; bit++) {
            crc = (crc << 1) ^ (crc < 0 ? 0x04c11db7 : 0);
        }
        return crc;
    }
}
