package com.stagecast.relay.host.linux;

import static com.stagecast.relay.host.linux.PriorityTest.nice;
import static com.stagecast.relay.host.linux.PriorityTest.onNewThread;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

@RealTime
class PrecedenceTest {
    @BeforeEach
    void needsThePrivilege() throws Exception {
        assumeTrue(onNewThread(Priority.AUDIO::take));
    }

    @Test
    void aLoopThatSpinsIsLoweredButNotForGood() throws Exception {
        try (MachineLoop loop = MachineLoop.bind("spinner", Address.ipv4(0x7f000001, 0))) {
            FutureTask<Boolean> spin = new FutureTask<>(() -> spinUntilNice(0) && spinUntilNice(-15));
            loop.putFirst();
            loop.start(_ -> new Idle());

            loop.post(spin);

            assertThat(spin.get()).isTrue();
        }
    }

    @Test
    void aThreadThatSleepsKeepsItsPriority() throws Exception {
        Set<Integer> seen = onNewThread(() -> {
            try (Precedence precedence = new Precedence(() -> 1)) {
                Set<Integer> values = new HashSet<>();
                long threadId = Syscall.GETTID.call(0, 0, 0);
                FutureTask<Void> looks = new FutureTask<>(() -> {
                    Thread.sleep(600); // the thread's start is work that it does not report
                    for (int look = 0; look < 100; look++) {
                        values.add(nice("self/task/" + threadId));
                        Thread.sleep(1);
                    }
                    return null;
                });
                Thread.ofPlatform().start(looks);
                precedence.take();
                looks.get();
                return values;
            }
        });

        assertThat(seen).containsExactly(-15);
    }

    private static boolean spinUntilNice(int wanted) throws IOException {
        for (long startNs = System.nanoTime(); System.nanoTime() - startNs < 20 * Timing.SECOND; ) {
            if (nice() == wanted) {
                return true;
            }
        }
        return false;
    }

    private static final class Idle implements Machine {
        @Override
        public void onDatagram(Address from, Reader datagram) {}

        @Override
        public long onTick() {
            return Long.MAX_VALUE;
        }
    }
}
