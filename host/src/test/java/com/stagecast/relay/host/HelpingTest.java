package com.stagecast.relay.host;

import static com.stagecast.relay.sim.Probe.LOOPBACK;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.host.send.Outlet;
import com.stagecast.relay.host.send.Sending;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Steering;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.Probe;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The threads of a role run each other's turns. */
@Timeout(60)
@RealTime
class HelpingTest {
    private static final int BRANCHES = 3;

    /** For each thread, as it is about to send. */
    private volatile Runnable beforeFlush = () -> {};

    @ParameterizedTest
    @ValueSource(strings = {"hub", "hub-2", "hub,hub-1,hub-2"})
    void everyMachineAnswersWhileTheseThreadsStandStillInASend(String names) throws Exception {
        Set<String> toStall = Set.of(names.split(",", -1));
        CountDownLatch stalled = new CountDownLatch(toStall.size());
        CompletableFuture<Void> end = new CompletableFuture<>();
        Random random = new Random(1);
        try (MachineLoop loop = MachineLoop.bind("hub", LOOPBACK, this::open);
                DatagramSocket client = new DatagramSocket()) {
            start(loop);
            client.connect(loop.address().toSocketAddress());
            client.setSoTimeout(10_000);
            beforeFlush = () -> {
                if (toStall.contains(Thread.currentThread().getName())) {
                    stalled.countDown();
                    end.join();
                }
            };
            try {
                stalled.await();
                for (int i = 0; i < 20; i++) {
                    byte[] asked = new Writer()
                            .u8(4)
                            .u64(Steering.idFor(i % (BRANCHES + 1), random))
                            .toBytes();
                    client.send(new DatagramPacket(asked, asked.length));
                    DatagramPacket answer = new DatagramPacket(new byte[asked.length], asked.length);
                    client.receive(answer);

                    assertThat(answer.getData()).isEqualTo(asked);
                }
                assertThat(loop.counters().get("loop_helped_turns_total").value())
                        .isPositive();
            } finally {
                end.complete(null);
            }
        }
    }

    @Test
    void aMachinesTasksRunOneAtATimeAndInOrderOnWhicheverThread() throws Exception {
        int rounds = 3000;
        int[] next = new int[BRANCHES + 1]; // Nothing but the turns' locks guards these.
        AtomicInteger wrong = new AtomicInteger();
        CountDownLatch done = new CountDownLatch(rounds * next.length);
        Set<String> threadsOfHub = ConcurrentHashMap.newKeySet();
        Random random = new Random(1);
        try (MachineLoop loop = MachineLoop.bind("hub", LOOPBACK, this::open)) {
            List<Env> machines = start(loop);
            beforeFlush = () -> LockSupport.parkNanos(random.nextInt(4) == 0 ? random.nextInt(8_000_000) : 0);

            for (int round = 0; round < rounds; round++) {
                for (int i = 0; i < next.length; i++) {
                    int machine = i;
                    int number = round;
                    machines.get(i).post(() -> {
                        int seen = next[machine];
                        LockSupport.parkNanos(1000);
                        next[machine] = seen + 1;
                        wrong.addAndGet(seen == number ? 0 : 1);
                        loop.post(() -> {
                            threadsOfHub.add(Thread.currentThread().getName());
                            done.countDown();
                        });
                    });
                }
                LockSupport.parkNanos(200_000);
            }
            done.await();

            assertThat(wrong).hasValue(0);
            assertThat(threadsOfHub).hasSizeGreaterThan(1);
        }
    }

    /** A stock player has no marks by which to drop a fenced speaker's packet that its successor's has overtaken. */
    @Test
    void whatAFanOutPortSendsIsNotOvertakenWhileItsThreadStandsStill() throws Exception {
        try (MachineLoop loop = MachineLoop.bind("hub", LOOPBACK, this::open);
                MachineLoop player = MachineLoop.bind("player", LOOPBACK)) {
            Probe heard = player.start(_ -> Probe.silent());
            start(loop);
            Port port = loop.ask(() -> openForFanOut(loop)).get();
            CompletableFuture<Void> stalled = new CompletableFuture<>();

            loop.post(() -> {
                Thread sender = Thread.currentThread();
                beforeFlush = () -> {
                    if (Thread.currentThread().equals(sender) && stalled.complete(null)) {
                        LockSupport.parkNanos(400_000_000);
                    }
                };
                port.send(player.address(), new byte[] {1}, 1);
            });
            stalled.get();
            loop.post(() -> port.send(player.address(), new byte[] {2}, 1));

            assertThat(heard.next().bytes()).containsExactly(1);
            assertThat(heard.next().bytes()).containsExactly(2);
        }
    }

    /** As a WHEP cohort's packets go: timed by the hub, and sent by a shard. */
    @Test
    void aShardsFanOutLeavesInOrderWhileThreadsStandStillAndHelpEachOther() throws Exception {
        int packets = 1000;
        Random random = new Random(1);
        try (MachineLoop loop = MachineLoop.bind("hub", LOOPBACK, this::open);
                MachineLoop player = MachineLoop.bind("player", LOOPBACK)) {
            Probe heard = player.start(_ -> Probe.silent());
            start(loop);
            Env shard =
                    loop.ask(() -> loop.onBranches(openForFanOut(loop))).get().getFirst();
            Set<Thread> senders = ConcurrentHashMap.newKeySet();
            beforeFlush = () -> LockSupport.parkNanos(random.nextInt(4) == 0 ? random.nextInt(8_000_000) : 0);

            for (int number = 0; number < packets; number++) {
                byte[] packet = new Writer().u16(number).toBytes();
                loop.post(() -> shard.post(() -> {
                    senders.add(Thread.currentThread());
                    shard.send(player.address(), packet, packet.length);
                }));
                LockSupport.parkNanos(500_000);
            }

            for (int number = 0; number < packets; number++) {
                assertThat(heard.next().bytes())
                        .isEqualTo(new Writer().u16(number).toBytes());
            }
            assertThat(senders).hasSizeGreaterThan(1);
        }
    }

    private static Port openForFanOut(MachineLoop loop) {
        try {
            return loop.openForFanOut(0);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Env> start(MachineLoop loop) throws Exception {
        List<Env> machines = new ArrayList<>(List.of(loop));
        loop.start(Probe::echoing);
        for (Env.Branch branch : loop.ask(() -> loop.branch(BRANCHES)).get()) {
            branch.start().accept(Probe.echoing(branch.env()));
            machines.add(branch.env());
        }
        return machines;
    }

    private Outlet open(Socket socket, Counters counters) throws IOException {
        Outlet real = Sending.UDP.open(socket, counters);
        return new Outlet() {
            @Override
            public void send(Socket from, Address to, byte[] datagram, int offset, int length) {
                real.send(from, to, datagram, offset, length);
            }

            @Override
            public void flush() {
                beforeFlush.run();
                real.flush();
            }

            @Override
            public void close() {
                real.close();
            }
        };
    }
}
