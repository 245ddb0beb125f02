package com.stagecast.relay.system.stage;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.testing.Slow;
import io.github.jaredmdobson.concentus.OpusException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a producer does to a stage that has no fault. */
class StageChangesTest {
    private static final int ANN = 300;
    private static final int BO = 700;

    @Test
    void callingACueOffInItsLastSecondLeavesTheVoicesOnAir() throws OpusException {
        Booth booth = cuedStage(3000);
        long sinceNs = booth.now();
        booth.run(2150);
        booth.stage("ann");
        booth.run(2000);

        assertThat(booth.heard.longestWithoutMs(ANN, sinceNs)).isLessThan(250);
    }

    @Test
    void theVoicesStayNamedDuringACueThoughFramesAreLate() throws OpusException {
        Booth booth = cuedStage(5000);
        Node live = booth.liveMixer().node();
        for (int i = 0; i < 4; i++) {
            booth.run(620);
            booth.cluster.fleet().pause(live);
            booth.run(70);
            booth.cluster.fleet().resume(live);

            assertThat(booth.talking).containsExactly("ann");
            assertThat(booth.speakerState).isEqualTo(SpeakerState.CONNECTED);
        }
    }

    @Test
    void aVoiceThatIsInTimeInItsOwnRegionIsMixedInTheOther() throws OpusException {
        Booth booth = inTwoRegions(180, 90);
        long sinceNs = booth.now();
        booth.run(3000);

        assertThat(booth.heard.longestWithoutMs(ANN, sinceNs)).isLessThan(50);
        assertThat(booth.heard.longestWithoutMs(BO, sinceNs)).isLessThan(50);
    }

    @Test
    void mutingAVoiceInOneRegionCutsNoHoleInTheOthers() throws OpusException {
        Booth booth = inTwoRegions(150, 0);
        for (boolean mutesAnn : List.of(true, false, true)) {
            booth.stage("ann", "bo");
            booth.run(1000);
            long sinceNs = booth.now();
            booth.stage(new StageVoice("ann", 0, mutesAnn), new StageVoice("bo", 0, !mutesAnn));
            booth.run(2000);

            assertThat(booth.heard.longestWithoutMs(mutesAnn ? BO : ANN, sinceNs))
                    .isLessThan(50);
        }
    }

    @Test
    @Slow
    void voicesInTwoRegionsThatKeepPausingDoNotChangeTheMixer() throws OpusException {
        Booth booth = inTwoRegions(180, 100);
        Random random = new Random(1);
        long sinceNs = booth.now();
        for (int turn = 0; turn < 100; turn++) {
            booth.casters.forEach(caster -> caster.pauses = random.nextBoolean());
            booth.run(random.nextInt(100, 600));
        }

        assertThat(booth.heard.since(sinceNs)).noneMatch(piece -> piece.frame().startsTake());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 60})
    void drainingTheLiveMixersBrokerLosesNoSound(int ageMs) throws OpusException {
        Booth booth = new Booth(1);
        booth.new Caster("ann", ANN).ageNs = ageMs * MS;
        booth.stage("ann");
        booth.run(3000);
        long sinceNs = booth.now();
        booth.cluster.ok(
                new Write.Drain(Write.Target.NODE, booth.liveMixer().node().name(), 10_000));
        booth.run(3000);

        assertThat(booth.heard.longestWithoutMs(ANN, sinceNs))
                .as("the gap at a planned change of mixer")
                .isLessThan(50);
        assertThat(booth.heard.repeats()).isEmpty();
    }

    private static Booth cuedStage(int cueMs) throws OpusException {
        Booth booth = new Booth(1);
        booth.new Caster("ann", ANN);
        booth.stage("ann");
        booth.run(2000);
        booth.cluster.ok(new Write.GrantFloor(Booth.ROOM, "guest", Write.ANY_GRANT, cueMs));
        return booth;
    }

    /** One voice is in each. */
    private static Booth inTwoRegions(int roundTripMs, int ageMs) throws OpusException {
        Booth booth = new Booth(
                new Scale(3, 2, 100, List.of("east", "west"), roundTripMs * MS, roundTripMs * MS, 0, Servers.DEFAULT),
                1);
        booth.placeClientsIn("east");
        Booth.Caster ann = booth.new Caster("ann", ANN);
        Booth.Caster bo = booth.new Caster("bo", BO);
        bo.placeIn("west");
        ann.ageNs = ageMs * MS;
        bo.ageNs = ageMs * MS;
        booth.stage("ann", "bo");
        booth.run(8000);
        return booth;
    }
}
