package com.stagecast.relay.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
    @Test
    void excusesTheFailureThatIsNamed() {
        assertThatThrownBy(() -> failWith(new AssertionError("[the gap] was 900 ms")))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void passesEveryOtherFailureOn() {
        for (Throwable other :
                new Throwable[] {new AssertionError("no leader"), new IllegalStateException("the gap")}) {
            assertThatThrownBy(() -> failWith(other)).isSameAs(other);
        }
    }

    @Test
    void failsATestThatPasses() {
        assertThatThrownBy(() -> ExpectedFailure.expect("the gap", () -> null)).hasMessageContaining("now passes");
    }

    private static void failWith(Throwable failure) throws Throwable {
        ExpectedFailure.expect("the gap", () -> {
            throw failure;
        });
    }
}
