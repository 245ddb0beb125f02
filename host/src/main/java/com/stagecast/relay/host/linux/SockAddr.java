package com.stagecast.relay.host.linux;

import com.stagecast.relay.protocol.env.Address;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The kernel's {@code sockaddr_in} and {@code sockaddr_in6}, in little-endian memory. */
public final class SockAddr {
    static final int INET = 2;
    static final int INET6 = 10;
    public static final int MAX_BYTES = 28;

    private static final int INET_BYTES = 16;

    private SockAddr() {}

    /** Returns the length that was written. */
    public static int write(ByteBuffer memory, int at, Address address, boolean ipv4) {
        memory.putShort(at, (short) (ipv4 ? INET : INET6));
        memory.putShort(at + 2, Short.reverseBytes((short) address.port()));
        if (ipv4) {
            memory.putInt(at + 4, Integer.reverseBytes((int) address.low()));
            return INET_BYTES;
        }
        memory.putInt(at + 4, 0).putInt(at + 24, 0);
        memory.putLong(at + 8, Long.reverseBytes(address.high()));
        memory.putLong(at + 16, Long.reverseBytes(address.low()));
        return MAX_BYTES;
    }

    static Address read(ByteBuffer memory, int at) {
        return new Address(high(memory, at), low(memory, at), port(memory, at));
    }

    /** Finds the address in a table whose length is a power of two, or makes it and leaves it there. */
    static Address read(ByteBuffer memory, int at, @Nullable Address[] recent, @Nullable Address via) {
        long high = high(memory, at);
        long low = low(memory, at);
        int port = port(memory, at);
        int slot = (int) HashCommon.mix((high ^ low) * 65_537 + port) & (recent.length - 1);
        Address known = recent[slot];
        if (known == null
                || known.high() != high
                || known.low() != low
                || known.port() != port
                || !Objects.equals(known.via(), via)) {
            known = new Address(high, low, port, via);
            recent[slot] = known;
        }
        return known;
    }

    private static long high(ByteBuffer memory, int at) {
        return memory.getShort(at) == INET ? 0 : Long.reverseBytes(memory.getLong(at + 8));
    }

    private static long low(ByteBuffer memory, int at) {
        return memory.getShort(at) == INET
                ? Address.IPV4_PREFIX | Integer.toUnsignedLong(Integer.reverseBytes(memory.getInt(at + 4)))
                : Long.reverseBytes(memory.getLong(at + 16));
    }

    private static int port(ByteBuffer memory, int at) {
        return Short.toUnsignedInt(Short.reverseBytes(memory.getShort(at + 2)));
    }
}
