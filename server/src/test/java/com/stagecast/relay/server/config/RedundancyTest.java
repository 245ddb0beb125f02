package com.stagecast.relay.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RedundancyTest {
    private static final String SOUND = unmarked(3);

    @Test
    void takesThreeMachinesForEachCellAndGroup() {
        assertThat(ClusterFile.parse(SOUND).refusal()).isEmpty();
    }

    @Test
    void countsMachinesAndNotNodes() {
        assertThat(refusalOf(SOUND.replaceFirst("machine = .core-3.", "machine = 'core-1'")))
                .contains("the registry has members on 2 of the 3", ClusterFile.DEVELOPMENT_MARK);
        assertThat(refusalOf(SOUND.replaceFirst("machine = .cell-1-3.", "machine = 'cell-1-1'")))
                .contains("\"cell-1\" has voice servers on 2");
    }

    @Test
    void refusesADirectoryOfTwo() {
        assertThat(refusalOf(SOUND.replaceFirst(", .directory.", "")))
                .contains("the directory of \"cell-1\" has members on 2");
    }

    @Test
    void refusesAGroupWithHalfOfItsMembersOnOneMachine() {
        String fourth = "[[node]]\nname = 'x'\nroles = ['registry']\naddress = '127.0.0.1:9000'\nmachine = 'core-1'";

        assertThat(refusalOf(SOUND + fourth)).contains("lose its majority with the machine core-1");
    }

    @Test
    void takesASmallLayoutThatIsForDevelopment() {
        assertThat(ClusterFile.parse(ClusterFile.DEVELOPMENT_MARK + "\n" + unmarked(2))
                        .refusal())
                .isEmpty();
    }

    private static String refusalOf(String toml) {
        return ClusterFile.parse(toml).refusal().orElse("");
    }

    private static String unmarked(int voiceServers) {
        return ClusterFile.of(Layout.compact(1, voiceServers, 10, 7400))
                .toToml()
                .replace(ClusterFile.DEVELOPMENT_MARK, "");
    }
}
