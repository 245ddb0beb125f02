package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.drill.rig.Span;
import com.stagecast.relay.host.linux.Priority;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Finds the drill's clock by round trips to the reference host, which alone says when the drill starts.
 */
final class HostClock implements AutoCloseable {
    private static final long ASK_EVERY_NS = 50 * Timing.MS;
    private static final long SILENCE_NS = 400 * Timing.MS;
    private static final int MAX_SILENCES = 1000;
    private static final long NOT_STARTED = Long.MIN_VALUE;

    /** The run's id, when the question left, and the answer. A question is as long as its answer. */
    private static final int BYTES = 3 * Long.BYTES;

    private final DatagramSocket socket;
    private final InetSocketAddress reference;
    private final long runId;
    private final boolean isReference;
    private final List<Span> silences = new ArrayList<>();
    private @Nullable Reading best;
    private long heardNs;
    private boolean isHeard;

    /** The drill's clock read 0 when {@link System#nanoTime} here read {@code zeroNs}, within half the round trip. */
    record Reading(long zeroNs, long roundTripNs) {}

    HostClock(InetSocketAddress local, InetSocketAddress reference, long runId) throws IOException {
        this.reference = reference;
        this.runId = runId;
        try {
            socket = new DatagramSocket(local);
        } catch (IOException e) {
            throw new IOException("cannot bind UDP " + local + " for the clock: " + e.getMessage(), e);
        }
        heardNs = System.nanoTime();
        isReference = local.equals(reference);
        Thread.ofPlatform().daemon().name("clock").start(this::listen);
        if (!isReference) {
            Thread.ofPlatform().daemon().name("clock-asker").start(this::ask);
        }
    }

    /** Only the reference heeds it: the drill's clock is to read 0 when {@link System#nanoTime} reads this. */
    synchronized void startAt(long zeroNs) {
        if (isReference && best == null) {
            best = new Reading(zeroNs, 0);
        }
    }

    /** Whether the reference has answered, if only to say that it has no start yet. */
    synchronized boolean isHeard() {
        return isReference || isHeard;
    }

    /** The reading with the shortest round trip since {@link #forget}, or null if nothing has answered. */
    synchronized @Nullable Reading best() {
        return best;
    }

    synchronized void forget() {
        best = isReference ? best : null;
    }

    /** When this host was cut off or stopped, on the drill's clock. */
    synchronized List<Span> silences(long zeroNs) {
        List<Span> all = new ArrayList<>(silences);
        if (!isReference && System.nanoTime() - heardNs > SILENCE_NS) {
            all.add(new Span(heardNs, System.nanoTime()));
        }
        return all.stream()
                .map(span -> new Span(span.fromNs() - zeroNs, span.toNs() - zeroNs))
                .filter(span -> span.toNs() > 0)
                .toList();
    }

    private void ask() {
        while (!socket.isClosed()) {
            byte[] question = ByteBuffer.allocate(BYTES)
                    .putLong(runId)
                    .putLong(System.nanoTime())
                    .array();
            try {
                socket.send(new DatagramPacket(question, BYTES, reference));
            } catch (IOException unreachable) {
                // It shows as a silence.
            }
            LockSupport.parkNanos(ASK_EVERY_NS);
        }
    }

    private void listen() {
        Priority.AUDIO.take(); // A wait for a core would count as clock error.
        // One byte more, so that a longer datagram is not cut down to the right size.
        ByteBuffer bytes = ByteBuffer.allocate(BYTES + 1);
        while (!socket.isClosed()) {
            try {
                DatagramPacket packet = new DatagramPacket(bytes.array(), bytes.capacity());
                socket.receive(packet);
                long nowNs = System.nanoTime();
                if (packet.getLength() != BYTES || bytes.getLong(0) != runId) {
                    continue;
                }
                if (isReference) {
                    Reading own = best();
                    bytes.putLong(2 * Long.BYTES, own == null ? NOT_STARTED : nowNs - own.zeroNs);
                    socket.send(packet);
                } else if (packet.getSocketAddress().equals(reference)) {
                    onAnswer(bytes.getLong(Long.BYTES), bytes.getLong(2 * Long.BYTES), nowNs);
                }
            } catch (IOException closedOrUnreachable) {
                // Either the loop ends, or the other host sees a silence.
            }
        }
    }

    private synchronized void onAnswer(long askedNs, long drillNs, long nowNs) {
        long roundTripNs = nowNs - askedNs;
        isHeard = true;
        if (drillNs != NOT_STARTED && roundTripNs >= 0 && (best == null || roundTripNs < best.roundTripNs)) {
            best = new Reading(askedNs + roundTripNs / 2 - drillNs, roundTripNs);
        }
        if (nowNs - heardNs > SILENCE_NS && silences.size() < MAX_SILENCES) {
            silences.add(new Span(heardNs, nowNs));
        }
        heardNs = nowNs;
    }

    @Override
    public void close() {
        socket.close();
    }
}
