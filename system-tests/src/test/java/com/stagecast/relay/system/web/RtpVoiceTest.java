package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.protocol.wire.Role;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RtpVoiceTest {
    @Test
    void anRtpEncoderIsMixedAndItsBackupTakesOverWithAnEvent() throws IOException {
        Studio studio = new Studio(1);
        studio.cluster.ok(new Write.SetStage("final", List.of(new StageVoice("cy"))));
        Studio.Encoder main = studio.new Encoder('m', 0, 1);
        studio.run(1500);
        studio.new Encoder('b', 1, 2);
        studio.run(1500);
        long sinceNs = studio.now();

        main.on = false;
        studio.run(3000);

        assertThat(studio.gapMsSince(sinceNs)).isLessThan(300);
        assertThat(studio.cluster.nodes(Role.BROKER).stream()
                        .flatMap(node -> node.mixers().stream())
                        .mapToLong(mixer ->
                                mixer.counters().get("frames_mixed_total").value())
                        .sum())
                .isGreaterThan(250);
        assertThat(studio.cluster.ok(new Read.ListEvents("final", 0, 100)).events())
                .filteredOn(event -> event.type() == Event.Type.BACKUP_TOOK_OVER)
                .extracting(Event::participant)
                .containsExactly("cy");
    }
}
