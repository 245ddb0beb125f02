package com.stagecast.relay.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnVoiceTest {
    @ParameterizedTest
    @CsvSource({"bo, 2", "ann, 0", "'', 0", "@stage, 0"})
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
}
