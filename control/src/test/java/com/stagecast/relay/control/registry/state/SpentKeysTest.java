package com.stagecast.relay.control.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.testing.KnownIssue;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SpentKeysTest {
    private static final UUID FIRST = new UUID(0, -1);

    private final SpentKeys keys = new SpentKeys();

    @Test
    void knowsAKeyAfterTwoMillionOthersAndNoKeyThatWasNeverUsed() {
        spendFirstAnd(SpentKeys.KEPT);

        assertThat(keys.has(FIRST)).isTrue();
        assertThat(keys.has(new UUID(0, -2))).isFalse();
    }

    @Test
    @KnownIssue("a key that was used")
    void knowsAKeyAfterAnyNumberOfOthers() {
        spendFirstAnd(2 * SpentKeys.KEPT);

        assertThat(keys.has(FIRST)).as("a key that was used").isTrue();
    }

    private void spendFirstAnd(int others) {
        keys.add(FIRST);
        for (int n = 0; n < others; n++) {
            keys.add(new UUID(0, n));
        }
    }
}
