package com.stagecast.relay.host.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.testing.RealTime;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@RealTime
class SlicesTest {
    private final BlockingQueue<String> done = new LinkedBlockingQueue<>();

    @Test
    void audioAndOtherHostsGoBetweenOneHostsCostlyReads() throws InterruptedException {
        EventLoop thread = new DefaultEventLoop();
        Slices slices = new Slices(thread);
        try {
            thread.execute(() -> {
                for (int i = 0; i < 10; i++) {
                    slices.offer(Address.ipv4(1, 0), this::parseAtLength);
                }
                slices.offer(Address.ipv4(2, 0), () -> done.add("honest"));
                thread.execute(() -> done.add("audio"));
            });

            assertThat(List.of(done.take(), done.take(), done.take(), done.take()))
                    .containsExactly("greedy", "audio", "greedy", "honest");
        } finally {
            var _ = thread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }

    private void parseAtLength() {
        for (long endNs = System.nanoTime() + 6 * Timing.MS; System.nanoTime() < endNs; ) {
            Thread.onSpinWait();
        }
        done.add("greedy");
    }
}
