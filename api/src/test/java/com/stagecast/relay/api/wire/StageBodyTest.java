package com.stagecast.relay.api.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StageBodyTest {
    private static final Write.SetStage STAGE =
            new Write.SetStage("final", List.of(new StageVoice("ann"), new StageVoice("game", -12, true)));

    @Test
    void aVoiceNeedsOnlyItsParticipant() {
        assertThat(decode("[{'participant': 'ann'}, {'participant': 'game', 'gain_db': -12, 'muted': true}]"))
                .isEqualTo(STAGE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "['ann']",
                "[null]",
                "null",
                "{}",
                "[{}]",
                "[{'participant': 7}]",
                "[{'participant': 'ann', 'mute': true}]",
                "[{'participant': 'ann', 'muted': 'yes'}]",
                "[{'participant': 'ann', 'gain_db': 0.5}]",
                "[{'participant': 'ann', 'gain_db': 4294967296}]"
            })
    void anyOtherShapeIsRefusedWithTheRightOne(String voices) {
        assertThatThrownBy(() -> decode(voices))
                .isInstanceOf(RefusedException.class)
                .hasMessageContainingAll("participant", "gain_db", "muted");
    }

    private static Object decode(String voices) {
        byte[] body = ("{'voices': " + voices + "}").replace('\'', '"').getBytes(UTF_8);
        return Endpoints.of(STAGE).decode(Map.of("room", "final"), Map.of(), body);
    }
}
