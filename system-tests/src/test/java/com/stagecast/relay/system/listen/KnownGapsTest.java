package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fuzz.SeedRun;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.testing.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Where the failover and the overload control still miss their limits. */
class KnownGapsTest {
    @Test
    @KnownIssue("gap_ms is")
    void aFullNetworkBehindAShallowQueueCostsUnder500Ms() throws IOException {
        String shallow = read("network-overload").replace("queue_ms = 500", "queue_ms = 100");

        assertThat(SeedRun.run(Scenario.parse(shallow)).violations()).isEmpty();
    }

    @Test
    @KnownIssue("standby_share is")
    void standbysSendLittleToPhonesOnATrain() throws IOException {
        assertThat(SeedRun.run(Scenario.parse(read("phones-in-tunnels") + "standby_share = 0.01"))
                        .violations())
                .isEmpty();
    }

    @Test
    @KnownIssue("the gap")
    void aFarPhoneThatHasNotYetReachedItsRestartedStandbyLosesUnder500Ms() {
        Show show = new Show(1, 2, 1);
        Phone phone = show.seat(1, 200).getFirst();
        SimNode standby = show.cluster.node(phone.machine.standby());
        Address address = standby.process().address();
        show.kill(standby);
        show.cluster.fleet().start(standby.node());
        show.loses = (from, to, _) -> from.equals(phone.process.address()) && to.equals(address);
        show.run(4000);

        show.loses = (_, _, _) -> false;
        show.kill(show.serverOf(phone));
        show.run(3000);

        assertThat(phone.gapMs()).as("the gap").isLessThanOrEqualTo(500);
    }

    private static String read(String name) throws IOException {
        return Files.readString(Path.of("../scenarios/failover", name + ".toml"));
    }
}
