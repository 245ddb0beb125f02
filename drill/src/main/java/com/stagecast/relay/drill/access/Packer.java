package com.stagecast.relay.drill.access;

import com.stagecast.relay.host.Loop;
import com.stagecast.relay.host.linux.Messages;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Packs what this host's servers send to clients, and what its clients send to servers, by the host at the far end. A spare packs
 * only while the first is stalled or behind, since two that shared the work would send twice the packets.
 */
final class Packer extends Loop {
    /**
     * A full trunk leaves at once, and this many that have had their wait in each millisecond, the oldest first. So the packets that a
     * host sends do not grow with its peers: the wait does, to 3 ms with 20 and to 15 ms with 120.
     */
    private static final int TRUNKS_A_MS = 8;

    /** Longer than the first takes to pack a frame's datagrams. */
    private static final long STALLED_NS = 8 * Timing.MS;

    private static final int MOST_BATCHES = 4;
    private static final int MOST_FROM_A_LINE = 1024;
    private static final int EMSGSIZE = 90;

    final Counter packed = counters().get("packed_total");
    final Counter packets = counters().get("packets_total");
    final Counter tooLarge = counters().dropped("too_large");

    private final AccessNetwork.Ends ends;
    private final Messages inbox = new Messages();
    private final byte[] datagram = new byte[Datagram.MAX_BYTES];
    private final List<Trunk> trunks;
    private final SequencedSet<Trunk> waiting = new LinkedHashSet<>();
    private final @Nullable Packer first;
    private final long waitNs;
    private volatile long drainedNs = nowNs();
    private long turnNs;
    private long nextSendNs = nowNs();

    /** A spare takes the packer that it stands in for. */
    Packer(AccessNetwork.Ends ends, int trunkBytes, long waitNs, @Nullable Packer first) throws IOException {
        super(first == null ? "trunks-out" : "trunks-out-1");
        this.first = first;
        this.waitNs = waitNs;
        this.ends = ends;
        trunks = IntStream.range(0, ends.atlas().hosts())
                .mapToObj(host -> new Trunk(ends.atlas().trunkEnd(host), ends.runId(), trunkBytes))
                .toList();
        post(this::takePrecedence);
        startThread();
    }

    /** It never waits on the socket, so that a server does not pay to wake it. */
    @Override
    protected long turn() {
        runPosted();
        turnNs = ends.clock().getAsLong();
        boolean packs = first == null || nowNs() - first.drainedNs > STALLED_NS;
        boolean drained = true;
        for (int i = 0; packs && i < ends.gateways().size(); i++) {
            drained &= packForClients(ends.gateways().get(i));
        }
        for (Line line : ends.lines()) {
            drained &= line.up.drain(MOST_FROM_A_LINE, at -> packForServer(line.up.bytes, at));
        }
        long nowNs = nowNs();
        drainedNs = drained ? nowNs : drainedNs;
        if (nowNs >= nextSendNs) {
            nextSendNs = Math.max(nextSendNs + Timing.MS, nowNs);
            for (int left = TRUNKS_A_MS; left > 0 && isOldestDue(); left--) {
                send(waiting.getFirst());
            }
        }
        if (!packs && waiting.isEmpty()) {
            return nowNs + AccessNetwork.SPARE_POLL_NS;
        }
        return drained ? nextSendNs : nowNs;
    }

    private boolean isOldestDue() {
        // The drill's clock can be set back.
        return !waiting.isEmpty() && Math.abs(turnNs - waiting.getFirst().packedNs()) >= waitNs;
    }

    private boolean packForClients(Socket gateway) {
        for (int batch = 0; batch < MOST_BATCHES; batch++) {
            int count = inbox.receive(gateway.fd());
            // In this order, and rounded so, a datagram is never dated earlier than it was sent.
            long wallNs = System.currentTimeMillis() * Timing.MS;
            long nowNs = ends.clock().getAsLong();
            for (int i = 0; i < count; i++) {
                int clientIp = inbox.localIp(i);
                int host = ends.atlas().hostOfClient(clientIp);
                int length = inbox.read(i, datagram);
                if (host >= 0 && length >= 0) {
                    Trunk trunk = trunks.get(host);
                    int at = claim(trunk, Parcel.HEAD_BYTES + length);
                    Parcel.write(
                            trunk.bytes, at, false, ends.self(), inbox.peer(i).port(), clientIp, datagram, length);
                    long stampNs = inbox.arrivedWallNs(i);
                    long waitedNs = stampNs == 0 ? 0 : Math.max(0, wallNs - stampNs);
                    Parcel.setTimeMs(trunk.bytes, at, Math.ceilDiv(nowNs - waitedNs, Timing.MS));
                }
            }
            if (count < Messages.CAPACITY) {
                return true;
            }
        }
        return false;
    }

    private void packForServer(ByteBuffer from, int at) {
        Trunk trunk = trunks.get(Parcel.host(from, at));
        int size = Parcel.bytes(from, at);
        trunk.bytes.put(claim(trunk, size), from, at, size);
    }

    private int claim(Trunk trunk, int size) {
        if (!trunk.fits(size)) {
            send(trunk);
        }
        if (trunk.isEmpty()) {
            waiting.add(trunk);
        }
        packed.increment();
        return trunk.claim(size, turnNs);
    }

    private void send(Trunk trunk) {
        waiting.remove(trunk);
        packets.increment();
        if (trunk.send(ends.trunks()) == -EMSGSIZE) {
            tooLarge.increment();
        }
    }

    @Override
    protected void measure() {}

    @Override
    protected void release() {}
}
