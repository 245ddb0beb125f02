package com.stagecast.relay.edge.dtls;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.stagecast.relay.edge.rtp.SrtpKey;
import com.stagecast.relay.edge.rtp.SrtpKey.Profile;
import com.stagecast.relay.protocol.wire.Reader;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One DTLS 1.2 handshake with the SRTP extension (RFC 5764), in either role, by OpenSSL on memory buffers. It never
 * blocks and keeps no time: its caller repeats lost flights. One thread at a time may use it.
 */
final class Handshake {
    /** The fingerprint that the handshake which this thread is stepping expects. */
    private static final ScopedValue<byte[]> EXPECTED = ScopedValue.newInstance();

    static final long CHECK_CERTIFICATE = OpenSsl.callback((chain, _) -> isExpected(chain) ? 1 : 0);

    /** The library's timer follows the real clock and cannot be fired by hand, so it is set to 35 minutes. */
    private static final long NEVER_REPEAT = OpenSsl.callback((_, _) -> Integer.MAX_VALUE);

    private static final String EXPORTER_LABEL = "EXTRACTOR-dtls_srtp";
    private static final int MTU = 1200;
    private static final int SCRATCH_BYTES = 64;

    // From OpenSSL's headers.
    private static final int BIO_CTRL_PENDING = 10;
    private static final int SSL_CTRL_SET_MTU = 17;
    private static final int SSL_ERROR_WANT_READ = 2;

    private final DtlsIdentity identity;
    private final byte[] peerFingerprint;
    private final boolean asClient;
    private Cleaner.@Nullable Cleanable allocation;
    private long ssl;
    private long input;
    private long output;
    private @Nullable Keys keys;

    enum State {
        WAITING,
        FINISHED,
        FAILED
    }

    record Keys(SrtpKeys srtp, RecordKey.Pair records) {}

    /**
     * @param flight what to send, not encrypted. It is empty if the peer's flight is not yet whole
     * @param keys known from our last flight on, which for a client is before it has finished
     */
    record Step(
            State state, List<DtlsRecord> flight, @Nullable Keys keys) {
        static final Step FAILED = new Step(State.FAILED, List.of(), null);
    }

    Handshake(DtlsIdentity identity, byte[] peerFingerprint, boolean asClient) {
        this.identity = identity;
        this.peerFingerprint = peerFingerprint;
        this.asClient = asClient;
    }

    /** Takes datagrams until there is something to send or none is left. It may take half a millisecond. */
    Step step(Queue<byte[]> datagrams) {
        try (Arena arena = Arena.ofConfined()) {
            if (allocation == null) {
                allocate();
            }
            State state;
            do {
                state = advance(arena, datagrams.poll());
            } while (state == State.WAITING && pendingBytes() == 0 && !datagrams.isEmpty());
            return collect(arena, state);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    /** No step may follow. */
    void free() {
        if (allocation != null) {
            allocation.clean();
        }
    }

    private void allocate() {
        long made = identity.newConnection();
        allocation = OpenSsl.CLEANER.register(this, () -> OpenSsl.SSL_free.call(made));
        ssl = made;
        input = OpenSsl.BIO_new.create(OpenSsl.BIO_s_mem.call());
        output = OpenSsl.BIO_new.create(OpenSsl.BIO_s_mem.call());
        OpenSsl.SSL_set_bio.call(ssl, input, output);
        OpenSsl.SSL_ctrl.require(ssl, SSL_CTRL_SET_MTU, MTU);
        OpenSsl.DTLS_set_timer_cb.call(ssl, NEVER_REPEAT);
        (asClient ? OpenSsl.SSL_set_connect_state : OpenSsl.SSL_set_accept_state).call(ssl);
    }

    private State advance(Arena arena, byte @Nullable [] datagram) {
        if (datagram != null) {
            OpenSsl.BIO_write.require(
                    input, arena.allocateFrom(JAVA_BYTE, datagram).address(), datagram.length);
        }
        OpenSsl.ERR_clear_error.call(); // errors are kept by thread, and an older one would count as ours
        int result = ScopedValue.where(EXPECTED, peerFingerprint).call(() -> (int) OpenSsl.SSL_do_handshake.call(ssl));
        if (result == 1) {
            return State.FINISHED;
        }
        return (int) OpenSsl.SSL_get_error.call(ssl, result) == SSL_ERROR_WANT_READ ? State.WAITING : State.FAILED;
    }

    private long pendingBytes() {
        return OpenSsl.BIO_ctrl.call(output, BIO_CTRL_PENDING);
    }

    private Step collect(Arena arena, State state) {
        MemorySegment written = arena.allocate(pendingBytes());
        OpenSsl.BIO_read.call(output, written.address(), written.byteSize());
        List<DtlsRecord> flight = DtlsRecord.allIn(written.toArray(JAVA_BYTE));
        if (flight.stream().noneMatch(DtlsRecord::isOfEpoch1)) {
            return new Step(state, flight, keys);
        }
        if (keys == null) {
            Profile profile = profile();
            if (profile == null) {
                return Step.FAILED;
            }
            keys = new Keys(exportSrtp(arena, profile), deriveRecordKeys(arena));
        }
        RecordKey own = keys.records().own();
        return new Step(
                state,
                flight.stream()
                        .map(record -> record.isOfEpoch1() ? Objects.requireNonNull(own.open(record)) : record)
                        .toList(),
                keys);
    }

    /** Null if the two sides have none in common, which the library lets pass. */
    private @Nullable Profile profile() {
        long nameAndId = OpenSsl.SSL_get_selected_srtp_profile.call(ssl);
        long id = nameAndId == 0 ? 0 : OpenSsl.peek(nameAndId + Long.BYTES);
        return Arrays.stream(Profile.values())
                .filter(each -> each.dtlsId == id)
                .findFirst()
                .orElse(null);
    }

    private SrtpKeys exportSrtp(Arena arena, Profile profile) {
        MemorySegment exported = arena.allocate(2L * (SrtpKey.KEY_BYTES + profile.saltBytes));
        OpenSsl.SSL_export_keying_material.require(
                ssl,
                exported.address(),
                exported.byteSize(),
                arena.allocateFrom(EXPORTER_LABEL).address(),
                EXPORTER_LABEL.length());
        Reader material = new Reader(exported.toArray(JAVA_BYTE));
        byte[] clientKey = material.raw(SrtpKey.KEY_BYTES);
        byte[] serverKey = material.raw(SrtpKey.KEY_BYTES);
        SrtpKey client = new SrtpKey(profile, clientKey, material.raw(profile.saltBytes));
        SrtpKey server = new SrtpKey(profile, serverKey, material.raw(profile.saltBytes));
        return asClient ? new SrtpKeys(client, server) : new SrtpKeys(server, client);
    }

    private RecordKey.Pair deriveRecordKeys(Arena arena) {
        return RecordKey.derive(
                copy(arena, OpenSsl.SSL_SESSION_get_master_key, OpenSsl.SSL_get_session.create(ssl)),
                copy(arena, OpenSsl.SSL_get_client_random, ssl),
                copy(arena, OpenSsl.SSL_get_server_random, ssl),
                asClient);
    }

    private static byte[] copy(Arena arena, OpenSsl getter, long from) {
        MemorySegment into = arena.allocate(SCRATCH_BYTES);
        return into.asSlice(0, getter.call(from, into.address(), SCRATCH_BYTES)).toArray(JAVA_BYTE);
    }

    /** Takes the place of the library's check of a chain. The library still checks that the peer holds the key. */
    private static boolean isExpected(long chain) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment hash = arena.allocate(256 / Byte.SIZE);
            long certificate = OpenSsl.X509_STORE_CTX_get0_cert.call(chain);
            return (int) OpenSsl.X509_digest.call(certificate, OpenSsl.EVP_sha256.call(), hash.address()) == 1
                    && MessageDigest.isEqual(hash.toArray(JAVA_BYTE), EXPECTED.get());
        }
    }
}
