package com.stagecast.relay.host.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.testing.RealTime;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@RealTime
class HandshakesTest {
    private static final Address GREEDY = Address.ipv4(1, 0);
    private static final Address HONEST = Address.ipv4(2, 0);
    private static final int MOST = Stack.JDK.mostWaitingHandshakes();

    private final Handshakes handshakes = new Handshakes(1, Stack.JDK, () -> {});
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
    void aHostThatFillsTheQueueWaitsOnlyBehindItself() {
        AtomicInteger served = new AtomicInteger();
        for (int i = 0; i < MOST; i++) {
            handshakes.of(GREEDY).execute(served::incrementAndGet);
        }
        assertThat(handshakes.isFullFor(GREEDY)).isTrue();
        assertThat(handshakes.isFullFor(HONEST)).isFalse();

        CompletableFuture<Integer> ahead = CompletableFuture.supplyAsync(served::get, handshakes.of(HONEST));
        release();

        assertThat(ahead.join()).isOne();
    }

    @Test
    void aCrowdOfHostsStillFillsIt() {
        for (int i = 0; i < MOST; i++) {
            handshakes.of(Address.ipv4(100 + i, 0)).execute(() -> {});
        }

        assertThat(handshakes.isFullFor(HONEST)).isTrue();
    }
}
