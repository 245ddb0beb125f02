package com.stagecast.relay.recorder.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.speak.Talking;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SpeechTest {
    private static final byte[] SOUND = {0x78, 1, 2};

    private final Speech speech = new Speech(Map.of(1L, Names.STAGE, 2L, "cy"));
    private long nowMs;

    @Test
    void aStagesVoicesGetTurnsThatOverlapAndALoneSpeakerCannotPassForOthers() {

        play(1, Talking.add(SOUND, List.of("ann")));
        play(1, Talking.add(SOUND, List.of("ann", "bo")));
        play(1, SOUND);
        play(1, Talking.add(SOUND, List.of()));
        play(2, Talking.add(SOUND, List.of("ann")));

        assertThat(speech.turns())
                .containsExactly(
                        new RecordingIndex.Turn("ann", 0, 60),
                        new RecordingIndex.Turn("bo", 20, 60),
                        new RecordingIndex.Turn("cy", 80, 100));
    }

    private void play(long grant, byte[] packet) {
        speech.onFrame(new Frame(grant, nowMs, false, 0, 20_000, 0, Lane.A, 0, packet), nowMs, nowMs + 20);
        nowMs += 20;
    }
}
