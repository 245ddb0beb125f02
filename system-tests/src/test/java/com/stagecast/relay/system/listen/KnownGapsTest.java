package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fuzz.SeedRun;
import com.stagecast.relay.drill.scenario.Scenario;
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
    void aFarPhoneThatLosesItsServerAndItsStandbyLosesUnder500MsThoughTheSpareIsLossy() {
        Show show = new Show(1, 3, 1);
        Phone phone = show.seat(1, 200).getFirst();
        show.kill(show.cluster.node(phone.machine.standby()));
        show.kill(show.serverOf(phone));
        int[] answers = {0};
        show.loses = (_, to, _) -> to.equals(phone.process.address()) && answers[0]++ < 16;

        show.run(3000);

        assertThat(phone.gapMs()).as("the gap").isLessThanOrEqualTo(500);
    }

    @Test
    @KnownIssue("the frames played in 40 s")
    void aPhoneThatGetsNothingFor600MsStillPlays99Percent() {
        Show show = new Show(1, 2, 1);
        show.fixBundle(3);
        Phone phone = show.seat(1, 60).getFirst();
        phone.loss = 0.05;
        phone.burstPackets = 2;
        show.run(10_000);

        show.loses = (_, to, _) -> to.equals(phone.process.address());
        show.run(600);
        show.loses = (_, _, _) -> false;
        show.run(29_400);

        assertThat(phone.played).as("the frames played in 40 s").isGreaterThanOrEqualTo(2000 * 99 / 100);
    }

    private static String read(String name) throws IOException {
        return Files.readString(Path.of("../scenarios/failover", name + ".toml"));
    }
}
