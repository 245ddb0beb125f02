package com.stagecast.relay.drill.swarm;

import com.stagecast.relay.host.linux.Messages;
import com.stagecast.relay.protocol.wire.Datagram;

/** Reads the sockets of a {@link Wire}. */
final class Inbox {
    static final int MAX_BATCHES = 16;

    private final Messages batch = new Messages();
    private final byte[] datagram = new byte[Datagram.MAX_BYTES];

    /**
     * Returns whether the socket is empty.
     *
     * @param shared whether a client's key is the IP address that was called, and not the socket's descriptor
     */
    boolean receive(int fd, boolean shared, Wire.Receiver receiver) {
        for (int round = 0; round < MAX_BATCHES; round++) {
            // A client's socket may have been closed meanwhile, and its descriptor may now be another thread's.
            int count = shared || receiver.has(fd) ? batch.receive(fd) : 0;
            for (int i = 0; i < count; i++) {
                receiver.onDatagram(shared ? batch.localIp(i) : fd, batch.peer(i), datagram, batch.read(i, datagram));
            }
            if (count < Messages.CAPACITY) {
                return true;
            }
        }
        return false;
    }
}
