package com.stagecast.relay.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.speak.Talking;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnVoiceTest {
    @ParameterizedTest
    @CsvSource({"bo, 2", "ann, 0", "'', 0"})
    void onlyATurnThatIsKnownToBeAnothersIsPlayed(String name, int frames) {
        List<Frame> played = new ArrayList<>();
        OwnVoice voice = new OwnVoice("ann", (frame, atNs) -> played.add(frame));

        voice.onFrame(frame(1), 0);
        voice.onNamed(7, name);
        voice.onFrame(frame(2), 0);

        assertThat(played).hasSize(frames);
    }

    private static Frame frame(long sequence) {
        return new Frame(7, sequence, false, 0, 20_000, 0, Lane.A, 1, new byte[1]);
    }

    @Test
    void aMixIsNotPlayedUntilAFrameSaysWhoIsInIt() {
        List<Long> played = new ArrayList<>();
        OwnVoice voice = new OwnVoice("ann", (frame, atNs) -> played.add(frame.sequence()));
        voice.onNamed(7, Names.STAGE);

        voice.onFrame(frame(1), 0);
        voice.onFrame(frame(2).withPayload(Talking.add(new byte[1], List.of("bo"))), 0);

        assertThat(played).containsExactly(2L);
    }

    @Test
    void aVoiceOfAStageHearsTheOthersAndNeverAMixThatItIsIn() {
        List<Long> played = new ArrayList<>();
        OwnVoice voice = new OwnVoice("ann", (frame, atNs) -> played.add(frame.sequence()));
        voice.onNamed(7, Names.STAGE);

        voice.onFrame(frame(1).withPayload(Talking.add(new byte[1], List.of("bo"))), 0);
        voice.onFrame(frame(2).withPayload(Talking.add(new byte[1], List.of("ann", "bo"))), 0);
        voice.onFrame(frame(3), 0);
        voice.onOtherVoices(frame(1), 0);
        voice.onOtherVoices(frame(4), 0);
        voice.onFrame(frame(5).withPayload(Talking.add(new byte[1], List.of("bo"))), 0);
        voice.onFrame(frame(30), Timing.SECOND);

        assertThat(played).containsExactly(1L, 4L, 30L);
    }

    @Test
    void theSpeakerWhoFollowsAStageIsPlayedFromTheFirstFrame() {
        List<Long> grants = new ArrayList<>();
        OwnVoice voice = new OwnVoice("ann", (frame, atNs) -> grants.add(frame.grant()));
        voice.onNamed(7, Names.STAGE);
        voice.onOtherVoices(frame(1), 0);

        voice.onFrame(new Frame(8, 1, true, 0, 20_000, 0, Lane.A, 1, new byte[1]), 60 * Timing.MS);
        voice.onNamed(8, "cy");

        assertThat(grants).containsExactly(7L, 8L);
    }
}
