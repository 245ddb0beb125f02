package com.stagecast.relay.host.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.testing.RealTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@RealTime
class HandshakesTest {
    private static final Address GREEDY = Address.ipv4(1, 0);
    private static final Address HONEST = Address.ipv4(2, 0);
    private static final int MANY = 1000;

    private final Handshakes handshakes = new Handshakes(1, () -> {});
    private final CompletableFuture<Void> released = new CompletableFuture<>();

    @BeforeEach
    void holdTheThread() {
        CompletableFuture<Void> held = new CompletableFuture<>();
        handshakes.of(GREEDY).execute(() -> {
            held.complete(null);
            released.join();
        });
        held.join();
    }

    @AfterEach
    void release() {
        released.complete(null);
    }

    @Test
    void hellosThatAreHeldBackTrickleWhileBegunHandshakesGoOnAndAllAreServedAfterwards() throws Exception {
        AtomicBoolean isHeld = new AtomicBoolean(true);
        handshakes.holdHellosWhile(isHeld::get);
        CountDownLatch unserved = new CountDownLatch(MANY);
        CountDownLatch steps = new CountDownLatch(MANY);
        for (int i = 0; i < MANY; i++) {
            handshakes.begin(GREEDY, unserved::countDown);
            handshakes.of(GREEDY).execute(steps::countDown);
        }
        CompletableFuture<Void> newest = new CompletableFuture<>();
        handshakes.begin(HONEST, () -> newest.complete(null));
        long startNs = System.nanoTime();
        release();
        steps.await();
        newest.get();

        long served = MANY - unserved.getCount();
        assertThat(served).isLessThanOrEqualTo(1 + (System.nanoTime() - startNs) / 25_000_000);
        isHeld.set(false);
        unserved.await();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHostThatFillsTheQueueWaitsOnlyBehindItself(boolean withHellos) {
        AtomicInteger served = new AtomicInteger();
        Executor greedy = withHellos ? work -> handshakes.begin(GREEDY, work) : handshakes.of(GREEDY);
        CompletableFuture<Integer> ahead = new CompletableFuture<>();
        for (int i = 0; i < MANY; i++) {
            greedy.execute(served::incrementAndGet);
            if (i == MANY / 2) {
                handshakes.begin(HONEST, () -> ahead.complete(served.get()));
            }
        }
        release();

        assertThat(ahead.join()).isLessThanOrEqualTo(1);
    }

    @Test
    void aCrowdIsServedNewestFirstAndThoseWhoLeftNotAtAll() {
        List<Integer> served = new ArrayList<>();
        CompletableFuture<Void> last = new CompletableFuture<>();
        handshakes.begin(HONEST, () -> last.complete(null));
        for (int i = 0; i < MANY; i++) {
            int number = i;
            Handshakes.Turn turn = handshakes.begin(Address.ipv4(100 + i, 0), () -> served.add(number));
            if (i % 2 == 1) {
                turn.cancel();
            }
        }
        release();
        last.join();

        assertThat(served).hasSize(MANY / 2).allMatch(number -> number % 2 == 0);
        assertThat(served.reversed()).isSorted();
    }
}
