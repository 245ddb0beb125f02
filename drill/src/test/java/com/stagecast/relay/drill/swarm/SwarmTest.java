package com.stagecast.relay.drill.swarm;

import static com.stagecast.relay.sim.Probe.LOOPBACK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.time.SleepWatch;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.Probe;
import com.stagecast.relay.testing.RealTime;
import com.stagecast.relay.testing.Window;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@RealTime
class SwarmTest {
    @Test
    void keepsToTheCoreThatItIsGivenOrSaysWhyNot() throws Exception {
        int core = Integer.parseInt(allowedCores().split("[-,]", -1)[0]);
        try (Swarm swarm = open(true)) {
            swarm.keepTo(core, List.of(core));

            assertThat(swarm.ask(SwarmTest::allowedCores).join()).isEqualTo(Integer.toString(core));
            assertThatThrownBy(() -> swarm.keepTo(9999, List.of(9999)))
                    .hasMessageContaining("cannot keep a thread on cores [9999]");
        }
    }

    @Test
    void aSlowStepDoesNotLookLikeASleepToAClient() throws Exception {
        CompletableFuture<Boolean> slept = new CompletableFuture<>();
        try (Swarm swarm = open(true)) {
            swarm.post(() -> {
                SwarmClient client = swarm.open();
                client.start(new Machine() {
                    @Override
                    public void onDatagram(Address from, Reader in) {}

                    @Override
                    public long onTick() {
                        SleepWatch watch = new SleepWatch(client);
                        for (long untilNs = System.nanoTime() + 30 * Timing.MS; System.nanoTime() < untilNs; ) {
                            LockSupport.parkNanos(Timing.MS);
                        }
                        slept.complete(watch.mayHaveSlept());
                        return Long.MAX_VALUE;
                    }
                });
            });

            assertThat(slept.get()).isFalse();
        }
    }

    @Test
    void workThatABacklogHoldsUpCountsAsWaiting() throws Exception {
        try (Swarm swarm = new Swarm("behind", new NeverEmpty())) {
            swarm.post(() -> swarm.inSpareTime(() -> {}));
            for (int turn = 0; turn < 3; turn++) {
                swarm.ask(() -> 0).join();
            }

            assertThat(swarm.takeWorstSpareTimeWaitNs()).isPositive();
        }
    }

    @Test
    void aBacklogThatNeverEndsStarvesNoKeyExchange() throws Exception {
        try (Swarm swarm = new Swarm("behind", new NeverEmpty())) {
            FutureTask<Integer> exchange = new FutureTask<>(() -> 0);
            swarm.post(() -> swarm.inSpareTime(exchange));

            assertThat(exchange).succeedsWithin(Duration.ofSeconds(20));
        }
    }

    private static final class NeverEmpty implements Wire {
        @Override
        public Place place(Receiver receiver) {
            return new Place(0, LOOPBACK);
        }

        @Override
        public boolean receive(Receiver receiver) {
            return false;
        }

        @Override
        public int send(Place from, Address to, byte[] datagram, int length) {
            return 0;
        }

        @Override
        public long drops() {
            return 0;
        }

        @Override
        public void close() {}
    }

    private static String allowedCores() {
        try (Stream<String> status = Files.lines(Path.of("/proc/thread-self/status"))) {
            return status.filter(line -> line.startsWith("Cpus_allowed_list:"))
                    .findFirst()
                    .orElseThrow()
                    .split("\t", -1)[1];
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eachClientHasItsOwnAddressAndGetsOnlyItsOwnDatagrams(boolean sharedSocket) throws Exception {
        try (MachineLoop server = MachineLoop.bind("echo", LOOPBACK);
                Swarm swarm = open(sharedSocket)) {
            Probe seen = server.start(Probe::echoing);
            List<Probe> probes = new ArrayList<>();
            for (int i = 0; i < 200; i++) {
                Probe probe = Probe.silent();
                byte[] number = new Writer().u16(i).toBytes();
                probes.add(probe);
                swarm.post(() -> {
                    SwarmClient client = swarm.open();
                    client.start(probe);
                    client.send(server.address(), number, number.length);
                });
            }

            Set<Address> addresses = new HashSet<>();
            for (int i = 0; i < probes.size(); i++) {
                assertThat(probes.get(i).next().bytes())
                        .isEqualTo(new Writer().u16(i).toBytes());
                addresses.add(seen.next().from());
            }
            assertThat(addresses).hasSize(probes.size());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void knowsWhenADatagramCameThoughItsThreadWasBusy(boolean sharedSocket) throws Exception {
        try (DatagramSocket server = new DatagramSocket(LOOPBACK.toSocketAddress());
                Swarm swarm = open(sharedSocket)) {
            BlockingQueue<Long> arrivalsNs = new LinkedBlockingQueue<>();
            SwarmClient client = swarm.ask(swarm::open).get();
            swarm.post(() -> {
                client.stampArrivals();
                client.start(new Machine() {
                    @Override
                    public void onDatagram(Address from, Reader datagram) {
                        arrivalsNs.add(client.nowNs() - client.unreadNs());
                    }

                    @Override
                    public long onTick() {
                        return Long.MAX_VALUE;
                    }
                });
            });

            long stampedAfterNs = Window.measure("a stamp of arrival", _ -> {
                FutureTask<Long> sendAndStall = new FutureTask<>(() -> {
                    Thread.sleep(100); // the kernel starts to stamp a little after it is asked
                    long sentNs = System.nanoTime();
                    server.send(
                            new DatagramPacket(new byte[1], 1, client.address().toSocketAddress()));
                    Thread.sleep(300);
                    return sentNs;
                });
                swarm.post(sendAndStall);
                return arrivalsNs.take() - sendAndStall.get();
            });

            assertThat(stampedAfterNs).isBetween(-Timing.MS, 250 * Timing.MS);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aClientThatHasMovedHearsOnlyAtItsNewAddress(boolean sharedSocket) throws Exception {
        try (MachineLoop server = MachineLoop.bind("server", LOOPBACK);
                Swarm swarm = open(sharedSocket)) {
            server.start(_ -> Probe.silent());
            Probe probe = Probe.silent();
            List<Address> addresses = swarm.ask(() -> {
                        SwarmClient client = swarm.open();
                        client.start(probe);
                        Address old = client.address();
                        client.changeAddress();
                        return List.of(old, client.address());
                    })
                    .get();

            server.post(() -> {
                server.send(addresses.getFirst(), new byte[] {1}, 1);
                server.send(addresses.getLast(), new byte[] {2}, 1);
            });

            assertThat(probe.next().bytes()).containsExactly(2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void afterAStallAClientReadsWhatArrivedBeforeItsTimerFires(boolean sharedSocket) throws Exception {
        try (Swarm swarm = open(sharedSocket);
                DatagramSocket server = new DatagramSocket()) {
            CompletableFuture<String> first = new CompletableFuture<>();
            Callable<Void> stall = () -> {
                SwarmClient client = swarm.open();
                client.start(new Machine() {
                    @Override
                    public void onDatagram(Address from, Reader datagram) {
                        first.complete("datagram");
                    }

                    @Override
                    public long onTick() {
                        first.complete("timer");
                        return Long.MAX_VALUE;
                    }
                });
                server.send(new DatagramPacket(new byte[1], 1, client.address().toSocketAddress()));
                Thread.sleep(50);
                return null;
            };

            swarm.post(new FutureTask<>(stall));

            assertThat(first.get()).isEqualTo("datagram");
        }
    }

    @Test
    void reportsThatItFellBehind() throws Exception {
        try (Swarm swarm = open(true)) {
            long untilNs = System.nanoTime() + 150 * Timing.MS;
            long heldNs = swarm.ask(() -> {
                        long fromNs = System.nanoTime();
                        while (System.nanoTime() < untilNs) {
                            LockSupport.parkNanos(Timing.MS);
                        }
                        return System.nanoTime() - fromNs;
                    })
                    .get();
            Probe.await(() -> swarm.takeWorstLagNs() >= heldNs);
        }
    }

    @Test
    void theWheelTicksAtTheEarliestTimeAskedAndNeverLosesAFarOne() throws Exception {
        try (Swarm swarm = open(true)) {
            SwarmClient client =
                    CompletableFuture.supplyAsync(swarm::open, swarm::post).get();
            TimerWheel wheel = new TimerWheel(0);
            List<SwarmClient> ticked = new ArrayList<>();

            wheel.schedule(client, 30 * Timing.MS);
            wheel.schedule(client, 10 * Timing.MS + 1);
            wheel.expire(10 * Timing.MS, ticked::add);
            assertThat(ticked).isEmpty();
            wheel.expire(40 * Timing.MS, ticked::add);
            assertThat(ticked).hasSize(1);

            wheel.schedule(client, Long.MAX_VALUE);
            wheel.expire(2 * Timing.SECOND, ticked::add);
            assertThat(ticked).hasSize(2);
        }
    }

    @Test
    void aWheelThatIsBehindTicksAnAlwaysDueClientOnlyOnceAsItCatchesUp() throws Exception {
        try (Swarm swarm = open(true)) {
            SwarmClient client = swarm.ask(swarm::open).get();
            TimerWheel wheel = new TimerWheel(0);
            List<SwarmClient> ticked = new ArrayList<>();
            wheel.schedule(client, 0);

            wheel.expire(50 * Timing.MS, due -> {
                ticked.add(due);
                wheel.schedule(due, 0);
            });

            assertThat(ticked).hasSize(1);
            wheel.expire(51 * Timing.MS, ticked::add);
            assertThat(ticked).hasSize(2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDatagramPassesWorkThatWaitsForSpareTimeAndThatWaitIsReported(boolean sharedSocket) throws Exception {
        try (Swarm swarm = open(sharedSocket);
                DatagramSocket server = new DatagramSocket()) {
            Probe probe = Probe.silent();
            FutureTask<Void> sendAndStall = new FutureTask<>(() -> {
                SwarmClient client = swarm.open();
                client.start(probe);
                server.send(new DatagramPacket(new byte[1], 1, client.address().toSocketAddress()));
                Thread.sleep(50);
                return null;
            });
            FutureTask<Long> countReceived = new FutureTask<>(
                    () -> swarm.counters().get("udp_received_total").value());

            swarm.post(() -> {
                swarm.inSpareTime(sendAndStall);
                swarm.inSpareTime(countReceived);
            });

            assertThat(countReceived.get()).isOne();
            assertThat(swarm.takeWorstSpareTimeWaitNs()).isGreaterThanOrEqualTo(50 * Timing.MS);
        }
    }

    private static Swarm open(boolean sharedSocket) throws IOException {
        return sharedSocket ? Swarm.onLoopback("clients") : Swarm.onPorts("clients", LOOPBACK);
    }
}
