package com.stagecast.relay.system.stage;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.protocol.speak.Origin;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import io.github.jaredmdobson.concentus.OpusException;
import org.junit.jupiter.api.Test;

class SourceReportsTest {
    private final Booth booth = new Booth(1);

    SourceReportsTest() throws OpusException {
        booth.cluster.ok(new Write.GrantFloor(Booth.ROOM, "ann"));
    }

    @Test
    void eachSourceIsListedAndEachTakeoverIsOneEvent() throws OpusException {
        String node = booth.cluster.nodes(Role.VOICE).getFirst().node().name();
        Booth.Caster app = booth.new Caster("ann", 300);
        booth.run(1500);
        assertThat(booth.speaker("ann").sources()).containsExactly(new Read.Source("", Read.Source.State.LIVE));
        booth
        .new Caster(
                "ann",
                700,
                new SpeakerOptions(0, true, 0, new Origin(node, 0, false), SpeakerOptions.ANY_GRANT),
                false);

        for (int round = 0; round < 2; round++) {
            booth.run(3000);
            assertThat(booth.speaker("ann").sources())
                    .containsExactly(
                            new Read.Source("", Read.Source.State.LIVE),
                            new Read.Source(node, Read.Source.State.WAITING));
            assertThat(booth.takeovers()).hasSize(round);

            app.setUplinkNs(() -> -1);
            booth.run(3000);
            assertThat(booth.speaker("ann").sources()).containsExactly(new Read.Source(node, Read.Source.State.LIVE));
            assertThat(booth.takeovers()).hasSize(round + 1).containsOnly("ann");
            app.setUplinkNs(() -> MS);
        }
    }

    @Test
    void aMicrophoneThatSendsOnlySilenceIsReported() throws OpusException {
        Booth.Caster ann = booth.new Caster("ann", 300);
        booth.run(1500);
        ann.level = 0;
        booth.run(8000);
        assertThat(booth.speakers().air()).isEqualTo(Read.Air.ON_AIR);

        booth.run(4000);
        assertThat(booth.heard.longestGapMs(booth.now() - 1000 * MS)).isLessThan(30);
        assertThat(booth.speakers().air()).isEqualTo(Read.Air.SILENT);
        assertThat(booth.cluster.ok(new Read.GetOverview("", 0, 10)).deadAir()).hasSize(1);

        ann.level = 6000;
        booth.run(1200);
        assertThat(booth.speaker("ann").air()).isEqualTo(Read.Air.ON_AIR);
    }
}
