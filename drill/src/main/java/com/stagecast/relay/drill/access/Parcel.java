package com.stagecast.relay.drill.access;

import com.stagecast.relay.protocol.wire.Datagram;
import java.nio.ByteBuffer;

/**
 * One datagram between a client and a server, as it lies in a trunk or a {@link Pipe}.
 *
 * <pre>| to the server 1 | length 2 | server's host 2 | server's port 2 | client's IP address 4 | time 2 | datagram |</pre>
 *
 * The time is in milliseconds, and only in a parcel for a client. In a trunk it is when the server sent it, on the drill's clock.
 * In a pipe it is how long ago that was.
 */
final class Parcel {
    static final int HEAD_BYTES = 13;
    static final int MAX_BYTES = HEAD_BYTES + Datagram.MAX_BYTES;

    private static final int LENGTH = 1;
    private static final int HOST = 3;
    private static final int PORT = 5;
    private static final int CLIENT = 7;
    private static final int TIME = 11;

    private Parcel() {}

    static void write(
            ByteBuffer to, int at, boolean toServer, int host, int port, int clientIp, byte[] datagram, int length) {
        to.put(at, (byte) (toServer ? 1 : 0)).putChar(at + LENGTH, (char) length);
        to.putChar(at + HOST, (char) host).putChar(at + PORT, (char) port).putInt(at + CLIENT, clientIp);
        to.put(at + HEAD_BYTES, datagram, 0, length);
    }

    static void setTimeMs(ByteBuffer to, int at, long ms) {
        to.putShort(at + TIME, (short) ms);
    }

    static short timeMs(ByteBuffer from, int at) {
        return from.getShort(at + TIME);
    }

    static boolean isToServer(ByteBuffer from, int at) {
        return from.get(at) != 0;
    }

    /** With its head. */
    static int bytes(ByteBuffer from, int at) {
        return HEAD_BYTES + from.getChar(at + LENGTH);
    }

    static int host(ByteBuffer from, int at) {
        return from.getChar(at + HOST);
    }

    static int port(ByteBuffer from, int at) {
        return from.getChar(at + PORT);
    }

    static int clientIp(ByteBuffer from, int at) {
        return from.getInt(at + CLIENT);
    }

    /** Copies the datagram, and returns its length. */
    static int unpack(ByteBuffer from, int at, byte[] into) {
        int length = from.getChar(at + LENGTH);
        from.get(at + HEAD_BYTES, into, 0, length);
        return length;
    }
}
