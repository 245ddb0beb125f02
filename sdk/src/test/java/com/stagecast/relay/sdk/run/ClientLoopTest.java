package com.stagecast.relay.sdk.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@RealTime
class ClientLoopTest {
    private static final Relay RELAY = new Relay(
            List.of(Address.ipv4(0x7f000001, 1)),
            new Trust(SigningKey.generate(new Random(1)).publicKey()));

    /** Each datagram is an event that takes a frame's time. */
    private static final class PacedReader implements Machine {
        final ClientLoop<?> loop;
        int read;
        int sinceTick;
        int mostBetweenTicks;
        long lastWaitedNs;

        PacedReader(ClientLoop<?> loop) {
            this.loop = loop;
        }

        @Override
        public void onDatagram(Address from, Reader datagram) {
            lastWaitedNs = loop.waitedNs();
            loop.aside(() -> new CompletableFuture<>()
                    .completeOnTimeout(null, 21, TimeUnit.MILLISECONDS)
                    .join());
            read++;
            mostBetweenTicks = Math.max(mostBetweenTicks, ++sinceTick);
        }

        @Override
        public long onTick() {
            sinceTick = 0;
            return Long.MAX_VALUE;
        }
    }

    @Test
    void anEventThatClosesAnotherClientDoesNotWaitForIt() throws Exception {
        ClientLoop<PacedReader> one = start();
        ClientLoop<PacedReader> other = start();
        CompletableFuture<Thread> closer = new CompletableFuture<>();
        CompletableFuture<Void> closed = new CompletableFuture<>();
        inEvent(other, unused -> closed.join());

        inEvent(one, thread -> {
            closer.complete(thread);
            other.stopAfter(() -> {});
            closed.complete(null);
        });

        while (!closed.isDone()) {
            assertThat(closer.join().getStackTrace())
                    .noneMatch(call -> call.getClassName().equals("java.lang.Thread")
                            && call.getMethodName().equals("join"));
        }
        one.stopAfter(() -> {});
    }

    @Test
    void anEventThatWaitsForTheApplicationHoldsUpNeitherItsQuestionsNorItsCloseForGood() throws Exception {
        ClientLoop<PacedReader> loop = start();
        CompletableFuture<Thread> running = new CompletableFuture<>();
        CompletableFuture<Void> applicationsLock = new CompletableFuture<>();
        inEvent(loop, thread -> {
            running.complete(thread);
            applicationsLock.join();
        });
        Thread thread = running.join();

        assertThat(loop.<Integer>ask(machine -> machine.read)).isZero();
        loop.stopAfter(() -> {});

        applicationsLock.complete(null);
        thread.join();
    }

    @Test
    void slowEventsLeaveTimeForPingsThoughTheSocketNeverRunsEmpty() throws Exception {
        ClientLoop<PacedReader> loop = start();
        sendAndAwait(loop, 20);
        loop.stopAfter(() -> {});

        assertThat(loop.<Integer>ask(machine -> machine.mostBetweenTicks)).isOne();
    }

    @Test
    void aDatagramHasWaitedForTheBacklogBeforeItAndForNoEarlierOne() throws Exception {
        ClientLoop<PacedReader> loop = start();
        sendAndAwait(loop, 20);
        assertThat(loop.<Long>ask(machine -> machine.lastWaitedNs)).isGreaterThan(15 * 21 * Timing.MS);

        long beforeNs = System.nanoTime();
        sendAndAwait(loop, 1);
        long tookNs = System.nanoTime() - beforeNs;
        loop.stopAfter(() -> {});

        assertThat(loop.<Long>ask(machine -> machine.lastWaitedNs)).isLessThan(tookNs + 21 * Timing.MS);
    }

    @Test
    void datesEverythingOnTheApplicationsClock() throws Exception {
        ClientLoop<PacedReader> loop = start();

        long beforeNs = System.nanoTime();
        long readNs = loop.nowNs();
        long afterNs = System.nanoTime();
        loop.stopAfter(() -> {});

        assertThat(readNs).isBetween(beforeNs, afterNs);
    }

    private static void sendAndAwait(ClientLoop<PacedReader> loop, int datagrams) throws Exception {
        int all = loop.ask(machine -> machine.read) + datagrams;
        try (DatagramSocket server = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
            Address address = Address.of((InetSocketAddress) server.getLocalSocketAddress());
            loop.post(() -> loop.send(address, new byte[] {Datagram.SEALED}, 1));
            DatagramPacket packet = new DatagramPacket(new byte[1], 1);
            server.receive(packet);

            for (int i = 0; i < datagrams; i++) {
                server.send(packet);
            }
            while (loop.ask(machine -> machine.read) < all) {
                Thread.sleep(10);
            }
        }
    }

    private static void inEvent(ClientLoop<?> loop, Consumer<Thread> event) {
        loop.post(() -> loop.aside(() -> event.accept(Thread.currentThread())));
    }

    private static ClientLoop<PacedReader> start() throws IOException {
        return new ClientLoop<>("client", RELAY, PacedReader::new, unused -> {});
    }
}
