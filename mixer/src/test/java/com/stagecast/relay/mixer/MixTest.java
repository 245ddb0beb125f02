package com.stagecast.relay.mixer;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.speak.Cast;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MixTest {
    @ParameterizedTest
    @CsvSource({"6, false", "7, true", "8, false"})
    void aVoiceIsMixedOnlyUnderTheGrantThatItWasAdmittedUnder(long grant, boolean isMixed) {
        Mix mix = new Mix();
        mix.setVoices(List.of(new Cast.Voice(1, "ann", 0, false, 0)));
        long nowNs = Timing.SECOND;
        mix.offer(
                1,
                new Frame(
                        7,
                        1,
                        true,
                        0,
                        20_000,
                        nowNs,
                        Lane.A,
                        1,
                        TrialStage.speech(1).getFirst()),
                nowNs);

        assertThat(mix.next(grant, nowNs + Mix.BLOCK_NS) != null).isEqualTo(isMixed);
    }
}
