package com.stagecast.relay.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaggedSnapshotTest {
    private final List<Long> seats = new ArrayList<>(List.of(1L));
    private final List<Long> hands = new ArrayList<>();

    @Test
    void aTableOfALaterLevelIsInNoSnapshotOrSummaryBeforeIt() throws IOException {
        assertThat(bytesOf(newer(1).take())).isEqualTo(bytesOf(older().take()));
        assertThat(bytesOf(newer(1).summarise())).isEqualTo(bytesOf(older().summarise()));
        assertThat(bytesOf(newer(2).summarise())).isNotEqualTo(bytesOf(older().summarise()));
    }

    @Test
    void itIsKeptFromItsLevelOnAndEmptiedByAnOlderSnapshot() throws IOException {
        hands.add(7L);
        byte[] raised = bytesOf(newer(2).take());

        newer(1).restore(new ByteArrayInputStream(bytesOf(older().take())));
        assertThat(hands).isEmpty();
        newer(2).restore(new ByteArrayInputStream(raised));
        assertThat(hands).containsExactly(7L);
    }

    private TaggedSnapshot older() {
        return new TaggedSnapshot().with(1, Table.of(seats, Writer::varint, Reader::varint));
    }

    private TaggedSnapshot newer(int level) {
        return older().since(2, level, 2, Table.of(hands, Writer::varint, Reader::varint));
    }

    private static byte[] bytesOf(ReplicatedState.Snapshot snapshot) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        snapshot.writeTo(out);
        return out.toByteArray();
    }
}
