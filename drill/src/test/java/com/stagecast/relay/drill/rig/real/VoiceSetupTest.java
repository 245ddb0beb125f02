package com.stagecast.relay.drill.rig.real;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Usage;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VoiceSetupTest {
    @Test
    void namesEachServerThatFellBackOnUdp() {
        Map<String, Usage> byNode = Map.of(
                "bridge", new Usage(Map.of(), 0),
                "sound", new Usage(Map.of("voice.audio_datagrams_total", 900L, "voice.xdp_sent_total", 890L), 0),
                "fallen", new Usage(Map.of("voice.audio_datagrams_total", 900L), 0));

        assertThat(VoiceSetup.fallbacks(byNode))
                .singleElement()
                .asString()
                .startsWith("fallen sent most of its audio by UDP");
    }
}
