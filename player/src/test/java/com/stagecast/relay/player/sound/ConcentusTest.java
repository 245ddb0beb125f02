package com.stagecast.relay.player.sound;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ConcentusTest {
    @Test
    void aChangeOfModeLeavesTheSoundThatIsWaitingAlone() {
        Opus.Decoding decoding = new Concentus().newDecoding();
        short[] waiting = new short[960];
        Arrays.fill(waiting, (short) 7777);

        for (int i = 0; i < 8; i++) {
            short[] all = Arrays.copyOf(waiting, 4000);
            byte[] hybridOrCelt = i % 2 == 0 ? Rehearsal.frame(i).payload() : Encoder.silence();

            assertThat(decoding.decode(hybridOrCelt, false, all, waiting.length, 960))
                    .isEqualTo(960);
            assertThat(all).startsWith(waiting);
        }
    }
}
