package com.stagecast.relay.edge.dtls;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.bouncycastle.tls.DTLSTransport;
import org.bouncycastle.tls.DatagramTransport;
import org.jspecify.annotations.Nullable;

/**
 * DTLS for a state machine. The handshake costs about a millisecond and the library blocks, so it runs on a virtual
 * thread of its own. Everything else, the events included, happens on the machine's thread.
 */
public final class DtlsSession {
    private static final int SEND_BYTES = 1200;
    private static final int RECEIVE_BYTES = 2048;

    private static final int DTLS_1_2 = 0xfefd;

    /** What the record of a first hello may say. */
    private static final int DTLS_1_0 = 0xfeff;

    private static final byte HANDSHAKE_RECORD = 22;

    /** For an encoder to send its first packet, once it has our last flight. */
    private static final long FIRST_PACKET_NS = 400 * Timing.MS;

    private final Executor machine;
    private final Events events;
    private final Inbox inbox = new Inbox();
    private @Nullable Aftermath aftermath;
    private boolean started;
    private volatile boolean peerHasFinished;
    private volatile boolean closed;

    public interface Events {
        void send(byte[] datagram);

        /** These will be the keys, if the peer accepts the flight that is about to leave. */
        default void onLikelyKeys(SrtpKeys keys) {}

        void onKeys(SrtpKeys keys);

        /** The handshake failed, or the peer said goodbye. */
        void onClosed();
    }

    public DtlsSession(Executor machine, Events events) {
        this.machine = machine;
        this.events = events;
    }

    /** Does nothing if it was called before. */
    public void start(DtlsIdentity identity, byte[] peerFingerprint, boolean asClient) {
        if (!started) {
            started = true;
            Thread.startVirtualThread(() -> negotiate(new Negotiation(identity, peerFingerprint), asClient));
        }
    }

    /** Returns false if the datagram was dropped, because it is not DTLS or the handshake is too far behind. */
    public boolean onDatagram(byte[] datagram) {
        boolean queued = holdsOnlyRecords(datagram) && inbox.offer(datagram);
        if (aftermath != null) {
            readRecords(aftermath);
        }
        return queued;
    }

    /** For any thread: waits until the handshake has dealt with all that has come, and says whether it did so in time. */
    public boolean awaitAnswer() {
        return inbox.awaitIdle();
    }

    /** A packet has opened under the likely keys, so the peer needs nothing repeated. */
    public void onPeerFinished() {
        peerHasFinished = true;
    }

    /** Stops. A peer that is not told may carry on with another server that holds the same keys. */
    public void close(boolean tellPeer) {
        if (aftermath != null && tellPeer && !closed) {
            events.send(aftermath.goodbye);
        }
        closed = true;
        inbox.close();
    }

    /** The library ends the session for a reserved version number, which anybody can write into a record's header. */
    private static boolean holdsOnlyRecords(byte[] datagram) {
        Reader in = new Reader(datagram);
        try {
            while (in.remaining() > 0) {
                in.u8();
                int version = in.u16();
                if (version != DTLS_1_2 && version != DTLS_1_0) {
                    return false;
                }
                in.u64(); // the epoch and the sequence
                in.skip(in.u16());
            }
            return true;
        } catch (MalformedException e) {
            return false;
        }
    }

    private void negotiate(Negotiation negotiation, boolean asClient) {
        Pipe pipe = new Pipe(negotiation);
        try {
            DTLSTransport transport = negotiation.run(asClient, pipe);
            byte[] lastFlight = asClient ? new byte[0] : pipe.flight.toByteArray();
            pipe.flush();
            transport.close();
            Aftermath left = new Aftermath(lastFlight, pipe.flight.toByteArray(), negotiation.peersKeyAndSalt());
            machine.execute(() -> {
                if (!closed) {
                    aftermath = left;
                    events.onKeys(negotiation.keys());
                }
            });
        } catch (IOException e) {
            pipe.flush();
            machine.execute(this::onPeerGone);
        } finally {
            inbox.close();
        }
    }

    private void readRecords(Aftermath left) {
        for (byte[] datagram = inbox.poll(); datagram != null && !closed; datagram = inbox.poll()) {
            Aftermath.News news = left.read(datagram);
            if (news == Aftermath.News.GOODBYE) {
                events.send(left.goodbye);
                onPeerGone();
            } else if (news == Aftermath.News.REPEAT && left.lastFlight.length > 0) {
                events.send(left.lastFlight);
            }
        }
    }

    private void onPeerGone() {
        if (!closed) {
            closed = true;
            events.onClosed();
        }
    }

    /**
     * Sends the records of a flight in one datagram. With several, a peer may finish in the middle of a repeat, and ffmpeg
     * stops sending when the rest arrives. It belongs to the handshake's thread.
     */
    private final class Pipe implements DatagramTransport {
        private final ByteArrayOutputStream flight = new ByteArrayOutputStream();
        private final long startedNs = System.nanoTime();
        private final Negotiation negotiation;
        private boolean sentLastFlight;
        private long repeatFromNs;

        Pipe(Negotiation negotiation) {
            this.negotiation = negotiation;
        }

        @Override
        public int receive(byte[] buffer, int offset, int length, int waitMs) throws IOException {
            flush();
            byte[] datagram = inbox.take(waitMs);
            if (datagram == null) {
                return -1;
            }
            int count = Math.min(length, datagram.length);
            System.arraycopy(datagram, 0, buffer, offset, count);
            return count;
        }

        @Override
        public void send(byte[] buffer, int offset, int length) {
            if (flight.size() + length > SEND_BYTES) {
                flush();
            }
            flight.write(buffer, offset, length);
        }

        void flush() {
            byte[] datagram = flight.toByteArray();
            flight.reset();
            if (datagram.length > 0 && !closed && (datagram[0] != HANDSHAKE_RECORD || maySendFlight())) {
                machine.execute(() -> events.send(datagram));
            }
        }

        /**
         * A record that reaches ffmpeg after its handshake stops it for good. So a client's last flight is repeated only once
         * the round trip that the hello took has brought neither an answer nor a packet.
         */
        private boolean maySendFlight() {
            long nowNs = System.nanoTime();
            if (sentLastFlight) {
                return !peerHasFinished && nowNs - repeatFromNs >= 0;
            }
            SrtpKeys likely = negotiation.keysSoFar();
            if (likely != null) {
                sentLastFlight = true;
                repeatFromNs = nowNs + Math.min(nowNs - startedNs, Timing.SECOND) + FIRST_PACKET_NS;
                machine.execute(() -> events.onLikelyKeys(likely));
            }
            return true;
        }

        @Override
        public int getReceiveLimit() {
            return RECEIVE_BYTES;
        }

        @Override
        public int getSendLimit() {
            return SEND_BYTES;
        }

        @Override
        public void close() {}
    }
}
