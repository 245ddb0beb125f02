package com.stagecast.relay.host;

import static com.stagecast.relay.sim.Probe.LOOPBACK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.stagecast.relay.host.linux.Messages;
import com.stagecast.relay.host.send.LoadMeter;
import com.stagecast.relay.host.send.Sending;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.Probe;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
@RealTime
class MachineLoopTest {
    @Test
    void aQuestionFailsIfTheLoopEndsFirstOrHasEnded() throws Exception {
        try (MachineLoop loop = MachineLoop.bind("doomed", LOOPBACK)) {
            loop.start(_ -> Probe.silent());
            CompletableFuture<Void> asked = new CompletableFuture<>();
            loop.post(() -> {
                asked.join();
                throw new LinkageError("planted");
            });
            CompletableFuture<Integer> waiting = loop.ask(() -> 1);
            asked.complete(null);

            assertThatThrownBy(() -> waiting.get(20, TimeUnit.SECONDS)).hasMessageContaining("doomed has ended");
            assertThatThrownBy(() -> loop.ask(() -> 2).get(20, TimeUnit.SECONDS))
                    .hasMessageContaining("doomed has ended");
        }
    }

    @Test
    void servesIpv4AndIpv6OnOneWildcardSocket() throws Exception {
        assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null, "this host has no IPv6");
        try (MachineLoop loop = MachineLoop.bind("echo", new Address(0, 0, 0))) {
            loop.start(Probe::echoing);
            int port = loop.address().port();

            assertThat(exchange(LOOPBACK.withPort(port), new byte[] {4})).containsExactly(4);
            assertThat(exchange(new Address(0, 1, port), new byte[] {6})).containsExactly(6);
        }
    }

    @ParameterizedTest
    @CsvSource({"0.0.0.0", "::"})
    void aWildcardSocketAnswersFromWhicheverAddressWasCalled(String bind) throws Exception {
        Address any = Address.of(new InetSocketAddress(InetAddress.ofLiteral(bind), 0));
        assumeTrue(any.isIpv4() || NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null);
        int answers = 100; // more than one batch
        try (MachineLoop loop = MachineLoop.bind("echo", any);
                DatagramSocket client = new DatagramSocket()) {
            Probe probe = loop.start(_ -> Probe.silent());
            for (String ip : List.of("127.0.0.77", "127.0.0.1", "127.0.0.78")) {
                InetSocketAddress called = new InetSocketAddress(
                        InetAddress.ofLiteral(ip), loop.address().port());
                send(client, Address.of(called), new byte[1]);
                Address caller = probe.next().from();
                loop.post(() -> IntStream.range(0, answers).forEach(_ -> loop.send(caller, new byte[1], 1)));

                for (int i = 0; i < answers; i++) {
                    DatagramPacket answer = new DatagramPacket(new byte[1], 1);
                    client.receive(answer);
                    assertThat(answer.getSocketAddress()).isEqualTo(called);
                }
            }
        }
    }

    @Test
    void dropsAnOversizeDatagramRatherThanCutIt() throws Exception {
        try (MachineLoop loop = MachineLoop.bind("echo", LOOPBACK);
                DatagramSocket client = new DatagramSocket()) {
            Probe probe = loop.start(Probe::echoing);

            send(client, loop.address(), new byte[Datagram.MAX_BYTES + 1]);
            send(client, loop.address(), new byte[Datagram.MAX_BYTES]);

            assertThat(probe.next().bytes()).hasSize(Datagram.MAX_BYTES);
            assertThat(loop.counters().dropped("oversize_datagram").value()).isEqualTo(1);
        }
    }

    @Test
    void countsEveryDatagramOfABurstThatOverflowsItsBuffer() throws Exception {
        int burst = 500;
        try (MachineLoop loop = MachineLoop.bind("small", LOOPBACK, Sending.UDP, 0, 8192);
                DatagramSocket client = new DatagramSocket()) {
            for (int i = 0; i < burst; i++) {
                send(client, loop.address(), new byte[100]);
            }
            Probe probe = loop.start(_ -> Probe.silent());

            Probe.await(() -> probe.waiting()
                            + loop.counters().dropped("kernel_receive_buffer").value()
                    == burst);
            assertThat(probe.waiting()).isBetween(1, burst / 2);
        }
    }

    @Test
    void reportsTheBufferThatTheKernelGrantedAndNotTheRequest() throws Exception {
        int cap = Integer.parseInt(
                Files.readAllLines(Path.of("/proc/sys/net/core/rmem_max")).getFirst());
        try (MachineLoop loop = MachineLoop.bind("greedy", LOOPBACK, Sending.UDP, 0, Integer.MAX_VALUE)) {
            long privilegedCap = Integer.MAX_VALUE / 2;

            assertThat(loop.counters().get("udp_receive_buffer_bytes").value()).isIn((long) cap, privilegedCap);
        }
    }

    @Test
    void namesAPortThatIsTaken() throws Exception {
        try (MachineLoop first = MachineLoop.bind("first", LOOPBACK)) {
            assertThatThrownBy(() -> MachineLoop.bind("second", first.address()))
                    .hasMessage("cannot bind UDP " + first.address() + ": the address is in use");
        }
    }

    @Test
    void handsOffloadedWorkBackOnItsOwnThread() throws Exception {
        try (MachineLoop loop = MachineLoop.bind("owner", LOOPBACK)) {
            loop.start(_ -> Probe.silent());
            CompletableFuture<String> threads = new CompletableFuture<>();

            loop.post(() -> loop.offload(
                    () -> Thread.currentThread().getName(),
                    worker -> threads.complete(
                            worker + " " + Thread.currentThread().getName())));

            assertThat(threads.get()).matches("worker-[0-9]+ owner");
        }
    }

    @Test
    void offloadedWorkThatThrowsIsStillHandedBackAndIsCounted() throws Exception {
        try (MachineLoop loop = MachineLoop.bind("owner", LOOPBACK)) {
            loop.start(_ -> Probe.silent());
            CompletableFuture<Integer> result = new CompletableFuture<>();

            loop.post(() -> loop.offload(() -> Integer.valueOf("no number"), -1, result::complete));

            assertThat(result.get()).isEqualTo(-1);
            Probe.await(() -> loop.counters().get("loop_errors_total").value() == 1);
        }
    }

    @Test
    void leavesGatheringDatagramsUnreadUntilItsNextTurn() throws Exception {
        int burst = 200;
        try (MachineLoop loop = MachineLoop.bind("gathering", LOOPBACK);
                DatagramSocket client = new DatagramSocket()) {
            AtomicInteger turns = new AtomicInteger();
            Probe probe = Probe.silent();
            loop.start(env -> {
                env.gatherUntil(Long.MAX_VALUE);
                return new Machine() {
                    @Override
                    public void onDatagram(Address from, Reader datagram) {
                        probe.onDatagram(from, datagram);
                    }

                    @Override
                    public long onTick() {
                        turns.incrementAndGet();
                        return Long.MAX_VALUE;
                    }
                };
            });

            long startNs = System.nanoTime();
            for (int i = 0; i < burst; i++) {
                send(client, loop.address(), new byte[1]);
                Thread.sleep(1);
            }
            Probe.await(() -> probe.waiting() == burst);

            long timedTurns = 2 + (System.nanoTime() - startNs) / LoadMeter.WINDOW_NS;
            assertThat((long) turns.get()).isLessThanOrEqualTo(timedTurns + burst / Messages.CAPACITY);
        }
    }

    @Test
    void ticksWhenAskedAndCarriesOnAfterABug() throws Exception {
        CompletableFuture<Void> ticked = new CompletableFuture<>();
        try (MachineLoop loop = MachineLoop.bind("buggy", LOOPBACK);
                DatagramSocket client = new DatagramSocket()) {
            loop.start(env -> new Machine() {
                long dueNs = Long.MAX_VALUE;

                @Override
                public void onDatagram(Address from, Reader datagram) {
                    dueNs = env.nowNs() + Timing.MS;
                    throw new IllegalStateException("planted");
                }

                @Override
                public long onTick() {
                    return env.nowNs() >= dueNs && ticked.complete(null) ? Long.MAX_VALUE : dueNs;
                }
            });

            send(client, loop.address(), new byte[1]);

            ticked.get();
            assertThat(loop.counters().get("loop_errors_total").value()).isEqualTo(1);
            assertThat(loop.isAlive()).isTrue();
        }
    }

    @Test
    void runsAnotherPortUntilItIsClosed() throws Exception {
        try (MachineLoop loop = MachineLoop.bind("shared", LOOPBACK)) {
            Probe main = loop.start(Probe::echoing);
            Port extra = loop.ask(() -> {
                        try {
                            Port port = loop.open(LOOPBACK);
                            port.start(Probe.echoing(port));
                            return port;
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    })
                    .get();

            assertThat(exchange(extra.address(), new byte[] {7})).containsExactly(7);
            assertThat(main.waiting()).isZero();
            CompletableFuture.runAsync(extra::close, loop::post).get();
            MachineLoop.bind("successor", extra.address()).close();
        }
    }

    @Test
    void saysSoWhenAnErrorEndsItsThread() throws Exception {
        try (MachineLoop loop = MachineLoop.bind("doomed", LOOPBACK)) {
            loop.start(_ -> Probe.silent());
            Error shortage = new OutOfMemoryError("no direct memory");
            loop.post(() -> loop.offload(
                    () -> {
                        throw shortage;
                    },
                    0,
                    _ -> {}));

            assertThat(loop.failure().get(20, TimeUnit.SECONDS)).isSameAs(shortage);
        }
    }

    @Test
    void endsWhenEveryTickOfItsRoleFails() throws Exception {
        try (MachineLoop loop = MachineLoop.bind("broken", LOOPBACK)) {
            loop.start(_ -> new Machine() {
                @Override
                public void onDatagram(Address from, Reader datagram) {}

                @Override
                public long onTick() {
                    throw new IllegalStateException("half updated");
                }
            });

            assertThat(loop.failure().get(20, TimeUnit.SECONDS)).hasRootCauseMessage("half updated");
        }
    }

    @Test
    void anOverflowOfTheStackCostsOnlyItsTask() throws Exception {
        try (MachineLoop loop = MachineLoop.bind("deep", LOOPBACK)) {
            loop.start(_ -> Probe.silent());
            loop.post(() -> {
                throw new StackOverflowError();
            });

            assertThat(loop.ask(() -> "alive").get(20, TimeUnit.SECONDS)).isEqualTo("alive");
        }
    }

    private static void send(DatagramSocket client, Address to, byte[] bytes) throws IOException {
        client.send(new DatagramPacket(bytes, bytes.length, to.toSocketAddress()));
    }

    private static byte[] exchange(Address with, byte[] bytes) throws IOException {
        try (DatagramSocket client = new DatagramSocket()) {
            client.setSoTimeout(30_000);
            client.connect(with.toSocketAddress());
            send(client, with, bytes);
            DatagramPacket reply = new DatagramPacket(new byte[bytes.length], bytes.length);
            client.receive(reply);
            return reply.getData();
        }
    }
}
