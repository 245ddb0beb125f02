package com.stagecast.relay.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fuzz.RandomUpgrades;
import com.stagecast.relay.drill.fuzz.SeedRun;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.BaseBuild;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.seam.Build;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.testing.Slow;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The quick part of {@code stagecast drill fuzz --upgrades}. */
@Slow
class RollingUpgradeTest {
    private static Build base;

    /** This waits for the compiler, and is no part of a test: those keep only virtual time. */
    @RegisterExtension
    static final BeforeAllCallback COMPILE = _ -> base = BaseBuild.load(Path.of(".."));

    @Test
    void aNodeOfTheBaseBuildRunsThatCommitsClasses() {
        SimCluster cluster = SimCluster.start(Scale.of(1, 2, 10), 1, base);

        assertThat(cluster.layout().nodes())
                .extracting(node -> cluster.node(node.name()).guest().role().getClass())
                .extracting(role ->
                        role.getProtectionDomain().getCodeSource().getLocation().getPath())
                .allMatch(folder -> folder.matches(".*/target/base/[0-9a-f]{40}/"));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aLiveShowGoesOnThroughAnUpgradeThatIsRolledBackOnce(long seed) {
        SeedRun run = RandomUpgrades.run(seed, base);

        assertThat(run.violations()).isEmpty();
        assertThat(run.faults()).isGreaterThan(3);
        assertThat(run.handoffs()).isGreaterThan(50);
        assertThat(run.values().get(Key.DELIVERIES)).isGreaterThan(50_000);
    }
}
