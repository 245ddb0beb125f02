package com.stagecast.relay.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.platform.launcher.core.LauncherFactory;

/** Each test runs one of the nested classes, which Maven passes over, in a JVM of its own. */
@RealTime
class WatchdogTest {
    private record Outcome(int status, String output) {}

    @Test
    void endsATestThatIgnoresItsTimeoutAndSaysWhereItStood() throws Exception {
        Outcome outcome = run(Hanging.class);

        assertThat(outcome.status).isOne();
        assertThat(outcome.output).contains("has outlasted its timeout", "Hanging.waitsForEver(");
    }

    @Test
    void letsAClassTakeLongerThanOneOfItsTestsMay() throws Exception {
        assertThat(run(Patient.class).status).isZero();
    }

    @Test
    void endsAProcessThatHasLeftItsParentAndItsSession() throws Exception {
        String output = run(Littering.class).output;

        Optional<ProcessHandle> left = ProcessHandle.of(Long.parseLong(output.replaceAll("(?s).*left (\\d+).*", "$1")));
        assertThat(left.map(ProcessHandle::onExit).orElse(CompletableFuture.completedFuture(null)))
                .succeedsWithin(30, TimeUnit.SECONDS);
    }

    private static Outcome run(Class<?> tests) throws Exception {
        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Dstagecast.test.graceSeconds=2",
                        "--class-path=" + System.getProperty("java.class.path"),
                        WatchdogTest.class.getName(),
                        tests.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
        return new Outcome(jvm.waitFor(), output);
    }

    public static void main(String[] tests) {
        LauncherFactory.create()
                .execute(request().selectors(selectClass(tests[0])).build());
    }

    static class Hanging {
        @Test
        @Timeout(1)
        void waitsForEver() {
            new CompletableFuture<>().join();
        }
    }

    @Timeout(2)
    static class Patient {
        @RepeatedTest(12)
        void takesHalfASecond() throws InterruptedException {
            Thread.sleep(500);
        }
    }

    static class Littering {
        @Test
        void leavesAProcess() throws Exception {
            new ProcessBuilder("sh", "-c", "setsid sleep 60 >/dev/null 2>&1 & echo left $!; sleep 3")
                    .inheritIO()
                    .start()
                    .waitFor();
        }
    }
}
