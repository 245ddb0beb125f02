package com.stagecast.relay.protocol.speak;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import org.junit.jupiter.api.Test;

class SpeakMessageTest {
    @Test
    void aHelloWithoutTheOptionalFieldsIsThatOfADirectSpeaker() {
        Writer body =
                new Writer().text("token").bytes(new byte[0]).u64(7).bool(false).varint(0);

        assertThat(SpeakMessage.Hello.read(new Reader(body.toBytes())).origin()).isEqualTo(Origin.DIRECT);
    }

    @Test
    void aPingThatSaysNothingOfLatenessIsInTime() {
        Writer body = new Writer().varint(9).bool(false).bool(false).padTo(SpeakMessage.Ping.BYTES);

        assertThat(SpeakMessage.Ping.read(new Reader(body.toBytes())).supply()).isEqualTo(Supply.IN_TIME);
    }
}
