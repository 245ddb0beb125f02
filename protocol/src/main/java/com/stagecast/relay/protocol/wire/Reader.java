package com.stagecast.relay.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.env.Address;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads what a {@link Writer} wrote. Every method throws {@link MalformedException} rather than read past the end. */
public final class Reader {
    private byte[] bytes;
    private int position;
    private int limit;

    public Reader(byte[] bytes) {
        this.bytes = bytes;
        this.limit = bytes.length;
    }

    /** Points this reader at the first {@code length} bytes of an array. */
    public Reader wrap(byte[] array, int length) {
        bytes = array;
        position = 0;
        limit = length;
        return this;
    }

    public byte[] array() {
        return bytes;
    }

    public int position() {
        return position;
    }

    public int limit() {
        return limit;
    }

    public int remaining() {
        return limit - position;
    }

    /** Passes over bytes, and returns the position of the first of them. */
    public int skip(int count) {
        if (count < 0 || count > remaining()) {
            throw new MalformedException("the message is cut short");
        }
        position += count;
        return position - count;
    }

    public int u8() {
        return bytes[skip(1)] & 0xff;
    }

    public boolean bool() {
        return u8() != 0;
    }

    /** The next byte, which stays unread. */
    public int peek() {
        int next = u8();
        position--;
        return next;
    }

    public int u16() {
        return (int) bigEndian(2);
    }

    public long u64() {
        return bigEndian(8);
    }

    /** An unsigned LEB128 number below 2^63. */
    public long varint() {
        long value = 0;
        for (int shift = 0; shift < 63; shift += 7) {
            int next = u8();
            value |= (long) (next & 0x7f) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedException("a number is too long");
    }

    /** A varint that must fit an int. */
    public int count() {
        long value = varint();
        if (value > Integer.MAX_VALUE) {
            throw new MalformedException("a count is too large");
        }
        return (int) value;
    }

    public byte[] raw(int length) {
        int start = skip(length);
        return Arrays.copyOfRange(bytes, start, start + length);
    }

    public byte[] bytes() {
        return raw(count());
    }

    public String text() {
        int length = count();
        return new String(bytes, skip(length), length, UTF_8);
    }

    public <E extends Tagged> E choice(E[] values) {
        return choice(values, u8());
    }

    /** The same for a number that came as part of another. */
    public static <E extends Tagged> E choice(E[] values, int tag) {
        E value = Tagged.find(values, tag);
        if (value == null) {
            throw new MalformedException("unknown choice " + tag);
        }
        return value;
    }

    public Address address() {
        return switch (u8()) {
            case 4 -> Address.ipv4((int) bigEndian(4), u16());
            case 6 -> new Address(u64(), u64(), u16());
            default -> throw new MalformedException("unknown address family");
        };
    }

    public <T> List<T> list(Function<Reader, T> element) {
        List<T> elements = new ArrayList<>();
        for (int left = count(); left > 0; left--) {
            elements.add(element.apply(this));
        }
        return List.copyOf(elements);
    }

    private long bigEndian(int length) {
        int start = skip(length);
        long value = 0;
        for (int i = 0; i < length; i++) {
            value = (value << 8) | (bytes[start + i] & 0xff);
        }
        return value;
    }
}
