package com.stagecast.relay.edge.dtls;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.testing.KnownIssue;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DtlsSessionTest {
    private static final byte HANDSHAKE = 22;

    private final World world = new World(1);
    private final End client = new End(1);
    private final End server = new End(2);

    private final class End implements DtlsSession.Events, Machine {
        final SimProcess process;
        final DtlsSession session;
        final List<byte[]> sent = new ArrayList<>();
        DtlsIdentity identity = new DtlsIdentity();
        Consumer<byte[]> link = datagram -> deliver(datagram, Timing.MS);
        End peer;
        boolean secured;
        boolean losesLastFlight;
        boolean closed;
        SrtpKeys likely;
        SrtpKeys agreed;

        End(int host) {
            process = world.spawn(Address.ipv4(host, 1));
            session = new DtlsSession(process, this);
            process.run(this);
        }

        void deliver(byte[] datagram, long afterNs) {
            world.after(afterNs, () -> peer.process.post(() -> peer.session.onDatagram(datagram)));
        }

        @Override
        public void send(byte[] datagram) {
            sent.add(datagram);
            if (!losesLastFlight || datagram[0] == HANDSHAKE) {
                link.accept(datagram);
            }
        }

        @Override
        public void onLikelyKeys(SrtpKeys keys) {
            likely = keys;
        }

        @Override
        public void onKeys(SrtpKeys keys) {
            secured = true;
            agreed = keys;
        }

        @Override
        public void onClosed() {
            closed = true;
        }

        @Override
        public void onDatagram(Address from, Reader datagram) {}

        @Override
        public long onTick() {
            return session.onTick();
        }
    }

    /** A peer that finishes on one datagram of a repeat must get no more of it. */
    @Test
    void theClientsLastFlightIsOneDatagram() {
        start();
        assertBothAgree();

        // Each starts with a hello or a certificate, never with a later part of a flight.
        assertThat(client.sent)
                .allMatch(datagram -> datagram[0] == HANDSHAKE && (datagram[13] == 1 || datagram[13] == 11));
    }

    /** As with ffmpeg, which never says its last flight again, and stops when ours comes again. */
    @Test
    void aClientWhoseServersLastFlightIsLostHasTheKeysAndRepeatsNothing() {
        startAndLoseTheLastFlight();
        assertThat(client.likely.receiving()).usingRecursiveComparison().isEqualTo(server.agreed.sending());

        client.session.onPeerFinished();
        int sent = client.sent.size();
        world.runFor(20 * Timing.SECOND);

        assertThat(client.sent).hasSize(sent);
    }

    @Test
    void aClientsLastFlightIsRepeatedButNotWithinAFarServersRoundTrip() {
        startAndLoseTheLastFlight();
        int sent = client.sent.size();

        world.runFor(400 * Timing.MS);
        assertThat(client.sent).hasSize(sent);
        world.runFor(400 * Timing.MS);
        assertThat(client.sent).hasSize(sent + 1);
    }

    /** The server has finished, and all that it sends from then on is lost. */
    @Test
    @KnownIssue("what follows the server's handshake")
    void norDoesOneWhoseServersFirstPacketsAreLostToo() {
        startAndLoseTheLastFlight();
        int sent = client.sent.size();
        world.runFor(20 * Timing.SECOND);

        assertThat(client.sent.size() - sent)
                .as("what follows the server's handshake")
                .isZero();
    }

    @Test
    void aServerRepeatsItsLostLastFlightWhenTheClientsComesAgain() {
        startAndLoseTheLastFlight();
        server.losesLastFlight = false;

        assertBothAgree();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aGoodbyeEndsTheSessionUnlessItWasAltered(boolean byClient) {
        start();
        assertBothAgree();
        End leaver = byClient ? client : server;
        leaver.losesLastFlight = true;
        leaver.session.close(true);
        byte[] goodbye = leaver.sent.getLast();

        for (int i = 0; i < goodbye.length; i++) {
            byte[] altered = goodbye.clone();
            altered[i] ^= 1;
            leaver.peer.session.onDatagram(altered);
        }
        assertThat(leaver.peer.closed).isFalse();

        leaver.peer.session.onDatagram(goodbye);
        assertThat(leaver.peer.closed).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPeerMayHaveAnRsaCertificate(boolean asClient) throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
        generator.initialize(2048);
        (asClient ? client : server).identity = new DtlsIdentity(generator.generateKeyPair());
        start();

        assertBothAgree();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anotherCertificateThanTheOffersGetsNoKeys(boolean asClient) {
        End impostor = asClient ? client : server;
        byte[] clients = client.identity.fingerprint();
        byte[] servers = server.identity.fingerprint();
        impostor.identity = new DtlsIdentity();
        start(clients, servers);
        world.runFor(10 * Timing.SECOND);

        assertThat(List.of(client, server)).allMatch(end -> end.closed && !end.secured);
        assertThat(impostor.peer.likely).isNull();
    }

    @Test
    void keysAreExchangedOnTheCheapestCurve() {
        start();
        assertBothAgree();

        byte[] keyExchange = DtlsRecord.allIn(server.sent.getFirst()).get(2).body();
        assertThat(keyExchange[14]).as("the curve is X25519").isEqualTo((byte) 0x1d);
    }

    static LongStream seeds() {
        return LongStream.range(0, 30);
    }

    /** Each record travels by itself, as some peers send them. */
    @ParameterizedTest
    @MethodSource("seeds")
    void recordsMayBeLostRepeatedAndReordered(long seed) {
        Random random = new Random(seed);
        for (End end : List.of(client, server)) {
            end.link = datagram -> DtlsRecord.allIn(datagram).forEach(record -> {
                Writer alone = new Writer();
                record.write(alone);
                boolean lost = end.sent.size() <= 3 && random.nextInt(3) == 0;
                for (int copies = lost ? 0 : 1 + random.nextInt(8) / 7; copies > 0; copies--) {
                    end.deliver(alone.toBytes(), end.sent.size() <= 3 ? random.nextLong(50 * Timing.MS) : 0);
                }
            });
        }
        start();

        assertBothAgree();
    }

    /** Whatever is altered on the way, the two never finish with different keys, and nothing throws. */
    @Test
    void alteredFlightsNeverGiveDifferentKeys() {
        Random random = new Random(1);
        int failed = 0;
        for (int trial = 0; trial < 100; trial++) {
            End calling = new End(10 + 2 * trial);
            End called = new End(11 + 2 * trial);
            calling.peer = called;
            called.peer = calling;
            End victim = random.nextBoolean() ? calling : called;
            int flight = 1 + random.nextInt(2);
            victim.link = datagram -> {
                byte[] altered = datagram.clone();
                if (victim.sent.size() == flight) {
                    altered[(int) (random.nextDouble() * altered.length)] ^= (byte) (1 << random.nextInt(8));
                }
                victim.deliver(altered, Timing.MS);
            };
            called.session.start(called.identity, calling.identity.fingerprint(), false);
            calling.session.start(calling.identity, called.identity.fingerprint(), true);
            world.runFor(10 * Timing.SECOND);

            if (calling.secured) {
                assertThat(calling.agreed.sending()).usingRecursiveComparison().isEqualTo(called.agreed.receiving());
            } else {
                failed++;
            }
            calling.session.close(false);
            called.session.close(false);
        }
        assertThat(failed).isGreaterThan(50);
    }

    @Test
    void aHandshakeTakesOnlySoManyDatagrams() {
        Writer record = new Writer();
        new DtlsRecord(HANDSHAKE, DtlsRecord.DTLS_1_2, DtlsRecord.EPOCH_1, new byte[40]).write(record);
        server.session.start(server.identity, client.identity.fingerprint(), false);

        assertThat(LongStream.range(0, 1000).filter(_ -> server.session.onDatagram(record.toBytes())))
                .hasSize(64);
    }

    private void assertBothAgree() {
        assertThat(world.runUntil(() -> client.secured && server.secured, 10 * Timing.SECOND))
                .isTrue();
        assertThat(client.agreed.receiving()).usingRecursiveComparison().isEqualTo(server.agreed.sending());
        assertThat(client.agreed.sending()).usingRecursiveComparison().isEqualTo(server.agreed.receiving());
        assertThat(client.closed || server.closed).isFalse();
    }

    private void startAndLoseTheLastFlight() {
        server.losesLastFlight = true;
        start();
        assertThat(world.runUntil(() -> server.secured, Timing.SECOND)).isTrue();
    }

    private void start() {
        start(client.identity.fingerprint(), server.identity.fingerprint());
    }

    private void start(byte[] clientsFingerprint, byte[] serversFingerprint) {
        client.peer = server;
        server.peer = client;
        server.session.start(server.identity, clientsFingerprint, false);
        client.session.start(client.identity, serversFingerprint, true);
    }
}
