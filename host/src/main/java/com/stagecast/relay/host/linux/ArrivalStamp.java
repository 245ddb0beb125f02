package com.stagecast.relay.host.linux;

import com.stagecast.relay.protocol.wire.Timing;
import java.nio.ByteBuffer;

/**
 * The control message that says when a datagram reached this host, by the wall clock. It comes before any other.
 *
 * <pre>SCM_TIMESTAMPNS | length 8 | level 4 | type 4 | seconds 8 | nanoseconds 8 |</pre>
 */
final class ArrivalStamp {
    static final int BYTES = 32;

    private static final int LEVEL = 8;
    private static final int SECONDS = 16;
    private static final int NANOSECONDS = 24;
    private static final int SOL_SOCKET = 1;
    private static final int SO_TIMESTAMPNS = 35;

    private ArrivalStamp() {}

    static void request(Socket socket) {
        socket.set(SOL_SOCKET, SO_TIMESTAMPNS, 1);
    }

    /** No other message of the socket's level is ever asked for. */
    static boolean isAt(ByteBuffer memory, int at) {
        return memory.getInt(at + LEVEL) == SOL_SOCKET;
    }

    static long readWallNs(ByteBuffer memory, int at) {
        return memory.getLong(at + SECONDS) * Timing.SECOND + memory.getLong(at + NANOSECONDS);
    }
}
