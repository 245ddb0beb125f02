package com.stagecast.relay.drill.access;

import static com.stagecast.relay.sim.Probe.LOOPBACK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.host.Loop;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.Probe;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three hosts on loopback addresses, of which the first has a server and each has two threads of clients. */
@Timeout(60)
@RealTime
class AccessNetworkTest {
    private static final long RUN_ID = 7;
    private static final int CLIENTS = 120;

    private final List<Address> trunkEnds = new ArrayList<>();
    private final List<AccessNetwork> hosts = new ArrayList<>();
    private final List<Swarm> swarms = new ArrayList<>();
    private final MachineLoop server = MachineLoop.bind("server", LOOPBACK);

    AccessNetworkTest() throws IOException {
        for (int host = 0; host < 3; host++) {
            try (Socket free = Socket.udp(Address.ipv4((int) LOOPBACK.low() + host, 0))) {
                trunkEnds.add(free.localAddress());
            }
        }
        for (int host = 0; host < 3; host++) {
            hosts.add(new AccessNetwork(new Atlas(trunkEnds), host, 0, 2, 4000, 0, RUN_ID, System::nanoTime));
            swarms.add(new Swarm("a", hosts.getLast().line(0)));
            swarms.add(new Swarm("b", hosts.getLast().line(1)));
        }
    }

    @AfterEach
    void close() {
        swarms.forEach(Swarm::close);
        hosts.forEach(AccessNetwork::close);
        server.close();
    }

    @Test
    void theServerSeesEachClientAtItsOwnAddressAndEachGetsOnlyItsOwnDatagrams() throws Exception {
        Probe seen = server.start(Probe::echoing);
        List<Probe> probes = new ArrayList<>();
        for (int i = 0; i < CLIENTS; i++) {
            probes.add(Probe.silent());
            send(swarms.get(i % swarms.size()), probes.getLast(), server.address(), datagram(i));
        }

        Set<Address> addresses = new HashSet<>();
        for (int i = 0; i < CLIENTS; i++) {
            Probe.Received echo = probes.get(i).next();
            assertThat(echo.bytes()).isEqualTo(datagram(i));
            assertThat(echo.from()).isEqualTo(server.address());
            addresses.add(seen.next().from());
        }
        assertThat(addresses).hasSize(CLIENTS);
        assertThat(probes).allMatch(probe -> probe.waiting() == 0);
        assertThat(total(AccessNetwork.Traffic::packed)).isEqualTo(2L * CLIENTS);
        Probe.await(() -> total(AccessNetwork.Traffic::unpacked) == 2L * CLIENTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "trunks-out", "trunks-in"})
    void aClientIsServedWhileThisThreadOfItsHostStandsStill(String name) throws Exception {
        server.start(Probe::echoing);
        try (Trap trap = new Trap(name)) {
            List<Loop> loops = new ArrayList<>(hosts.get(1).threads());
            loops.addAll(List.of(swarms.get(2), swarms.get(3), trap));
            Loop.makeSiblings(loops);
            trap.isSet = true;
            try {
                trap.caught.join();
                Probe probe = Probe.silent();
                send(swarms.get(2), probe, server.address(), datagram(1));

                assertThat(probe.next().bytes()).isEqualTo(datagram(1));
            } finally {
                trap.released.complete(null);
            }
        }
    }

    @Test
    void aClientLearnsHowLongADatagramWasHeldUpAfterItsServerHadSentIt() throws Exception {
        CompletableFuture<Long> carriedNs = new CompletableFuture<>();
        Swarm swarm = swarms.getLast();
        Address client = swarm.ask(() -> {
                    SwarmClient opened = swarm.open();
                    opened.start(new Machine() {
                        @Override
                        public void onDatagram(Address from, Reader datagram) {
                            carriedNs.complete(opened.carriedNs());
                        }

                        @Override
                        public long onTick() {
                            return Long.MAX_VALUE;
                        }
                    });
                    return opened.address();
                })
                .join();
        Probe seen = server.start(Probe::echoing);
        send(swarm, Probe.silent(), server.address(), datagram(1));
        Address to = client.withPort(seen.next().from().port());
        CompletableFuture<Void> released = new CompletableFuture<>();
        CountDownLatch stalled = new CountDownLatch(1);
        hosts.getFirst().threads().getFirst().post(() -> {
            stalled.countDown();
            released.join();
        });
        stalled.await();

        long beforeNs = System.nanoTime();
        server.ask(() -> {
                    server.send(to, datagram(2), datagram(2).length);
                    return to;
                })
                .join();
        server.ask(() -> to).join();
        Thread.sleep(100);
        released.complete(null);

        assertThat(carriedNs.get()).isBetween(50 * Timing.MS, System.nanoTime() - beforeNs);
    }

    @Test
    void aHostOfServersCarriesOnWhileItsFirstThreadsStandStillInTheirTurns() throws Exception {
        assumeTrue(Runtime.getRuntime().availableProcessors() > 1, "one core gets no spare threads");
        hosts.removeFirst().close();
        hosts.addFirst(new AccessNetwork(new Atlas(trunkEnds), 0, 0, 0, 4000, 0, RUN_ID, System::nanoTime));
        server.start(Probe::echoing);
        CompletableFuture<Void> released = new CompletableFuture<>();
        CountDownLatch stalled = new CountDownLatch(2);
        for (int first : List.of(0, 2)) { // the first packer, and after its spare the first unpacker
            hosts.getFirst().threads().get(first).post(() -> {
                stalled.countDown();
                released.join();
            });
        }
        try {
            stalled.await();
            Probe probe = Probe.silent();
            send(swarms.getLast(), probe, server.address(), datagram(1));

            assertThat(probe.next().bytes()).isEqualTo(datagram(1));
        } finally {
            released.complete(null);
        }
    }

    @Test
    void aTrunkWaitsForMoreDatagramsAsLongAsItIsTold() throws Exception {
        long waitNs = 50 * Timing.MS;
        hosts.removeFirst().close();
        hosts.addFirst(new AccessNetwork(new Atlas(trunkEnds), 0, 0, 1, 4000, waitNs, RUN_ID, System::nanoTime));
        server.start(Probe::echoing);
        Probe probe = Probe.silent();
        long beforeNs = System.nanoTime();
        send(swarms.getLast(), probe, server.address(), datagram(1));

        assertThat(probe.next().bytes()).isEqualTo(datagram(1));
        assertThat(System.nanoTime() - beforeNs).isGreaterThanOrEqualTo(waitNs);
    }

    /** A loop that is always due, and has lost its own thread. It holds on to the one of this name when that comes to help. */
    private static final class Trap extends Loop {
        final CompletableFuture<Void> caught = new CompletableFuture<>();
        final CompletableFuture<Void> released = new CompletableFuture<>();
        volatile boolean isSet;
        private final String victim;

        Trap(String victim) throws IOException {
            super("trap");
            this.victim = victim;
            startThread();
        }

        @Override
        protected long turn() {
            runPosted();
            if (Thread.currentThread().getName().equals(victim) && isSet) {
                caught.complete(null);
                released.join();
            }
            return nowNs();
        }

        @Override
        protected void flush() {
            if (isSet) {
                released.join();
            }
        }

        @Override
        protected void measure() {}

        @Override
        protected void release() {}
    }

    @Test
    void datagramsThatWaitTogetherShareTrunks() throws Exception {
        Probe seen = server.start(_ -> Probe.silent());
        Swarm swarm = swarms.getLast();
        SwarmClient client = swarm.ask(swarm::open).join();
        Runnable burst = () -> IntStream.range(0, 100).forEach(_ -> client.send(server.address(), new byte[100], 100));
        Loop packer = hosts.getLast().threads().getFirst();
        packer.post(() -> CompletableFuture.runAsync(burst, swarm::post).join());

        Probe.await(() -> seen.waiting() == 100);
        assertThat(hosts.getLast().traffic().packets()).isEqualTo(3);
    }

    @Test
    void aClientThatHasMovedHearsOnlyAtItsNewAddress() throws Exception {
        Probe seen = server.start(_ -> Probe.silent());
        Probe probe = Probe.silent();
        Swarm swarm = swarms.getLast();
        SwarmClient client = send(swarm, probe, server.address(), new byte[1]);
        Address old = seen.next().from();
        swarm.post(() -> {
            client.changeAddress();
            client.send(server.address(), new byte[1], 1);
        });
        Address fresh = seen.next().from();

        server.post(() -> {
            server.send(old, new byte[] {1}, 1);
            server.send(fresh, new byte[] {2}, 1);
        });

        assertThat(probe.next().bytes()).containsExactly(2);
    }

    @Test
    void ignoresAnotherRunsTrunksAndWhatFollowsABrokenParcel() throws Exception {
        Probe seen = server.start(_ -> Probe.silent());
        int clientIp = new Atlas(trunkEnds).firstClientIp(1);
        try (Socket stranger = Socket.udp(LOOPBACK)) {
            for (long runId : List.of(RUN_ID + 1, RUN_ID)) {
                Trunk trunk = new Trunk(trunkEnds.getFirst(), runId, 4000);
                for (int size : List.of(Parcel.HEAD_BYTES + 1, Parcel.HEAD_BYTES)) {
                    byte[] datagram = {(byte) runId};
                    Parcel.write(
                            trunk.bytes,
                            trunk.claim(size, 0),
                            true,
                            0,
                            server.address().port(),
                            clientIp,
                            datagram,
                            1);
                }
                trunk.send(stranger);
            }
        }
        send(swarms.getFirst(), Probe.silent(), server.address(), new byte[] {0});

        assertThat(seen.next().bytes()).containsExactly((int) RUN_ID);
        assertThat(seen.next().bytes()).containsExactly(0);
    }

    private static SwarmClient send(Swarm swarm, Probe probe, Address to, byte[] datagram) {
        return swarm.ask(() -> {
                    SwarmClient client = swarm.open();
                    client.start(probe);
                    client.send(to, datagram, datagram.length);
                    return client;
                })
                .join();
    }

    private static byte[] datagram(int client) {
        byte[] bytes = new byte[Datagram.MAX_BYTES * (client + 1) / CLIENTS];
        new SplittableRandom(client).nextBytes(bytes);
        return bytes;
    }

    private long total(ToLongFunction<AccessNetwork.Traffic> count) {
        return hosts.stream().map(AccessNetwork::traffic).mapToLong(count).sum();
    }
}
