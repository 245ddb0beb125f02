package com.stagecast.relay.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.testing.RealTime;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

@RealTime
class MixerThreadsTest {
    @Test
    void aMixerThatFailsToStartIsTriedAgain() throws InterruptedException {
        CountDownLatch tries = new CountDownLatch(3);
        try (MixerThreads threads = new MixerThreads(Address.ipv4(0x7f000001, 0), new Health(), _ -> {}, false)) {
            threads.run(_ -> {
                tries.countDown();
                throw new IllegalStateException("planted");
            });

            assertThat(tries.await(60, TimeUnit.SECONDS)).isTrue();
        }
    }
}
