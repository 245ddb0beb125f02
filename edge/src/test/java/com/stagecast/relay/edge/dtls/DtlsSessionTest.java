package com.stagecast.relay.edge.dtls;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.RealTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@RealTime
class DtlsSessionTest {
    private static final byte HANDSHAKE = 22;

    private final BlockingQueue<Runnable> machine = new LinkedBlockingQueue<>();
    private final End client = new End();
    private final End server = new End();

    private final class End implements DtlsSession.Events {
        final DtlsIdentity identity = new DtlsIdentity();
        final DtlsSession session = new DtlsSession(machine::add, this);
        final List<byte[]> sent = new ArrayList<>();
        End peer;
        boolean secured;
        boolean losesLastFlight;
        boolean toldGoodbye;
        SrtpKeys likely;
        SrtpKeys agreed;

        @Override
        public void send(byte[] datagram) {
            sent.add(datagram);
            if (!losesLastFlight || datagram[0] == HANDSHAKE) {
                peer.session.onDatagram(datagram);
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
            assertThat(secured).as("the handshake succeeded").isTrue();
            toldGoodbye = true;
        }
    }

    /** A peer that finishes on one datagram of a repeat must get no more of it. */
    @Test
    @Timeout(60)
    void theClientsLastFlightIsOneDatagram() throws InterruptedException {
        start();
        while (!client.secured || !server.secured) {
            machine.take().run();
        }

        // Each starts with a hello or a certificate, never with a later part of a flight.
        assertThat(client.sent)
                .allMatch(datagram -> datagram[0] == HANDSHAKE && (datagram[13] == 1 || datagram[13] == 11));
    }

    /** As with ffmpeg, which never says its last flight again, and stops when ours comes again. */
    @Test
    @Timeout(60)
    void aClientWhoseServersLastFlightIsLostHasTheKeysAndRepeatsNothing() throws InterruptedException {
        server.losesLastFlight = true;
        start();
        while (!server.secured) {
            machine.take().run();
        }
        assertThat(client.likely).isNotNull();
        assertThat(client.likely.receiving()).usingRecursiveComparison().isEqualTo(server.agreed.sending());

        client.session.onPeerFinished();
        int sent = client.sent.size();
        for (Runnable task; (task = machine.poll(2, TimeUnit.SECONDS)) != null && client.sent.size() == sent; ) {
            task.run();
        }

        assertThat(client.sent).hasSize(sent);
        client.session.close(false);
    }

    @Test
    @Timeout(60)
    void aClientsLastFlightIsRepeatedButNotWithinAFarServersRoundTrip() throws InterruptedException {
        server.losesLastFlight = true;
        start();
        List<Long> sentNs = new ArrayList<>();
        long startedNs = System.nanoTime();
        while (sentNs.size() < 2) {
            machine.take().run();
            if (client.sent.stream().filter(datagram -> datagram[13] == 11).count() > sentNs.size()) {
                sentNs.add(System.nanoTime());
            }
        }

        assertThat(sentNs.getLast() - startedNs).isGreaterThan(TimeUnit.MILLISECONDS.toNanos(400));
        client.session.close(false);
    }

    /** The server has finished, and all that it sends from then on is lost. */
    @Test
    @Timeout(60)
    @KnownIssue("what follows the server's handshake")
    void norDoesOneWhoseServersFirstPacketsAreLostToo() throws InterruptedException {
        server.losesLastFlight = true;
        start();
        while (!server.secured) {
            machine.take().run();
        }

        int sent = client.sent.size();
        for (Runnable task; client.sent.size() == sent && (task = machine.poll(20, TimeUnit.SECONDS)) != null; ) {
            task.run();
        }
        client.session.close(false);

        assertThat(client.sent.size() - sent)
                .as("what follows the server's handshake")
                .isZero();
    }

    @Test
    @Timeout(60)
    void aServerRepeatsItsLostLastFlightWhenTheClientsComesAgain() throws InterruptedException {
        server.losesLastFlight = true;
        start();
        while (!server.secured) {
            machine.take().run();
        }
        server.losesLastFlight = false;
        while (!client.secured) {
            machine.take().run();
        }

        assertThat(client.agreed.receiving()).usingRecursiveComparison().isEqualTo(server.agreed.sending());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Timeout(60)
    void aGoodbyeEndsTheSessionUnlessItWasAltered(boolean byClient) throws InterruptedException {
        start();
        while (!client.secured || !server.secured) {
            machine.take().run();
        }
        End leaver = byClient ? client : server;
        leaver.losesLastFlight = true;
        leaver.session.close(true);
        byte[] goodbye = leaver.sent.getLast();

        for (int i = 0; i < goodbye.length; i++) {
            byte[] altered = goodbye.clone();
            altered[i] ^= 1;
            leaver.peer.session.onDatagram(altered);
        }
        assertThat(leaver.peer.toldGoodbye).isFalse();

        leaver.peer.session.onDatagram(goodbye);
        assertThat(leaver.peer.toldGoodbye).isTrue();
    }

    private void start() {
        client.peer = server;
        server.peer = client;
        server.session.start(server.identity, client.identity.fingerprint(), false);
        client.session.start(client.identity, server.identity.fingerprint(), true);
    }
}
