package com.stagecast.relay.drill.access;

import com.stagecast.relay.host.linux.Memory;
import com.stagecast.relay.host.linux.SockAddr;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.host.linux.Syscall;
import com.stagecast.relay.protocol.env.Address;
import java.nio.ByteBuffer;

/**
 * The next large packet to one host.
 *
 * <pre>| run's id 8 | when its first parcel was packed 8 | parcels |</pre>
 */
final class Trunk {
    static final int PACKED = Long.BYTES;
    static final int HEAD_BYTES = 2 * Long.BYTES;

    final ByteBuffer bytes;

    private final Memory packet;
    private final Memory peer = Memory.allocate(SockAddr.MAX_BYTES);
    private final int peerBytes;
    private int end = HEAD_BYTES;

    Trunk(Address to, long runId, int size) {
        packet = Memory.allocate(size);
        bytes = packet.bytes().putLong(0, runId);
        peerBytes = SockAddr.write(peer.bytes(), 0, to, true);
    }

    boolean isEmpty() {
        return end == HEAD_BYTES;
    }

    /** When its first parcel was packed. */
    long packedNs() {
        return bytes.getLong(PACKED);
    }

    boolean fits(int size) {
        return end + size <= bytes.capacity();
    }

    /** Returns where to write a parcel that fits. */
    int claim(int size, long nowNs) {
        if (isEmpty()) {
            bytes.putLong(PACKED, nowNs);
        }
        end += size;
        return end - size;
    }

    /** Empties it, and returns the kernel's result. */
    long send(Socket socket) {
        int length = end;
        end = HEAD_BYTES;
        return Syscall.SENDTO.call(
                socket.fd(), packet.address(), length, Syscall.MSG_DONTWAIT, peer.address(), peerBytes);
    }
}
