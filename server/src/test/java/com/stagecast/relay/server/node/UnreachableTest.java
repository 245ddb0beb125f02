package com.stagecast.relay.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.testing.RealTime;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class UnreachableTest {
    @Test
    void aNodeThatIsNotReadyNamesThoseThatItCannotReach(@TempDir Path folder) throws Exception {
        ClusterDir dir = ClusterDir.create(folder, ClusterFile.of(Layout.compact(1, 2, 10, FreePorts.forNodes(5))));
        String byUdp = "broker finds core-2, core-3 unreachable by UDP";
        String byTcp = "registry finds core-2, core-3 unreachable by TCP";
        try (RunningNode _ = RunningNode.start(dir, "core-1", Hooks.NONE)) {
            String answer = "";
            for (int tries = 0; tries < 600 && !(answer.contains(byUdp) && answer.contains(byTcp)); tries++) {
                Thread.sleep(100);
                answer = LocalCluster.probe(dir.read().node("core-1"), "/readyz");
            }

            assertThat(answer).contains(byUdp, byTcp).doesNotContainIgnoringCase("start");
        }
    }
}
