package com.stagecast.relay.system.stage;

import static com.stagecast.relay.core.catalog.MixKind.MOST_ON_DEMAND_PER_SLOT;
import static com.stagecast.relay.core.catalog.MixKind.MOST_RESERVED_PER_SLOT;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.drill.rig.sim.SimStorage;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import io.github.jaredmdobson.concentus.OpusException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which stages get a mix, and what is said when one cannot. Each lane has one slot, and the booth's listener takes no tracks. */
@Slow
class MixLimitsTest {
    private static final List<StageVoice> ANN = List.of(new StageVoice("ann"));
    private static final int TONE = 300;

    private final Booth booth = new Booth(1);
    private final SimCluster cluster = booth.cluster;

    MixLimitsTest() throws OpusException {}

    @Test
    void aStageIsMixedOnlyWhileSomebodyTakesNoTracks() {
        stage("talk", Tier.STANDARD);
        booth.run(2000);
        assertThat(booth.mixers()).isZero();

        Runnable leave = listen("talk");
        booth.run(500);
        assertThat(booth.mixers()).isEqualTo(2);

        leave.run();
        booth.run(20_000);
        assertThat(booth.mixers()).isZero();
    }

    @Test
    void aRoomThatFindsNoPlaceIsReportedAndGetsTheNextThatComesFreeWhileAFinalNeedsNone() throws OpusException {
        for (int i = 0; i < MOST_ON_DEMAND_PER_SLOT; i++) {
            stage("talk-" + i, Tier.STANDARD);
            listen("talk-" + i);
        }
        booth.run(1000);
        booth.new Caster("ann", TONE);
        booth.stage("ann");
        booth.run(5000);

        assertThat(booth.heard.pieces).isEmpty();
        assertThat(events(Event.Type.MIX_LIMIT_REACHED)).containsExactly(Booth.ROOM);
        assertThat(booth.speakers().air()).isEqualTo(Read.Air.LOST);
        assertThat(cluster.ok(new Read.Diagnose(Booth.ROOM, "fan")).findings())
                .anyMatch(finding -> !finding.ok() && finding.detail().contains("mix 12 other stages"));

        stage("grand-final", Tier.MAIN);
        booth.run(8000); // it moves to brokers of its own meanwhile
        assertThat(booth.mixers()).isEqualTo(2L * (MOST_ON_DEMAND_PER_SLOT + 1));

        cluster.ok(new Write.EndRoom("talk-0"));
        booth.run(4000);
        assertThat(booth.heard.hears(TONE)).containsExactly(TONE);
        assertThat(booth.speakers().air()).isEqualTo(Read.Air.ON_AIR);
        assertThat(events(Event.Type.MIX_LIMIT_REACHED)).hasSize(1);
    }

    @Test
    void theRoomsThatHaveAMixKeepItThroughTheLossOfEachBrokerWhileOthersWait() {
        for (int i = 0; i < 2 * MOST_ON_DEMAND_PER_SLOT; i++) {
            stage("talk-" + i, Tier.STANDARD);
        }
        // The newest rooms ask first, so a successor that went by the catalog would choose the others.
        for (int i = 2 * MOST_ON_DEMAND_PER_SLOT - 1; i >= 0; i--) {
            listen("talk-" + i);
            booth.run(200);
        }
        booth.run(4000);
        List<String> waiting = events(Event.Type.MIX_LIMIT_REACHED);
        assertThat(waiting).hasSize(MOST_ON_DEMAND_PER_SLOT);

        for (SimNode broker : cluster.nodes(Role.BROKER).subList(0, 2)) {
            cluster.fleet().kill(broker.node());
            booth.run(8000);
        }

        assertThat(booth.mixers()).isEqualTo(2L * MOST_ON_DEMAND_PER_SLOT);
        assertThat(events(Event.Type.MIX_LIMIT_REACHED)).isSubsetOf(waiting);
    }

    @Test
    void mixersThatKeepFailingAreReportedAndTheRoomIsHeardOnceTheyRun() throws OpusException {
        booth.new Caster("ann", TONE);
        booth.stage("ann");
        booth.run(1000);
        for (int i = 0; i < 600; i++) {
            cluster.nodes(Role.BROKER).forEach(broker -> broker.mixerWorkers().crash());
            booth.run(10);
        }

        assertThat(events(Event.Type.MIX_FAILED)).containsExactly(Booth.ROOM);
        assertThat(cluster.ok(new Read.ListEvents("", 0, 1000, "")).events())
                .as("what a released client asks for")
                .isNotEmpty()
                .noneMatch(event -> event.type() == Event.Type.MIX_FAILED);
        assertThat(cluster.ok(new Read.Diagnose(Booth.ROOM, "fan")).findings())
                .anyMatch(finding -> !finding.ok() && finding.detail().contains("libopus0"));
        booth.run(7000);
        assertThat(booth.heard.hears(TONE)).containsExactly(TONE);
    }

    @Test
    void aSlotTakesSoManyMainStagesAndEachWayOfEndingOneMakesRoom() {
        for (int i = 0; i < MOST_RESERVED_PER_SLOT; i++) {
            stage("room-" + i, Tier.MAIN);
        }
        for (Write.OfRoom ending : List.of(
                new Write.EndRoom("room-1"),
                new Write.RevokeFloor("room-2"),
                new Write.GrantFloor("room-3", "bo"),
                new Write.RemoveParticipant("room-4", "ann"))) {
            String next = "after " + ending.room();
            cluster.ok(new Write.CreateRoom(next, Tier.MAIN));
            assertThat(cluster.call(new Write.SetStage(next, ANN)))
                    .asString()
                    .contains("LIMIT_REACHED", "mixes 6 main rooms");

            cluster.ok(ending);
            cluster.ok(new Write.SetStage(next, ANN));
        }

        cluster.ok(new Write.SetStage("room-0", List.of(new StageVoice("bo"))));
        stage("talk", Tier.STANDARD);
    }

    @Test
    void aRecordingOfAStageIsRefusedInEitherOrderOfTheCallsIfItWouldHaveNoMix() {
        SimStorage storage = new SimStorage();
        for (int i = 0; i < 2; i++) {
            Node recorder = cluster.layout().addRecorder("cell-1");
            cluster.node(recorder.name()).setStorage(storage);
            cluster.ok(new Write.PutNode(recorder));
            cluster.fleet().start(recorder);
        }
        booth.run(2000);
        for (int i = 0; i < MOST_RESERVED_PER_SLOT; i++) {
            stage("room-" + i, Tier.STANDARD);
            cluster.ok(new Write.StartRecording("room-" + i));
        }
        stage("staged", Tier.STANDARD);
        cluster.ok(new Write.StartRecording(Booth.ROOM));

        for (Write.OfRoom refused : List.of(new Write.StartRecording("staged"), new Write.SetStage(Booth.ROOM, ANN))) {
            assertThat(cluster.call(refused)).asString().contains("LIMIT_REACHED", "mixes 6 recorded rooms");
        }
        assertThat(booth.mixers()).as("while only recorders take the stages").isZero();
        for (int i = 0; i < MOST_RESERVED_PER_SLOT; i++) {
            listen("room-" + i);
        }
        booth.run(2000);
        assertThat(booth.mixers()).isEqualTo(2L * MOST_RESERVED_PER_SLOT);

        cluster.ok(new Write.StopRecording("room-0"));
        cluster.ok(new Write.StartRecording("staged"));
    }

    private void stage(String room, Tier tier) {
        cluster.ok(new Write.CreateRoom(room, tier));
        cluster.ok(new Write.SetStage(room, ANN));
    }

    /** Returns what makes it leave. */
    private Runnable listen(String room) {
        SimProcess phone = cluster.client();
        String token = cluster.token("fan", room, Claims.Access.LISTENER);
        ListenerMachine listener =
                phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, _ -> {}));
        return () -> phone.post(listener::leave);
    }

    private List<String> events(Event.Type type) {
        return cluster.ok(new Read.ListEvents("", 0, 1000)).events().stream()
                .filter(event -> event.type() == type)
                .map(Event::room)
                .toList();
    }
}
