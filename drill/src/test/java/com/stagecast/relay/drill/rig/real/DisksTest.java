package com.stagecast.relay.drill.rig.real;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@RealTime
class DisksTest {
    private final Node member = new Layout(
                    Scale.of(1, 1, 1),
                    (_, cell, rank, region) -> Layout.Site.shared(cell, rank, region, Address.ipv4(1, 1)))
            .nodes()
            .getFirst();

    @Test
    void aPowerCutKeepsWhatWasSyncedAndLosesTheRest(@TempDir Path folder) throws IOException {
        ClusterDir dir = new ClusterDir(folder);
        Disks disks;
        try {
            disks = Disks.images(dir);
        } catch (IOException lacking) {
            disks = Assumptions.abort(lacking.getMessage());
        }
        Process writer =
                shell(dir, disks, "echo synced >log && sync log && echo unsynced >>log && echo done && read x");
        try {
            assertThat(writer.inputReader(UTF_8).readLine()).isEqualTo("done");
            disks.cutPower(member);
        } finally {
            writer.destroyForcibly().onExit().join();
        }

        assertThat(shell(dir, disks, "cat log").inputReader(UTF_8).lines()).containsExactly("synced");
    }

    private Process shell(ClusterDir dir, Disks disks, String script) throws IOException {
        List<String> command = new ArrayList<>(disks.attach(member, Jvm.LIGHT).prefix());
        command.addAll(List.of(
                "sh", "-c", "cd \"$0\" && " + script, dir.data(member.name()).toString()));
        return new ProcessBuilder(command).redirectErrorStream(true).start();
    }
}
