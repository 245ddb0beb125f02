package com.stagecast.relay.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.env.Address;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Builds a message in an array that grows as needed. Fixed-width numbers are big-endian. */
public final class Writer {
    private byte[] bytes = new byte[64];
    private int length;

    public byte[] array() {
        return bytes;
    }

    public int length() {
        return length;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, length);
    }

    public Writer clear() {
        return truncate(0);
    }

    /** Takes back everything after the first {@code newLength} bytes. */
    public Writer truncate(int newLength) {
        length = newLength;
        return this;
    }

    /** Adds bytes for the caller to fill in, and returns where they start. Call {@link #array()} afterwards. */
    public int reserve(int count) {
        if (length + count > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + count));
        }
        length += count;
        return length - count;
    }

    public Writer u8(int value) {
        return bigEndian(value, 1);
    }

    public Writer bool(boolean value) {
        return u8(value ? 1 : 0);
    }

    public Writer u16(int value) {
        return bigEndian(value, 2);
    }

    public Writer u64(long value) {
        return bigEndian(value, 8);
    }

    /** Unsigned LEB128. */
    public Writer varint(long value) {
        if (value < 0) {
            throw new IllegalArgumentException("a varint cannot be negative: " + value);
        }
        int at = reserve(varintBytes(value));
        long rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            bytes[at++] = (byte) (rest | 0x80);
        }
        bytes[at] = (byte) rest;
        return this;
    }

    public static int varintBytes(long value) {
        return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
    }

    public Writer raw(byte[] source) {
        return raw(source, 0, source.length);
    }

    public Writer raw(byte[] source, int offset, int count) {
        int start = reserve(count);
        System.arraycopy(source, offset, bytes, start, count);
        return this;
    }

    /** The bytes, behind their count. */
    public Writer bytes(byte[] source) {
        return varint(source.length).raw(source);
    }

    public Writer text(String value) {
        return bytes(value.getBytes(UTF_8));
    }

    public Writer choice(Tagged value) {
        return u8(value.tag());
    }

    public Writer address(Address address) {
        if (address.isIpv4()) {
            return u8(4).bigEndian(address.low(), 4).u16(address.port());
        }
        return u8(6).u64(address.high()).u64(address.low()).u16(address.port());
    }

    public <T> Writer list(Collection<T> elements, BiConsumer<Writer, T> element) {
        varint(elements.size());
        elements.forEach(each -> element.accept(this, each));
        return this;
    }

    /** Adds zeros until the message is at least this long. */
    public Writer padTo(int minimum) {
        int start = reserve(Math.max(0, minimum - length));
        Arrays.fill(bytes, start, length, (byte) 0);
        return this;
    }

    private Writer bigEndian(long value, int count) {
        int start = reserve(count);
        for (int i = 0; i < count; i++) {
            bytes[start + i] = (byte) (value >>> (8 * (count - 1 - i)));
        }
        return this;
    }
}
