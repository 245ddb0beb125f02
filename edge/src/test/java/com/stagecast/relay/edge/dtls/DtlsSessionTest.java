package com.stagecast.relay.edge.dtls;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DtlsSessionTest {
    private static final byte HANDSHAKE = 22;

    private final BlockingQueue<Runnable> machine = new LinkedBlockingQueue<>();

    private final class End implements DtlsSession.Events {
        final DtlsIdentity identity = new DtlsIdentity();
        final DtlsSession session = new DtlsSession(machine::add, this);
        final List<byte[]> sent = new ArrayList<>();
        End peer;
        boolean secured;

        @Override
        public void send(byte[] datagram) {
            sent.add(datagram);
            peer.session.onDatagram(datagram);
        }

        @Override
        public void onKeys(SrtpKeys keys) {
            secured = true;
        }

        @Override
        public void onClosed() {
            throw new AssertionError("the handshake failed");
        }
    }

    /** A peer that finishes on one datagram of a repeat must get no more of it. */
    @Test
    @Timeout(60)
    void theClientsLastFlightIsOneDatagram() throws InterruptedException {
        End client = new End();
        End server = new End();
        client.peer = server;
        server.peer = client;
        server.session.start(server.identity, client.identity.fingerprint(), false);
        client.session.start(client.identity, server.identity.fingerprint(), true);
        while (!client.secured || !server.secured) {
            machine.take().run();
        }

        // Each starts with a hello or a certificate, never with a later part of a flight.
        assertThat(client.sent)
                .allMatch(datagram -> datagram[0] == HANDSHAKE && (datagram[13] == 1 || datagram[13] == 11));
    }
}
