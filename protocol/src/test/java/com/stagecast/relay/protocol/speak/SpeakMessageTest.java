package com.stagecast.relay.protocol.speak;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import org.junit.jupiter.api.Test;

class SpeakMessageTest {
    @Test
    void aStatusOfAnOlderBrokerLetsASpeakerSpeak() {
        Writer older = new Writer().u64(1).varint(9).varint(7).varint(1000).varint(0);
        older.bool(false).bool(false).bytes(new byte[0]).bool(false);

        SpeakMessage.Status status = SpeakMessage.Status.read(new Reader(older.toBytes()));

        assertThat(status.grant()).isEqualTo(7);
        assertThat(status.keptOut()).isFalse();
        assertThat(status.leased()).isTrue();
    }
}
