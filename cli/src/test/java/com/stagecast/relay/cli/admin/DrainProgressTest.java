package com.stagecast.relay.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.ClusterInfo.Health;
import com.stagecast.relay.control.ops.Upgrade;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.level.Fit;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainProgressTest {
    @ParameterizedTest
    @CsvSource({
        "UP, UP, CELL, west, true",
        "UP, DOWN, NODE, first, true",
        "UNKNOWN, UNKNOWN, CELL, west, false",
        "UNKNOWN, UNKNOWN, NODE, first, false",
        "UNKNOWN, UNKNOWN, NODE, second, true",
        "DOWN, UP, NODE, second, false"
    })
    void isDoneOnlyIfEveryDrainedServerIsSeenToBeEmpty(
            Health cell, Health first, Write.Target target, String name, boolean isDone) {
        ClusterInfo cluster = new ClusterInfo(
                1,
                "",
                0,
                0,
                0,
                new Upgrade(1, 1, Upgrade.Step.NONE, List.of(), ""),
                List.of(new ClusterInfo.CellInfo("west", cell, CanaryState.NONE, 1, 100, 0, 0, 20, List.of())),
                List.of(),
                List.of(server("first", first), server("second", Health.UP)));

        assertThat(ClusterCommand.progress(cluster, target, name).isDone(false)).isEqualTo(isDone);
    }

    private static ClusterInfo.NodeInfo server(String name, Health health) {
        return new ClusterInfo.NodeInfo(
                name,
                health,
                "",
                1,
                1,
                Fit.FITS,
                List.of(Role.VOICE),
                "west",
                Lane.A,
                false,
                "",
                "",
                "",
                10,
                0,
                Vitals.UNKNOWN,
                0,
                0,
                false,
                "");
    }
}
