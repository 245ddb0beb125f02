package com.stagecast.relay.system.recording;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.ClusterInfo.NodeInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What {@code cluster check} is told of the recorders. */
class RecorderTroubleTest {
    private final Taping taping = new Taping(1, 2);

    @Test
    void oneThatFailsARunningRecordingShowsHoweverManyNewerOnesThereAre() {
        taping.open();
        for (int i = 0; i < 101; i++) {
            taping.cluster.ok(new Write.CreateRoom("talk-" + i).withRecording(true));
            taping.cluster.ok(new Write.EndRoom("talk-" + i));
        }
        assertThat(troubles()).isEmpty();

        taping.kill(0);
        taping.run(5 * SECOND);
        assertThat(troubles()).singleElement().asString().contains("is down, or hears no bridge");

        taping.cluster.ok(new Write.EndRoom(Taping.ROOM));
        assertThat(troubles()).isEmpty();
    }

    private List<String> troubles() {
        return taping.cluster.ok(new Read.GetCluster()).nodes().stream()
                .map(NodeInfo::trouble)
                .filter(trouble -> !trouble.isEmpty())
                .toList();
    }
}
