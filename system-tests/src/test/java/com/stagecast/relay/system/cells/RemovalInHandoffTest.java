package com.stagecast.relay.system.cells;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemovalInHandoffTest {
    private static final String ROOM = Show.ROOM;

    private final Show show = new Show(Scale.of(2, 2, 20), 1);
    private final SimCluster cluster = show.cluster;
    private final Show.Fan fan = show.seat(1, "cell-1").getFirst();

    @ParameterizedTest
    @ValueSource(strings = {"troll", "caster", "guest"})
    void aRemovalDoesNotWaitForACueAndSilencesNobodyElse(String removed) {
        cueGuest();
        long startNs = cluster.world().nowNs();

        cluster.ok(new Write.RemoveParticipant(ROOM, removed));

        assertThat(cluster.world().nowNs() - startNs).isLessThan(Timing.SECOND);
        show.runFor(200 * Timing.MS);
        assertThat(fan.hears()).isEqualTo(!removed.equals("caster"));
        show.runFor(6 * Timing.SECOND);
        assertThat(cluster.ok(new Read.GetRoom(ROOM)).floor().speaker())
                .isEqualTo(removed.equals("guest") ? "caster" : "guest");
    }

    @Test
    void theAnswerToARemovalDuringACueSaysThatTheFloorIsPending() {
        cueGuest();

        assertThat(cluster.ok(new Write.RemoveParticipant(ROOM, "stranger"))
                        .floor()
                        .pending())
                .isTrue();
    }

    @Test
    void removingAVoiceThatIsCuedIsAnnouncedAsAChangeOfTheStage() {
        cluster.ok(new Write.SetStage(ROOM, List.of(new StageVoice("caster"), new StageVoice("guest"))));
        cueGuest();
        long seen = cluster.ok(new Read.ListEvents(ROOM, 0, 100)).next();

        assertThat(cluster.ok(new Write.RemoveParticipant(ROOM, "guest")).stage())
                .hasSize(1);

        assertThat(cluster.ok(new Read.ListEvents(ROOM, seen, 100)).events())
                .extracting(Event::type)
                .contains(Event.Type.STAGE_CHANGED);
    }

    @Test
    void removingTheOnlyNewcomerOfASwapFreesTheFloor() {
        cluster.ok(new Write.SetStage(ROOM, List.of(new StageVoice("caster"))));
        cluster.call("", new Write.SetStage(ROOM, List.of(new StageVoice("guest"))), _ -> {});
        show.runFor(20 * Timing.MS);

        assertThat(cluster.ok(new Write.RemoveParticipant(ROOM, "guest"))
                        .floor()
                        .speaker())
                .isEmpty();
    }

    @Test
    void duringACueEveryReadNamesTheHolderWhoIsHeard() {
        show.runFor(2 * Timing.SECOND);
        cueGuest();
        show.runFor(2 * Timing.SECOND);

        Read.SpeakerPage speakers = cluster.ok(new Read.ListSpeakers(ROOM, "", 10));
        assertThat(speakers.air()).isEqualTo(Read.Air.ON_AIR);
        assertThat(speakers.speakers())
                .singleElement()
                .matches(each -> each.hasFloor() && each.air() == Read.Air.ON_AIR);
        assertThat(cluster.ok(new Read.GetOverview("", 0, 10))
                        .rooms()
                        .getFirst()
                        .air())
                .isEqualTo(Read.Air.ON_AIR);
        Read.Diagnosis diagnosis = cluster.ok(new Read.Diagnose(ROOM, fan.name));
        assertThat(diagnosis.findings())
                .allMatch(Read.Finding::ok)
                .first()
                .asString()
                .contains("caster", "guest");
    }

    private void cueGuest() {
        cluster.ok(new Write.GrantFloor(ROOM, "guest", Write.ANY_GRANT, 5000));
    }
}
