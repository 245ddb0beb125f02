package com.stagecast.relay.host.send;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.Probe;
import com.stagecast.relay.testing.RealTime;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@RealTime
class SenderThreadsTest {
    private static final int ADDRESSES = 50;

    private final AtomicIntegerArray nextNumber = new AtomicIntegerArray(ADDRESSES);
    private final AtomicInteger wrong = new AtomicInteger();
    private final CountDownLatch kernelAccepts = new CountDownLatch(1);

    @Test
    void deliversEveryDatagramWholeAndInOrderThroughAFullRingAndTheDirectWay() throws Exception {
        Counters counters = new Counters();
        SenderThread thread = new SenderThread("sender", new Checker(), new Counters(), counters);
        Thread release = Thread.startVirtualThread(() -> {
            while (counters.get("send_queue_waits_total").value() == 0) {
                Thread.onSpinWait();
            }
            kernelAccepts.countDown();
        });
        SplittableRandom random = new SplittableRandom(1);
        int[] numbers = new int[ADDRESSES];
        for (int round = 0; round < 20_000; round++) {
            for (int burst = round % 1000 == 0 ? 6000 : random.nextInt(4); burst > 0; burst--) {
                int port = random.nextInt(ADDRESSES);
                byte[] datagram = datagram(numbers[port]++, random.nextInt(4, Datagram.MAX_BYTES + 1));
                thread.add(Long.MAX_VALUE, null, Probe.LOOPBACK.withPort(port), datagram, 0, datagram.length);
            }
            thread.flush(new Checker());
        }
        thread.stop();
        release.join();

        assertThat(wrong).hasValue(0);
        assertThat(nextNumber).containsExactly(numbers);
    }

    @Test
    void everyThreadTakesAShareAndItsCountersAddUp() throws Exception {
        Counters counters = new Counters();
        Sending counting = (_, own) -> new Checker() {
            @Override
            public void send(Socket from, Address to, byte[] datagram, int offset, int length) {
                own.get(Thread.currentThread().getName()).increment();
            }
        };
        try (Socket socket = Socket.udp(Probe.LOOPBACK)) {
            Outlet outlet = counting.onThreads(4).open(socket, counters);
            for (int i = 0; i < 4 * 960; i++) {
                outlet.send(
                        socket,
                        Address.ipv4(0x7f010000 + i, socket.localAddress().port()),
                        new byte[1],
                        0,
                        1);
            }
            outlet.close();
            outlet.measure();
        }

        assertThat(counters.snapshot().subMap("sender-0", "sender-9").values())
                .hasSize(4)
                .allSatisfy(share -> assertThat(share).isBetween(900L, 1020L));
    }

    @Test
    void dropsWhatHasWaitedForAStuckThreadUntilItsDeadline() throws Exception {
        Counters counters = new Counters();
        CountDownLatch stuck = new CountDownLatch(1);
        Sending slow = (_, _) -> new Checker() {
            @Override
            public void send(Socket from, Address to, byte[] datagram, int offset, int length) {
                stuck.countDown();
                super.send(from, to, datagram, offset, length);
            }
        };
        Address player = Probe.LOOPBACK.withPort(0);
        try (Socket socket = Socket.udp(Probe.LOOPBACK)) {
            Outlet outlet = slow.onThreads(2).open(socket, counters);
            for (int number = 0; number < 3; number++) {
                outlet.send(socket, player, datagram(number, 8), 0, 8);
            }
            outlet.flush();
            stuck.await();
            long deadlineNs = System.nanoTime() + 5 * Timing.MS;
            outlet.sendBy(deadlineNs, socket, player, datagram(99, 8), 8);
            outlet.sendBy(deadlineNs + 60 * Timing.SECOND, socket, player, datagram(3, 8), 8);
            outlet.flush();
            Thread.sleep(6);
            kernelAccepts.countDown();
            outlet.close();
            outlet.measure();
        }

        assertThat(wrong).hasValue(0);
        assertThat(nextNumber.get(0)).isEqualTo(4);
        assertThat(counters.dropped("expired_in_send_queue").value()).isOne();
    }

    private static byte[] datagram(int number, int length) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) (number + length));
        ByteBuffer.wrap(bytes).putInt(number);
        return bytes;
    }

    private class Checker implements Outlet {
        @Override
        public void send(Socket from, Address to, byte[] datagram, int offset, int length) {
            try {
                kernelAccepts.await();
            } catch (InterruptedException e) {
                throw new AssertionError(e);
            }
            byte[] expected = datagram(nextNumber.getAndIncrement(to.port()), length);
            if (!Arrays.equals(expected, 0, length, datagram, offset, offset + length)) {
                wrong.incrementAndGet();
            }
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}
    }
}
