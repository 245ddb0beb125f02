package com.stagecast.relay.host.linux;

import com.stagecast.relay.protocol.env.Address;
import java.nio.ByteBuffer;

/** The kernel's {@code sockaddr_in} and {@code sockaddr_in6}, in little-endian memory. */
final class SockAddr {
    static final int INET = 2;
    static final int INET6 = 10;
    static final int MAX_BYTES = 28;

    private static final int INET_BYTES = 16;

    private SockAddr() {}

    /** Returns the length that was written. */
    static int write(ByteBuffer memory, int at, Address address, boolean ipv4) {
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
        int port = Short.toUnsignedInt(Short.reverseBytes(memory.getShort(at + 2)));
        return memory.getShort(at) == INET
                ? Address.ipv4(Integer.reverseBytes(memory.getInt(at + 4)), port)
                : new Address(
                        Long.reverseBytes(memory.getLong(at + 8)), Long.reverseBytes(memory.getLong(at + 16)), port);
    }
}
