package com.stagecast.relay.host;

import static com.stagecast.relay.sim.Probe.LOOPBACK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Mailbox;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Steering;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.Probe;
import com.stagecast.relay.testing.RealTime;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@RealTime
class BranchesTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 16})
    void theKernelGivesEachDatagramToTheThreadThatTheSimulationWould(int count) throws Exception {
        Random random = new Random(count);
        try (MachineLoop loop = MachineLoop.bind("hub", LOOPBACK);
                DatagramSocket client = new DatagramSocket()) {
            List<Probe> probes = new ArrayList<>(List.of(loop.start(Probe::echoing)));
            for (Env.Branch branch : loop.ask(() -> loop.branch(count)).get()) {
                probes.add(Probe.echoing(branch.env()));
                branch.start().accept(probes.getLast());
            }
            client.connect(loop.address().toSocketAddress()); // so it hears only what comes from that port

            for (int i = 0; i < 300; i++) {
                long id = i % 2 == 0 ? Steering.clientId(random) : Steering.idFor(random.nextInt(256), random);
                byte[] datagram = Arrays.copyOf(new Writer().u8(4).u64(id).toBytes(), 7 + random.nextInt(20));
                client.send(new DatagramPacket(datagram, datagram.length));

                Probe expected = probes.get(Steering.socketOf(new Reader(datagram), count));
                assertThat(expected.next().bytes()).isEqualTo(datagram);
                client.receive(new DatagramPacket(new byte[32], 32));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.0.0.0", "::"})
    void everyThreadOfAWildcardPortAnswersFromWhicheverAddressWasCalled(String bind) throws Exception {
        Address any = Address.of(new InetSocketAddress(InetAddress.ofLiteral(bind), 0));
        assumeTrue(any.isIpv4() || NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null);
        Random random = new Random(1);
        try (MachineLoop loop = MachineLoop.bind("hub", any);
                DatagramSocket client = new DatagramSocket()) {
            client.setSoTimeout(10_000);
            loop.start(Probe::echoing);
            for (Env.Branch branch : loop.ask(() -> loop.branch(3)).get()) {
                branch.start().accept(Probe.echoing(branch.env()));
            }
            for (String ip : List.of("127.0.0.77", "127.0.0.1", "127.0.0.78")) {
                InetSocketAddress called = new InetSocketAddress(
                        InetAddress.ofLiteral(ip), loop.address().port());
                for (int socket = 0; socket <= 3; socket++) {
                    byte[] datagram = new Writer()
                            .u8(4)
                            .u64(Steering.idFor(socket, random))
                            .toBytes();
                    client.send(new DatagramPacket(datagram, datagram.length, called));

                    DatagramPacket answer = new DatagramPacket(new byte[32], 32);
                    client.receive(answer);
                    assertThat(answer.getSocketAddress()).isEqualTo(called);
                }
            }
        }
    }

    @Test
    void aNodesDatagramOvertakesThoseOfClients() throws Exception {
        Random random = new Random(1);
        byte[] ofNode =
                new Writer().u8(4).u64(Steering.idFor(Steering.NODES, random)).toBytes();
        byte[] ofClient = new Writer().u8(4).u64(Steering.clientId(random)).toBytes();
        CompletableFuture<Void> allSent = new CompletableFuture<>();
        CompletableFuture<Void> stopped = new CompletableFuture<>();
        try (MachineLoop loop = MachineLoop.bind("hub", LOOPBACK);
                DatagramSocket client = new DatagramSocket()) {
            Probe probe = loop.start(_ -> Probe.silent());
            loop.post(() -> {
                loop.readNodesFirst();
                stopped.complete(null);
                allSent.join();
            });
            stopped.get();
            client.connect(loop.address().toSocketAddress());
            for (byte[] each : List.of(ofClient, ofClient, ofClient, ofNode)) {
                client.send(new DatagramPacket(each, each.length));
            }
            allSent.complete(null);

            assertThat(probe.next().bytes()).isEqualTo(ofNode);
            assertThat(probe.next().bytes()).isEqualTo(ofClient);
        }
    }

    @Test
    void aSecondCopyOfANodeCannotTakeAShareOfItsPort() throws Exception {
        try (MachineLoop loop = MachineLoop.bind("hub", LOOPBACK)) {
            loop.start(_ -> Probe.silent());
            loop.ask(() -> loop.branch(2)).get();

            assertThatThrownBy(() -> MachineLoop.bind("copy", loop.address())).hasMessageContaining("bind UDP");
        }
    }

    @Test
    void aRoleEndsWhenOneOfItsThreadsDoes() throws Exception {
        Error shortage = new OutOfMemoryError("planted");
        try (MachineLoop loop = MachineLoop.bind("hub", LOOPBACK)) {
            loop.start(_ -> Probe.silent());
            Env.Branch branch = loop.ask(() -> loop.branch(2)).get().getLast();
            branch.start().accept(Probe.silent());

            branch.env().post(() -> {
                throw shortage;
            });

            assertThat(loop.failure().get()).hasCause(shortage);
        }
    }

    @Test
    void aMailboxKeepsItsOrderAndNeverHoldsUpItsSender() throws Exception {
        int count = 200_000; // more than a loop's own queue takes
        CompletableFuture<Void> allSent = new CompletableFuture<>();
        AtomicInteger next = new AtomicInteger();
        try (MachineLoop loop = MachineLoop.bind("hub", LOOPBACK)) {
            loop.start(_ -> Probe.silent());
            loop.post(allSent::join);
            Mailbox mailbox = Mailbox.to(loop);

            mailbox.send(() -> {
                throw new IllegalStateException("planted");
            });
            IntStream.range(0, count).forEach(i -> mailbox.send(() -> next.compareAndSet(i, i + 1)));
            allSent.complete(null);

            Probe.await(() -> mailbox.size() == 0);
            assertThat(next).hasValue(count);
        }
    }
}
