package com.stagecast.relay.control.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.log.TaggedSnapshot;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpentKeysTest {
    private static final int TICKS_IN_15_MINUTES = 180;

    private final SplittableRandom random = new SplittableRandom(1);
    private final SpentKeys keys = new SpentKeys();
    private final TaggedSnapshot tables =
            new TaggedSnapshot().with(1, keys.tickTable()).with(SnapshotFormat.SPENT_KEYS, keys.table());

    @Test
    void knowsEveryKeyOfTheLast15MinutesAndThenFreesItsMemory() throws IOException {
        List<UUID> first = Stream.generate(this::anyKey).limit(1000).toList();
        first.forEach(keys::add);
        Stream.generate(this::anyKey).limit(5_000_000).forEach(keys::add);

        age(TICKS_IN_15_MINUTES);
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        tables.take().writeTo(snapshot);
        tables.restore(new ByteArrayInputStream(snapshot.toByteArray()));
        assertThat(first).allMatch(keys::has);
        assertThat(Stream.generate(this::anyKey).limit(1000)).noneMatch(keys::has);
        assertThat(keys.young()).isEqualTo(5_001_000);

        age(64);
        assertThat(first).noneMatch(keys::has);
        assertThat(keys.young()).isZero();
        assertThat(keys.needsTicks()).isFalse();
    }

    @Test
    void keepsOldKeysWhileTheyAreFew() {
        UUID key = anyKey();
        keys.add(key);

        age(10 * TICKS_IN_15_MINUTES);

        assertThat(keys.has(key)).isTrue();
    }

    @Test
    void aTickThatIsLoggedTwiceCountsOnce() {
        keys.advanceTo(1);
        keys.add(anyKey());
        keys.advanceTo(1);

        assertThat(keys.young()).isOne();
    }

    @Test
    void knowsTheKeysOfASnapshotOfRecords2() throws IOException {
        List<UUID> old = Stream.generate(this::anyKey).limit(100).toList();
        Writer snapshot = new Writer().padTo(12); // the sections before, all empty
        snapshot.varint(1).list(old, (out, id) -> out.u64(id.getMostSignificantBits() ^ id.getLeastSignificantBits()));

        tables.restoreFrom(rows -> new OldSnapshot(new Reader(snapshot.toBytes()), (tag, row) -> {
                    if (tag == SnapshotFormat.SPENT_KEYS) {
                        rows.add(tag, row);
                    }
                })
                .convert());

        assertThat(old).allMatch(keys::has);
    }

    private void age(int ticks) {
        for (int n = 0; n < ticks; n++) {
            keys.advanceTo(keys.tick() + 1);
        }
    }

    private UUID anyKey() {
        return new UUID(random.nextLong(), random.nextLong());
    }
}
