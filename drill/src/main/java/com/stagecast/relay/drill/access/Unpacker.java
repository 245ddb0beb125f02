package com.stagecast.relay.drill.access;

import com.stagecast.relay.host.Loop;
import com.stagecast.relay.host.linux.Memory;
import com.stagecast.relay.host.linux.Messages;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.host.linux.Syscall;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Opens the trunks that reach this host. A datagram for a client goes to that client's thread. One for a server is sent
 * to the server's socket, from the client's own address. Several may read the one socket, so that a stall holds up one trunk.
 */
final class Unpacker extends Loop {
    private static final int MOST_A_TURN = 256;

    final Counter unpacked = counters().get("unpacked_total");

    private final AccessNetwork.Ends ends;
    private final Socket gateway;
    private final long pollNs;
    private final Memory packet = Memory.allocate(AccessNetwork.MAX_TRUNK_BYTES);
    private final Messages outbox = new Messages();
    private final byte[] datagram = new byte[Datagram.MAX_BYTES];
    private final AtomicLong worstDelayNs = new AtomicLong();

    /** All but number 0 are spares. */
    Unpacker(AccessNetwork.Ends ends, int number) throws IOException {
        super(number == 0 ? "trunks-in" : "trunks-in-" + number);
        this.ends = ends;
        gateway = ends.gateways().get(number);
        pollNs = number == 0 ? Timing.MS : AccessNetwork.SPARE_POLL_NS;
        post(this::takePrecedence);
        startThread();
    }

    /** For any thread: the longest from packing to unpacking since the last call. */
    long takeWorstDelayNs() {
        return worstDelayNs.getAndSet(0);
    }

    @Override
    protected long turn() {
        runPosted();
        boolean drained = false;
        for (int left = MOST_A_TURN; left > 0 && !drained; left--) {
            long length = Syscall.RECVFROM.call(
                    ends.trunks().fd(), packet.address(), AccessNetwork.MAX_TRUNK_BYTES, Syscall.MSG_DONTWAIT, 0, 0);
            drained = length < 0;
            if (length >= Trunk.HEAD_BYTES && packet.bytes().getLong(0) == ends.runId()) {
                unpack(packet.bytes(), (int) length);
            }
        }
        outbox.send(gateway);
        return nowNs() + (drained ? pollNs : 0);
    }

    private void unpack(ByteBuffer trunk, int end) {
        long nowNs = ends.clock().getAsLong();
        worstDelayNs.accumulateAndGet(nowNs - trunk.getLong(Trunk.PACKED), Math::max);
        for (int at = Trunk.HEAD_BYTES; isWhole(trunk, at, end); at += Parcel.bytes(trunk, at)) {
            if (Parcel.isToServer(trunk, at)) {
                toServer(trunk, at);
            } else {
                toClient(trunk, at, Math.floorDiv(nowNs, Timing.MS));
            }
        }
        ends.lines().forEach(line -> line.down.publish());
    }

    private boolean isWhole(ByteBuffer trunk, int at, int end) {
        return at + Parcel.HEAD_BYTES <= end
                && Parcel.bytes(trunk, at) <= Math.min(end - at, Parcel.MAX_BYTES)
                && Parcel.host(trunk, at) < ends.atlas().hosts()
                && ends.atlas().hostOfClient(Parcel.clientIp(trunk, at)) >= 0;
    }

    private void toServer(ByteBuffer trunk, int at) {
        Address server = ends.atlas().trunkEnd(ends.self()).withPort(Parcel.port(trunk, at));
        outbox.add(server, true, datagram, 0, Parcel.unpack(trunk, at, datagram));
        outbox.sendLastFrom(Parcel.clientIp(trunk, at));
        unpacked.increment();
        if (outbox.count() == Messages.CAPACITY) {
            outbox.send(gateway);
        }
    }

    private void toClient(ByteBuffer trunk, int at, long nowMs) {
        Line line = ends.lineOf(Parcel.clientIp(trunk, at));
        int size = Parcel.bytes(trunk, at);
        int to = line == null ? -1 : line.down.claim(size);
        if (line != null && to >= 0) {
            line.down.bytes.put(to, trunk, at, size);
            Parcel.setTimeMs(line.down.bytes, to, Math.max(0, (short) (nowMs - Parcel.timeMs(trunk, at))));
            unpacked.increment();
        }
    }

    @Override
    protected void measure() {}

    @Override
    protected void release() {}
}
