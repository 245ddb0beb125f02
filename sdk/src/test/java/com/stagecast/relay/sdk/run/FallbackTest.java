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
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@RealTime
class FallbackTest {
    private static final List<Address> BROKERS = List.of(Address.ipv4(0x7f000001, 1), Address.ipv4(0x7f000001, 2));

    private List<Address> brokers = BROKERS;
    private long nowNs;

    private static final class OnlyTunnels implements Network {
        @Override
        public Tunnel open(Tunnel.Plan plan) {
            return new SocketTunnel(plan);
        }

        @Override
        public boolean transmit(Address to, byte[] datagram, int length) {
            return false;
        }

        @Override
        public void lookUp(List<String> names, Runnable work) {}

        @Override
        public void wake() {}

        @Override
        public void warn(Class<?> source, String text) {}
    }

    /** While it is up, it carries tunnels, and answers whatever comes through them. */
    private static final class Door implements AutoCloseable {
        final ServerSocket server;
        final Address address;
        final String url;
        final List<String> tunnels = new CopyOnWriteArrayList<>();
        volatile boolean up;

        /** The nodes behind it, which take its connections in turn, by the addresses that they advertise. */
        volatile List<Address> nodes = List.of();

        final List<String> ways = new CopyOnWriteArrayList<>();
        private final AtomicInteger turn = new AtomicInteger();

        Door(boolean up) throws IOException {
            this(1, up);
        }

        Door(int host, boolean up) throws IOException {
            server = new ServerSocket(0, 8, InetAddress.getByName("127.0.0." + host));
            address = Address.of((InetSocketAddress) server.getLocalSocketAddress());
            url = "http://" + address;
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
            String request = WebSocket.readHead(client.getInputStream());
            String to = request.replaceAll("(?s).*/tunnel/([^ ?]+).*", "$1");
            String key = request.replaceAll("(?s).*Key: (\\S+).*", "$1");
            String head = "HTTP/1.1 101 OK\r\nSec-WebSocket-Accept: " + WebSocketCodec.acceptanceOf(key) + "\r\n\r\n";
            client.getOutputStream().write(head.getBytes(ISO_8859_1));
            String node = nodes.isEmpty() || !request.contains("&where ")
                    ? ""
                    : "@" + nodes.get(turn.getAndIncrement() % nodes.size());
            client.getOutputStream().write(new byte[] {(byte) 0x81, (byte) node.length()});
            client.getOutputStream().write(node.getBytes(ISO_8859_1));
            tunnels.add(to);
            ways.add(to + node);
            try {
                while (client.getInputStream().read(new byte[100]) > 0) {
                    client.getOutputStream().write(new byte[] {(byte) 0x82, 1, Datagram.SEALED});
                }
            } finally {
                tunnels.remove(to);
                ways.remove(to + node);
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
            Fallback fallback = new Fallback(relay, new Counters(), new Random(1), new OnlyTunnels());
            speakUntil(fallback, () -> steady.tunnels.size() == 2);

            restarted.up = true;

            speakUntil(fallback, () -> steady.tunnels.size() == 1 && restarted.tunnels.size() == 1);
            fallback.close();
        }
    }

    /** The brokers are on hosts 1 and 2. The doors are first taken in the order given. */
    @ParameterizedTest
    @CsvSource({"2, 1", "3, 1", "2, 3"})
    void noHostIsOnBothLanesPaths(int firstHost, int secondHost) throws Exception {
        brokers = List.of(Address.ipv4(0x7f000001, 1), Address.ipv4(0x7f000002, 1));
        try (Door first = new Door(firstHost, true);
                Door second = new Door(secondHost, true)) {
            Fallback fallback = new Fallback(relayAt(first, second), new Counters(), new Random(1), new OnlyTunnels());

            speakUntil(fallback, () -> carries(second, 0) && carries(first, 1));
            fallback.close();
        }
    }

    @Test
    void aLaneLeavesTheOthersHostThoughTheDoorOnItsOwnIsDown() throws Exception {
        brokers = List.of(Address.ipv4(0x7f000001, 1), Address.ipv4(0x7f000002, 1));
        try (Door first = new Door(1, true);
                Door neighbour = new Door(1, true);
                Door dead = new Door(2, false);
                Door apart = new Door(3, true)) {
            Fallback fallback = new Fallback(
                    relayAt(first, neighbour, dead, apart), new Counters(), new Random(1), new OnlyTunnels());

            speakUntil(fallback, () -> carries(first, 0) && carries(apart, 1) && neighbour.tunnels.isEmpty());
            fallback.close();
        }
    }

    @Test
    void noHostIsOnBothLanesPathsThoughItsDoorIsKnownByAnotherAddress() throws Exception {
        brokers = List.of(Address.ipv4(0x7f000001, 1), Address.ipv4(0x7f000002, 1));
        try (Door besideB = new Door(12, true);
                Door besideA = new Door(11, true)) {
            besideB.nodes = List.of(Address.ipv4(0x7f000002, 7));
            besideA.nodes = List.of(Address.ipv4(0x7f000001, 7));
            Fallback fallback =
                    new Fallback(relayAt(besideB, besideA), new Counters(), new Random(1), new OnlyTunnels());

            speakUntil(fallback, () -> carries(besideA, 0) && carries(besideB, 1));
            fallback.close();
        }
    }

    @Test
    void noHostIsOnBothLanesPathsBehindALoadBalancer() throws Exception {
        brokers = List.of(Address.ipv4(0x7f000001, 1), Address.ipv4(0x7f000002, 1));
        Address besideA = Address.ipv4(0x7f000001, 7);
        Address besideB = Address.ipv4(0x7f000002, 7);
        try (Door balancer = new Door(11, true)) {
            balancer.nodes = List.of(besideB, besideB, besideB, besideA, besideA);
            Fallback fallback = new Fallback(relayAt(balancer), new Counters(), new Random(1), new OnlyTunnels());
            List<String> safe = List.of(brokers.get(0) + "@" + besideA, brokers.get(1) + "@" + besideB);

            speakUntil(fallback, () -> balancer.ways.stream().sorted().toList().equals(safe));
            fallback.close();
        }
    }

    private boolean carries(Door door, int lane) {
        return door.tunnels.equals(List.of(brokers.get(lane).toString()));
    }

    @Test
    void datagramsGoByUdpTooWhileNoTunnelOpens() throws Exception {
        try (Door dead = new Door(false)) {
            Fallback fallback = new Fallback(relayAt(dead), new Counters(), new Random(1), new OnlyTunnels());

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
            Fallback fallback = new Fallback(relayAt(dead), new Counters(), new Random(1), new OnlyTunnels());
            fallback.send(learned.address, new byte[] {Datagram.LOCATE}, 1, nowNs);

            speakUntil(fallback, () -> learned.tunnels.size() == 2);
            fallback.close();
        }
    }

    private static Relay relayAt(Door... doors) {
        Trust trust = new Trust(SigningKey.generate(new Random(1)).publicKey());
        Map<Address, String> urls = new LinkedHashMap<>();
        for (Door door : doors) {
            urls.put(door.address, door.url);
        }
        return new Relay(List.copyOf(urls.keySet()), trust, urls);
    }

    private void speakUntil(Fallback fallback, BooleanSupplier done) throws InterruptedException {
        boolean isDone = false;
        for (int turn = 0; turn < 2000 && !isDone; turn++) {
            nowNs += 20 * Timing.MS;
            brokers.forEach(broker -> fallback.send(broker, new byte[] {Datagram.SEALED}, 1, nowNs));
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
