package com.stagecast.relay.drill.rig.real;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.host.linux.Syscall;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.sim.Probe;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
@RealTime
class ThreadStopTest {
    private final ThreadStop stop = new ThreadStop();
    private Process child;
    private long counter;

    /** One thread counts, and says its id. Another says the count for each byte that it reads. */
    static final class Child {
        private Child() {}

        public static void main(String[] args) throws IOException {
            AtomicLong count = new AtomicLong();
            Thread.ofPlatform().daemon().start(() -> {
                System.out.println(Syscall.GETTID.call(0, 0, 0));
                while (count.incrementAndGet() > 0) {
                    LockSupport.parkNanos(1_000_000);
                }
            });
            while (System.in.read() >= 0) {
                System.out.println(count.get());
            }
        }
    }

    @BeforeEach
    void start() throws IOException {
        child = Jvm.LIGHT.running(Child.class).builder().start();
        counter = Long.parseLong(child.inputReader().readLine());
    }

    @AfterEach
    void end() {
        child.destroyForcibly();
    }

    @Test
    void oneThreadStandsStillWhileTheOthersRun() throws Exception {
        assertThat(stop.stop(counter)).isTrue();
        long stoppedAt = count();
        Thread.sleep(200);
        long later = count();
        stop.resume(counter);

        assertThat(later).as("it may have been about to count").isBetween(stoppedAt, stoppedAt + 1);
        Probe.await(() -> count() > later + 10);
    }

    @Test
    void aProcessThatIsKilledMeanwhileEnds() throws Exception {
        stop.stop(counter);
        Signal.KILL.send(child);
        stop.resume(counter);

        assertThat(child.waitFor()).isNotZero();
        assertThat(stop.stop(counter)).isFalse();
    }

    private long count() {
        try {
            child.getOutputStream().write(0);
            child.getOutputStream().flush();
            return Long.parseLong(child.inputReader().readLine());
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }
}
