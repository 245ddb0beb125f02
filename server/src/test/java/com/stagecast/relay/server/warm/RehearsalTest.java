package com.stagecast.relay.server.warm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.host.http.TlsFiles;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.server.keys.Authority;
import com.stagecast.relay.testing.RealTime;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RehearsalTest {
    private static final int JOINS = 400;

    @Test
    @RealTime
    void givesWayToRealWorkAndGoesOnAfterIt() throws InterruptedException {
        Counters counters = new Counters();
        Counter joined = counters.get("warm_up_joins_total");
        Counter cold = counters.get(Rehearsal.COLD_GAUGE);
        AtomicBoolean workIsOver = new AtomicBoolean();

        try (var _ = new Rehearsal(
                JOINS,
                new Rehearsal.Likeness(true, false, null),
                () -> joined.value() == 0 || workIsOver.get(),
                counters)) {
            await(() -> joined.value() > 0 && !hasThreads());
            assertThat(cold.value()).isEqualTo(1);
            assertThat(joined.value()).isLessThan(JOINS);

            workIsOver.set(true);
            await(() -> cold.value() == 0);
            assertThat(joined.value()).isGreaterThanOrEqualTo(JOINS);
            assertThat(hasThreads()).isFalse();
        }
    }

    @Test
    @RealTime
    void aVoiceServersAlsoHasBrowsersOverTls(@TempDir Path folder) throws Exception {
        Authority.Pem pem = new Authority(Authority.generate()).issue("node", List.of(), List.of("voice.example"));
        TlsFiles tls = new TlsFiles(
                Files.writeString(folder.resolve("chain"), pem.certificate()),
                Files.writeString(folder.resolve("key"), pem.key()));
        Counters counters = new Counters();

        try (var _ = new Rehearsal(Integer.MAX_VALUE, new Rehearsal.Likeness(true, true, tls), () -> true, counters)) {
            await(() -> counters.get("warm_up_browsers_total").value() >= 8);
        }
        await(() -> !hasThreads());
    }

    @Test
    @RealTime
    void keepsItsClusterOnAMachineThatIsBusyAtEveryOtherLook() throws InterruptedException {
        Counters counters = new Counters();
        Counter cold = counters.get(Rehearsal.COLD_GAUGE);
        AtomicInteger looks = new AtomicInteger();
        Set<Thread> firstNodes = ConcurrentHashMap.newKeySet();
        BooleanSupplier isIdle = () -> {
            Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> thread.getName().equals("warm-up-1"))
                    .forEach(firstNodes::add);
            return looks.incrementAndGet() % 2 == 1;
        };

        try (var _ = new Rehearsal(JOINS, new Rehearsal.Likeness(true, false, null), isIdle, counters)) {
            await(() -> cold.value() == 0);
        }

        assertThat(firstNodes).hasSize(1);
    }

    @Test
    void isForNodesThatACrowdCanReachUnlessTheOperatorSaysOtherwise() {
        InetAddress outside = InetAddress.ofLiteral("192.0.2.1");
        InetAddress loopback = InetAddress.getLoopbackAddress();

        assertThat(Rehearsal.isWanted(null, outside)).isTrue();
        assertThat(Rehearsal.isWanted(null, loopback)).isFalse();
        assertThat(Rehearsal.isWanted("off", outside)).isFalse();
        assertThat(Rehearsal.isWanted("on", loopback)).isTrue();
        assertThatThrownBy(() -> Rehearsal.isWanted("yes", outside)).hasMessageContaining("must be on or off");
    }

    /** Those of the private cluster. */
    private static boolean hasThreads() {
        return Thread.getAllStackTraces().keySet().stream()
                .anyMatch(thread -> thread.getName().startsWith("warm-up-"));
    }

    /** The test's own limit ends the wait. */
    private static void await(BooleanSupplier done) throws InterruptedException {
        while (!done.getAsBoolean()) {
            Thread.sleep(50);
        }
    }
}
