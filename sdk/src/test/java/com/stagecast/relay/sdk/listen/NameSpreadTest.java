package com.stagecast.relay.sdk.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.wire.Timing;
import org.junit.jupiter.api.Test;

class NameSpreadTest {
    @Test
    void inALargeRoomListenersSpreadTheirQuestionsAndSpeakersAskAtOnce() {
        Reply.Speaker ofALargeRoom = new Reply.Speaker(1, "ann", 2000);

        assertThat(SpeakerNames.spreadNs(ofALargeRoom, false)).isEqualTo(2 * Timing.SECOND);
        assertThat(SpeakerNames.spreadNs(ofALargeRoom, true)).isZero();
    }
}
