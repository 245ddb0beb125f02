package com.stagecast.relay.edge.dtls;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * DTLS for a state machine. Each step of the {@link Handshake} is offloaded, so new joins wait behind those that have
 * begun. Everything else, the repeats and the events included, happens on the machine's thread and by its clock.
 */
public final class DtlsSession {
    private static final long FIRST_REPEAT_NS = 250 * Timing.MS;

    /** For an encoder to send its first packet, once it has our last flight. */
    private static final long FIRST_PACKET_NS = 400 * Timing.MS;

    /** Twice what a browser sends in ten seconds of repeats. It bounds the CPU and the memory that a handshake can take. */
    private static final int MAX_HANDSHAKE_DATAGRAMS = 64;

    private static final int MAX_DATAGRAM_BYTES = 2048;
    private static final byte WARNING = 1;
    private static final byte FATAL = 2;
    private static final byte CLOSE_NOTIFY = 0;
    private static final DtlsRecord GOODBYE = new DtlsRecord(
            DtlsRecord.ALERT, DtlsRecord.DTLS_1_2, DtlsRecord.EPOCH_1, new byte[] {WARNING, CLOSE_NOTIFY});

    private final Env env;
    private final Events events;
    private final Queue<byte[]> inbox = new ConcurrentLinkedQueue<>();
    private int handshakeDatagrams;
    private Phase phase = Phase.NEW;
    private @Nullable Handshake handshake;
    private boolean stepping;
    private RecordKey.@Nullable Pair keys;
    private long startedNs;

    /** What we sent last, while the peer may need it again. */
    private List<DtlsRecord> flight = List.of();

    private long repeatAtNs = Long.MAX_VALUE;
    private long repeatAfterNs;
    private long nextPlain;
    private long nextSealed = DtlsRecord.EPOCH_1;
    private long newestOpened;

    private enum Phase {
        NEW,
        SHAKING_HANDS,
        SECURED,
        CLOSED
    }

    public interface Events {
        void send(byte[] datagram);

        /** These will be the keys, if the peer accepts the flight that is about to leave. */
        default void onLikelyKeys(SrtpKeys keys) {}

        void onKeys(SrtpKeys keys);

        /** The handshake failed, or the peer said goodbye. */
        void onClosed();
    }

    public DtlsSession(Env env, Events events) {
        this.env = env;
        this.events = events;
    }

    /** Does nothing if it was called before. */
    public void start(DtlsIdentity identity, byte[] peerFingerprint, boolean asClient) {
        if (phase == Phase.NEW) {
            phase = Phase.SHAKING_HANDS;
            startedNs = env.nowNs();
            handshake = new Handshake(identity, peerFingerprint, asClient);
            step();
        }
    }

    /** Returns false if the datagram was dropped, because it is not DTLS or the handshake has had too many. */
    public boolean onDatagram(byte[] datagram) {
        List<DtlsRecord> records = datagram.length > MAX_DATAGRAM_BYTES ? List.of() : DtlsRecord.allIn(datagram);
        if (records.isEmpty() || phase == Phase.CLOSED) {
            return false;
        }
        if (phase == Phase.SECURED) {
            onLateRecords(records);
            return true;
        }
        if (handshakeDatagrams == MAX_HANDSHAKE_DATAGRAMS) {
            return false;
        }
        handshakeDatagrams++;
        inbox.add(datagram);
        if (phase == Phase.SHAKING_HANDS && !stepping) {
            step();
        }
        return true;
    }

    /** Repeats a flight that has had no answer, and returns when to call again. The owner decides when to give up. */
    public long onTick() {
        if (env.nowNs() >= repeatAtNs) {
            if (!stepping) { // or the answer may be among what waits
                send(flight);
            }
            repeatAfterNs *= 2;
            repeatAtNs = env.nowNs() + repeatAfterNs;
        }
        return repeatAtNs;
    }

    /** A packet has opened under the likely keys, so the peer has finished, though its last flight has not come. */
    public void onPeerFinished() {
        if (phase == Phase.SHAKING_HANDS && keys != null) {
            flight = List.of();
            endHandshake(Phase.SECURED);
        }
    }

    /** Stops. A peer that is not told may carry on with another server that holds the same keys. */
    public void close(boolean tellPeer) {
        if (phase == Phase.SECURED && tellPeer) {
            send(List.of(GOODBYE));
        }
        endHandshake(Phase.CLOSED);
    }

    private void step() {
        Handshake stepped = Objects.requireNonNull(handshake);
        stepping = true;
        env.offload(() -> stepped.step(inbox), Handshake.Step.FAILED, step -> {
            stepping = false;
            if (phase == Phase.SHAKING_HANDS) {
                onStep(step);
            } else {
                endHandshake(phase);
            }
        });
    }

    private void onStep(Handshake.Step step) {
        Handshake.Keys agreed = step.keys();
        keys = agreed == null ? null : agreed.records();
        switch (step.state()) {
            case WAITING -> {
                if (!step.flight().isEmpty()) {
                    awaitAnswer(step.flight(), agreed);
                }
                if (phase == Phase.SHAKING_HANDS && !stepping && !inbox.isEmpty()) {
                    step();
                }
            }
            case FINISHED -> {
                flight = step.flight();
                endHandshake(Phase.SECURED);
                send(flight);
                events.onKeys(Objects.requireNonNull(agreed).srtp());
                for (byte[] datagram = inbox.poll(); datagram != null; datagram = inbox.poll()) {
                    onDatagram(datagram);
                }
            }
            case FAILED -> {
                endHandshake(Phase.CLOSED);
                send(step.flight());
                events.onClosed();
            }
        }
    }

    /**
     * A client knows the keys once it has written its last flight, as in RFC 7918. A record that reaches ffmpeg after its
     * handshake stops it for good, so that flight is repeated only when the round trip that the hello took has brought
     * neither an answer nor a packet.
     */
    private void awaitAnswer(List<DtlsRecord> next, Handshake.@Nullable Keys likely) {
        long nowNs = env.nowNs();
        flight = next;
        repeatAfterNs = FIRST_REPEAT_NS;
        repeatAtNs = nowNs + repeatAfterNs;
        if (likely != null) {
            long leastNs = Math.min(nowNs - startedNs, Timing.SECOND) + FIRST_PACKET_NS;
            while (repeatAtNs - nowNs < leastNs) {
                repeatAfterNs *= 2;
                repeatAtNs += repeatAfterNs;
            }
            events.onLikelyKeys(likely.srtp());
        }
        send(flight);
    }

    /** A handshake that a worker is stepping is freed when the step returns. */
    private void endHandshake(Phase next) {
        phase = next;
        repeatAtNs = Long.MAX_VALUE;
        if (handshake != null && !stepping) {
            handshake.free();
            handshake = null;
        }
    }

    /**
     * Only a repeat of the peer's last flight and its goodbye can come. Each counts once, if the peer has sealed it. One
     * record of a datagram is tried, which bounds what a forged one costs.
     */
    private void onLateRecords(List<DtlsRecord> records) {
        DtlsRecord opened = records.stream()
                .filter(record -> record.isOfEpoch1() && record.number() > newestOpened)
                .findFirst()
                .map(Objects.requireNonNull(keys).peers()::open)
                .orElse(null);
        if (opened == null) {
            return;
        }
        newestOpened = opened.number();
        byte[] body = opened.body();
        if (opened.type() == DtlsRecord.HANDSHAKE) {
            send(flight);
        } else if (opened.type() == DtlsRecord.ALERT
                && body.length == 2
                && (body[0] == FATAL || body[1] == CLOSE_NOTIFY)) {
            close(true);
            events.onClosed();
        }
    }

    /**
     * Numbers each record afresh, since a peer ignores a number that it has seen. A flight is one datagram: with several,
     * a peer may finish in the middle of a repeat, and ffmpeg stops sending when the rest arrives.
     */
    private void send(List<DtlsRecord> records) {
        Writer datagram = new Writer();
        for (DtlsRecord record : records) {
            if (record.isOfEpoch1()) {
                Objects.requireNonNull(keys)
                        .own()
                        .seal(record.numbered(nextSealed++))
                        .write(datagram);
            } else {
                record.numbered(nextPlain++).write(datagram);
            }
        }
        if (!records.isEmpty()) {
            events.send(datagram.toBytes());
        }
    }
}
