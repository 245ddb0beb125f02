package com.stagecast.relay.drill.swarm;

import com.stagecast.relay.host.linux.Messages;
import com.stagecast.relay.protocol.wire.Datagram;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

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
                long wallNs = batch.arrivedWallNs(i);
                if (wallNs != 0) {
                    receiver.onArrivalStamp(fromWallClock(wallNs));
                }
                receiver.onDatagram(shared ? batch.localIp(i) : fd, batch.peer(i), datagram, batch.read(i, datagram));
            }
            if (count < Messages.CAPACITY) {
                return true;
            }
        }
        return false;
    }

    /** A pause between the two readings can only make it later. */
    private static long fromWallClock(long wallNs) {
        long agoNs = Math.max(0, Instant.EPOCH.until(Instant.now(), ChronoUnit.NANOS) - wallNs);
        return System.nanoTime() - agoNs;
    }
}
