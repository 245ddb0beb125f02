package com.stagecast.relay.sdk.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class FallbackTest {
    private static final List<Address> BROKERS = List.of(Address.ipv4(0x7f000001, 1), Address.ipv4(0x7f000001, 2));

    private long nowNs;

    /** While it is up, it carries tunnels, and answers whatever comes through them. */
    private static final class Door implements AutoCloseable {
        final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        final Address address = Address.of((InetSocketAddress) server.getLocalSocketAddress());
        final String url = "http://127.0.0.1:" + server.getLocalPort();
        final AtomicInteger tunnels = new AtomicInteger();
        volatile boolean up;

        Door(boolean up) throws IOException {
            this.up = up;
            new Thread(this::serve).start();
        }

        private void serve() {
            try (Socket client = server.accept()) {
                new Thread(this::serve).start();
                if (up) {
                    carry(client);
                }
            } catch (IOException closed) {
                // The test is over, or the client has hung up.
            }
        }

        private void carry(Socket client) throws IOException {
            String key = WebSocket.readHead(client.getInputStream()).replaceAll("(?s).*Key: (\\S+).*", "$1");
            String head = "HTTP/1.1 101 OK\r\nSec-WebSocket-Accept: " + WebSocket.acceptanceOf(key) + "\r\n\r\n";
            client.getOutputStream().write(head.getBytes(ISO_8859_1));
            client.getOutputStream().write(new byte[] {(byte) 0x81, 0});
            tunnels.incrementAndGet();
            try {
                while (client.getInputStream().read(new byte[100]) > 0) {
                    client.getOutputStream().write(new byte[] {(byte) 0x82, 1, Datagram.SEALED});
                }
            } finally {
                tunnels.decrementAndGet();
            }
        }

        @Override
        public void close() throws IOException {
            server.close();
        }
    }

    @Test
    void twoLanesThatHadToShareADoorPartWhenTheOtherIsBack() throws Exception {
        try (Door steady = new Door(true);
                Door restarted = new Door(false)) {
            Relay relay = new Relay(
                    List.of(steady.address, restarted.address),
                    new Trust(SigningKey.generate(new Random(1)).publicKey()),
                    Map.of(steady.address, steady.url, restarted.address, restarted.url));
            Fallback fallback = new Fallback(relay, new Counters(), () -> {});
            speakUntil(fallback, () -> steady.tunnels.get() == 2);

            restarted.up = true;

            speakUntil(fallback, () -> steady.tunnels.get() == 1 && restarted.tunnels.get() == 1);
            fallback.close();
        }
    }

    @Test
    void datagramsGoByUdpTooWhileNoTunnelOpens() throws Exception {
        try (Door dead = new Door(false)) {
            Fallback fallback = new Fallback(relayAt(dead), new Counters(), () -> {});

            for (int turn = 0; turn < 200; turn++) {
                nowNs += 20 * Timing.MS;
                assertThat(fallback.send(BROKERS.get(0), new byte[] {Datagram.SEALED}, 1, nowNs))
                        .isFalse();
            }
            fallback.close();
        }
    }

    @Test
    void tunnelsGoThroughALearnedDoorOnceThoseOfTheUrlAreDown() throws Exception {
        try (Door dead = new Door(false);
                Door learned = new Door(true)) {
            Fallback fallback = new Fallback(relayAt(dead), new Counters(), () -> {});
            fallback.send(learned.address, new byte[] {Datagram.LOCATE}, 1, nowNs);

            speakUntil(fallback, () -> learned.tunnels.get() == 2);
            fallback.close();
        }
    }

    private static Relay relayAt(Door door) {
        Trust trust = new Trust(SigningKey.generate(new Random(1)).publicKey());
        return new Relay(List.of(door.address), trust, Map.of(door.address, door.url));
    }

    private void speakUntil(Fallback fallback, BooleanSupplier done) throws InterruptedException {
        boolean isDone = false;
        for (int turn = 0; turn < 2000 && !isDone; turn++) {
            nowNs += 20 * Timing.MS;
            BROKERS.forEach(broker -> fallback.send(broker, new byte[] {Datagram.SEALED}, 1, nowNs));
            while (fallback.receive(nowNs) != null) {
                // Hearing it keeps the tunnel.
            }
            fallback.closeSilent(nowNs);
            Thread.sleep(10);
            isDone = done.getAsBoolean();
        }
        assertThat(isDone).isTrue();
    }
}
