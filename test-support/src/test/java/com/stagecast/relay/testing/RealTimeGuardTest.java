package com.stagecast.relay.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;
import static org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder.request;

import org.junit.jupiter.api.Test;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

class RealTimeGuardTest {
    @Test
    void theBuildRunsEveryUnmarkedTestUnderTheGuard() {
        assertThat(new Throwable().getStackTrace())
                .extracting(StackTraceElement::getClassName)
                .contains(RealTimeGuard.class.getName());
    }

    @Test
    @RealTime
    void failsOnlyTheUnmarkedTestsThatWaitOrMakeAThread() {
        SummaryGeneratingListener results = new SummaryGeneratingListener();
        LauncherFactory.create()
                .execute(
                        request()
                                .selectors(selectClass(Examples.class))
                                .configurationParameter("junit.jupiter.extensions.autodetection.enabled", "true")
                                .build(),
                        results);

        assertThat(results.getSummary().getTestsSucceededCount()).isEqualTo(2);
        assertThat(results.getSummary().getFailures())
                .allSatisfy(failure -> assertThat(failure.getException()).hasMessageContaining("@RealTime"))
                .extracting(failure -> failure.getTestIdentifier().getDisplayName())
                .containsExactlyInAnyOrder("sleeps()", "makesAThread()");
    }

    /** Maven passes over nested classes. */
    static class Examples {
        @Test
        void returnsAtOnce() {}

        @Test
        void sleeps() throws InterruptedException {
            Thread.sleep(1);
        }

        @Test
        void makesAThread() {
            new Thread(() -> {}).start();
        }

        @Test
        @RealTime
        void sleepsAndSaysSo() throws InterruptedException {
            Thread.sleep(1);
        }
    }
}
