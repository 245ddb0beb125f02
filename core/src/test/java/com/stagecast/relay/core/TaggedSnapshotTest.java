package com.stagecast.relay.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.core.log.TaggedSnapshot;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaggedSnapshotTest {
    private final List<String> rooms = new ArrayList<>(List.of("final", "semi"));
    private final List<String> cells = new ArrayList<>(List.of("east"));
    private final TaggedSnapshot earlier = new TaggedSnapshot().with(1, textsOf(rooms));
    private final TaggedSnapshot later =
            new TaggedSnapshot().with(2, textsOf(cells)).with(1, textsOf(rooms));

    @Test
    void emptiesATableThatAnEarlierSnapshotLacks() throws IOException {
        InputStream stored = store(earlier);
        rooms.add("newer");

        later.restore(stored);

        assertThat(rooms).containsExactly("final", "semi");
        assertThat(cells).isEmpty();
    }

    @Test
    void refusesAnUnknownTableAndChangesNothing() throws IOException {
        InputStream stored = store(later);
        rooms.add("newer");

        assertThatThrownBy(() -> earlier.restore(stored)).hasMessageContaining("table 2");
        assertThat(rooms).containsExactly("final", "semi", "newer");
    }

    private static Table<String> textsOf(List<String> rows) {
        return Table.of(rows, Writer::text, Reader::text);
    }

    private static InputStream store(TaggedSnapshot tables) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        tables.take().writeTo(out);
        return new ByteArrayInputStream(out.toByteArray());
    }

    /** A restore has no heap for a further copy of a snapshot's bytes. */
    @Test
    void readsOneRowAtATime() throws IOException {
        rooms.addAll(Collections.nCopies(10_000, "r".repeat(100)));
        ByteArrayInputStream stored = (ByteArrayInputStream) store(earlier);
        List<Integer> unread = new ArrayList<>();

        new TaggedSnapshot()
                .with(1, Table.of(unread, (_, _) -> {}, _ -> stored.available()))
                .restore(stored);

        assertThat(unread.getFirst()).isGreaterThan(900_000);
    }
}
