package com.stagecast.relay.control.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.log.TaggedSnapshot;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.testing.KnownIssue;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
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

    @Test
    void saysThroughASnapshotUpToWhenItForgets() throws IOException {
        spendFirstAnd(SpentKeys.KEPT / 2);
        assertThat(keys.forgetsUpToMs()).isZero();
        for (int n = 0; n < SpentKeys.KEPT; n++) {
            keys.add(new UUID(0, Integer.MAX_VALUE + (long) n), SpentKeys.KEPT + n);
        }
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        TaggedSnapshot tables = new TaggedSnapshot().with(1, keys.table());
        tables.take().writeTo(snapshot);
        tables.restore(new Reader(snapshot.toByteArray()));

        assertThat(keys.has(FIRST)).isFalse();
        assertThat(keys.forgetsUpToMs()).isBetween((long) SpentKeys.KEPT, SpentKeys.KEPT * 17L / 16);
    }

    private void spendFirstAnd(int others) {
        keys.add(FIRST, 1);
        for (int n = 0; n < others; n++) {
            keys.add(new UUID(0, n), 1 + n);
        }
    }
}
