package com.stagecast.relay.system.stage;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.fault.Harness;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import io.github.jaredmdobson.concentus.OpusException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class StageFaultsTest {
    private static final int ANN = 300;
    private static final int BO = 700;
    private static final int CY = 1100;

    enum Loss {
        NODE_KILLED,
        NODE_PAUSED,
        MIXER_KILLED,
        MIXER_PAUSED,
        MIXER_PAUSED_BRIEFLY,
        NODE_DRAINED
    }

    @ParameterizedTest
    @EnumSource
    void losingTheLiveMixerCostsUnderHalfASecondAndPlaysNothingTwice(Loss loss) throws OpusException {
        Booth booth = new Booth(1 + loss.ordinal());
        Booth.Caster ann = booth.new Caster("ann", ANN, SpeakerOptions.DEFAULT, true);
        booth.new Caster("bo", BO);
        booth.stage("ann", "bo");
        booth.run(3000);
        SimNode live = booth.liveMixer();
        SimProcess mixer = live.mixers().getFirst();
        assertThat(booth.speaker(Names.STAGE).sources())
                .extracting(Read.Source::state)
                .containsExactly(Read.Source.State.LIVE, Read.Source.State.WAITING);
        long sinceNs = booth.now();

        switch (loss) {
            case NODE_KILLED -> booth.cluster.fleet().kill(live.node());
            case NODE_PAUSED -> booth.cluster.fleet().pause(live.node());
            case MIXER_KILLED -> mixer.kill();
            case MIXER_PAUSED, MIXER_PAUSED_BRIEFLY -> mixer.pause();
            case NODE_DRAINED ->
                booth.cluster.ok(new Write.Drain(Write.Target.NODE, live.node().name(), 10_000));
        }
        booth.run(loss == Loss.MIXER_PAUSED_BRIEFLY ? 210 : 900);
        booth.cluster.fleet().resume(live.node());
        mixer.resume();
        booth.run(6000);

        assertThat(booth.heard.longestGapMs(sinceNs)).isLessThan(300);
        assertThat(ann.others.longestGapMs(sinceNs)).isLessThan(300);
        assertThat(booth.heard.hears(ANN, BO)).containsExactly(ANN, BO);
        assertThat(booth.heard.repeats()).isEmpty();
        assertThat(booth.liveMixer()).isNotSameAs(live);
        assertThat(booth.takeovers()).containsExactly(Names.STAGE);
        assertThat(booth.speakers().unprotected()).isEqualTo(loss == Loss.MIXER_KILLED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 80, 150})
    void aMixerThatTakesOverOnASlowerLaneFromOneThatIsStillHeardPlaysNothingTwice(int slowerMs) throws OpusException {
        Booth booth = new Booth(1);
        booth.new Caster("ann", ANN);
        booth.stage("ann");
        booth.run(3000);
        Node waiting = booth.waitingMixer().node();
        long cutAtNs = booth.now() + 1000 * MS;
        booth.cutMixersApart(cutAtNs, slowerMs);

        booth.run(4000);

        assertThat(booth.heard.pieces.getLast().frame().lane()).isEqualTo(waiting.lane());
        assertThat(booth.heard.repeats()).isEmpty();
        assertThat(booth.heard.longestGapMs(cutAtNs)).isLessThan(slowerMs + 150);
        assertThat(booth.heard.hears(ANN)).containsExactly(ANN);
    }

    /** While the floor is pending, a change of voices is a hand-off from one stage to the next. */
    @Test
    void aVoiceThatIsSwappedWhileACueIsCalledOffIsNeverHeardWithItsSuccessor() throws OpusException {
        Booth other = new Booth(2);
        other.new Caster("ann", 300);
        other.new Caster("bo", 700);
        other.stage("ann");
        other.run(2000);
        other.cluster.ok(new Write.GrantFloor(Booth.ROOM, "guest", Write.ANY_GRANT, 3000));
        other.run(200);
        // With the registry away once the hand-off has its time, the brokers alone keep the two apart.
        List<SimNode> members = other.cluster.nodes(Role.REGISTRY);
        other.cluster
                .world()
                .after(
                        200 * MS,
                        () -> members.forEach(each -> other.cluster.fleet().pause(each.node())));
        other.cluster
                .world()
                .after(
                        1200 * MS,
                        () -> members.forEach(each -> other.cluster.fleet().resume(each.node())));
        other.stage("bo");
        long answeredNs = other.now();
        other.run(1000);

        assertThat(other.heard.pieces).noneMatch(piece -> piece.has(300) && piece.has(700));
        assertThat(other.heard.since(answeredNs))
                .noneMatch(piece -> piece.has(300))
                .anyMatch(piece -> piece.has(700));
    }

    @Test
    void oneOnAFarSlowerLaneIsHeardOnlyOnceTheOtherHasStopped() throws OpusException {
        int slowerMs = 250;
        Booth booth = new Booth(1);
        booth.new Caster("ann", ANN);
        booth.stage("ann");
        booth.run(3000);
        Node live = booth.liveMixer().node();
        Node waiting = booth.waitingMixer().node();
        long cutAtNs = booth.now() + 1000 * MS;
        booth.cutMixersApart(cutAtNs, slowerMs);
        booth.run(4000);
        assertThat(booth.heard.longestGapMs(cutAtNs)).isLessThan(100);

        booth.cluster.fleet().kill(live);
        booth.run(1000);

        assertThat(booth.heard.pieces.getLast().frame().lane()).isEqualTo(waiting.lane());
        assertThat(booth.heard.repeats()).isEmpty();
        assertThat(booth.heard.longestGapMs(cutAtNs)).isLessThan(slowerMs + 150);
        assertThat(booth.heard.hears(ANN)).containsExactly(ANN);
    }

    @Test
    void soItIsForAVoiceThatHearsTheOthers() throws OpusException {
        int slowerMs = 250;
        Booth booth = new Booth(1);
        booth.new Caster("ann", ANN);
        Booth.Caster bo = booth.new Caster("bo", 0, SpeakerOptions.MONITOR, true);
        booth.stage("ann", "bo");
        booth.run(3000);
        Node live = booth.liveMixer().node();
        long cutAtNs = booth.now() + 1000 * MS;
        booth.cutMixersApart(cutAtNs, slowerMs, Set.of(bo.device.address()));
        booth.run(4000);
        assertThat(bo.others.longestWithoutMs(ANN, cutAtNs)).isLessThan(100);
        assertThat(bo.others.pieces.getLast().ageNs()).isLessThan(slowerMs * MS);

        booth.cluster.fleet().kill(live);
        booth.run(1000);

        assertThat(bo.others.repeats()).isEmpty();
        assertThat(bo.others.longestWithoutMs(ANN, cutAtNs)).isLessThan(slowerMs + 150);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 150, 350, 700})
    void aVoiceThatIsTakenOffIsHeardNeitherAfterTheAnswerNorAfterItsSuccessor(int mixerPausedMs) throws OpusException {
        Booth booth = new Booth(mixerPausedMs);
        Booth.Caster ann = booth.new Caster("ann", ANN, SpeakerOptions.DEFAULT, true);
        booth.new Caster("bo", BO);
        booth.new Caster("cy", CY);
        long oldGrant = booth.stage("ann", "bo").floor().grant();
        booth.run(2000);
        SimProcess mixer = booth.liveMixer().mixers().getFirst();
        long sinceNs = booth.now();
        mixer.pause();
        booth.cluster.world().after(mixerPausedMs * MS, mixer::resume);

        booth.stage("ann", "cy");
        long answeredNs = booth.now();
        booth.run(2000);

        for (Tape tape : List.of(booth.heard, ann.others)) {
            assertThat(tape.since(answeredNs))
                    .noneMatch(piece -> piece.has(BO) || piece.frame().grant() == oldGrant);
            assertThat(tape.since(sinceNs))
                    .noneMatch(piece -> piece.has(piece.frame().grant() == oldGrant ? CY : BO));
            assertThat(tape.hears(BO, CY)).containsExactly(CY);
        }
        assertThat(booth.heard.longestGapMs(sinceNs)).isLessThan(mixerPausedMs == 0 ? 150 : 500);
        assertThat(ann.grants).containsExactly(oldGrant);
    }

    @Test
    void aChangeOfCastIsFencedThoughTheRegistryStopsInTheMiddleOfIt() throws OpusException {
        Booth booth = new Booth(1);
        booth.new Caster("bo", BO);
        booth.new Caster("cy", CY);
        long oldGrant = booth.stage("bo").floor().grant();
        booth.run(2000);

        booth.cluster.call("swap", new Write.SetStage(Booth.ROOM, List.of(new StageVoice("cy"))), _ -> {});
        booth.run(200);
        booth.cluster
                .nodes(Role.REGISTRY)
                .forEach(member -> booth.cluster.fleet().kill(member.node()));
        booth.run(2000);

        assertThat(booth.heard.hears(BO, CY)).containsExactly(CY);
        assertThat(booth.heard.pieces)
                .noneMatch(piece -> piece.has(piece.frame().grant() == oldGrant ? CY : BO));
    }

    @Test
    void aVoiceThatReachesOnlyABrokerWhichIsCutOffIsFencedToo() throws OpusException {
        Booth booth = new Booth(1);
        booth.new Caster("ann", ANN);
        booth.new Caster("bo", BO);
        booth.stage("ann", "bo");
        booth.run(2000);
        Set<String> informed = booth.cluster.layout().nodes().stream()
                .filter(node -> !node.has(Role.BRIDGE))
                .map(Node::name)
                .collect(Collectors.toSet());
        Node live = booth.liveMixer().node();
        informed.remove(live.name());
        booth.cluster.fleet().impose(live, new Conditions(0, 0, 0, false, false, false, informed, 0, 0));

        RoomInfo room = booth.cluster.ok(new Write.RemoveParticipant(Booth.ROOM, "bo"));
        long answeredNs = booth.now();
        booth.run(3000);

        assertThat(room.stage()).containsExactly(new StageVoice("ann"));
        assertThat(booth.heard.since(answeredNs)).noneMatch(piece -> piece.has(BO));
        assertThat(booth.heard.hears(ANN)).containsExactly(ANN);
    }

    @Test
    void aMuteHoldsThoughOneBrokerHasYetToLearnOfIt() throws OpusException {
        Booth booth = new Booth(1);
        booth.new Caster("ann", ANN);
        booth.new Caster("bo", BO);
        booth.stage("ann", "bo");
        booth.run(2000);
        Node waiting = booth.cluster
                .node(booth.speaker(Names.STAGE).sources().getLast().node())
                .node();
        Set<Address> roles = Harness.ports(booth.cluster.layout().nodes()).keySet();
        booth.cluster.world().setNetwork((from, to, _, arrive) -> {
            if (!roles.contains(from) || !to.equals(waiting.addressOf(Role.BROKER))) {
                arrive.accept(MS);
            }
        });

        booth.stage(new StageVoice("ann"), new StageVoice("bo", 0, true));
        long answeredNs = booth.now();
        booth.run(1000);

        assertThat(booth.heard.since(answeredNs + 100 * MS)).isNotEmpty().noneMatch(piece -> piece.has(BO));
    }

    @Test
    void aMixerIsReplacedWhileTheRegistryIsDownAndTheStageOutlivesItsRestart() throws OpusException {
        Booth booth = new Booth(1);
        booth.new Caster("ann", ANN);
        RoomInfo room = booth.stage(new StageVoice("ann", -3, false), new StageVoice("bo", 4, true));
        booth.run(2000);
        Node live = booth.liveMixer().node();
        long sinceNs = booth.now();

        booth.cluster
                .nodes(Role.REGISTRY)
                .forEach(member -> booth.cluster.fleet().kill(member.node()));
        booth.run(3000);
        booth.cluster.fleet().kill(live);
        booth.run(2000);
        booth.cluster
                .nodes(Role.REGISTRY)
                .forEach(member -> booth.cluster.fleet().start(member.node()));
        booth.run(8000);

        assertThat(booth.heard.longestGapMs(sinceNs)).isLessThan(500);
        assertThat(booth.cluster.ok(new Read.GetRoom(Booth.ROOM))).isEqualTo(room);
        assertThat(booth.mixers()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "west"})
    void theMixerNearTheVoicesMixesAndTheFarOneTakesOverInTime(String region) throws OpusException {
        Booth booth =
                new Booth(new Scale(3, 2, 100, List.of("east", "west"), 150 * MS, 150 * MS, 0, Servers.DEFAULT), 1);
        booth.placeClientsIn(region);
        booth.new Caster("ann", ANN);
        booth.new Caster("bo", BO);
        booth.stage("ann", "bo");
        booth.run(6000);
        Node near = booth.liveMixer().node();
        assertThat(near.region()).isEqualTo(region);
        long sinceNs = booth.now();

        booth.cluster.fleet().kill(near);
        booth.run(3000);

        assertThat(booth.heard.longestGapMs(sinceNs)).isLessThan(500);
        assertThat(booth.heard.hears(ANN, BO)).containsExactly(ANN, BO);
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "west"})
    void aFarMixerDoesNotWaitForFarVotersBeforeItSounds(String region) throws OpusException {
        Booth booth = stageWithAFarBroker(region);
        Node near = booth.liveMixer().node();
        booth.cluster
                .nodes(Role.REGISTRY)
                .forEach(member -> booth.cluster.fleet().kill(member.node()));
        long sinceNs = booth.now();
        booth.cluster.fleet().kill(near);
        booth.run(2000);

        assertThat(booth.heard.longestWithoutMs(ANN, sinceNs)).isLessThan(420);
    }

    /** A browser beside it may have heard the waiting mixer, and cannot say so. */
    @Test
    void aMixerIsNumberedPastAFarOneThatMayHaveGoneLiveUnseen() throws OpusException {
        Booth booth = stageWithAFarBroker("east");
        long sequence = booth.heard.pieces.getLast().frame().sequence();
        long sinceNs = booth.now();
        booth.cluster.fleet().pause(booth.waitingMixer().node());
        booth.run(900);

        assertThat(booth.heard.pieces.getLast().frame().sequence()).isGreaterThan(sequence + 8 * Checkpoint.STEP);
        assertThat(booth.heard.longestWithoutMs(ANN, sinceNs)).isLessThan(150);
    }

    private static Booth stageWithAFarBroker(String region) throws OpusException {
        Booth booth =
                new Booth(new Scale(2, 2, 100, List.of("east", "west"), 180 * MS, 180 * MS, 0, Servers.DEFAULT), 1);
        booth.placeClientsIn(region);
        booth.new Caster("ann", ANN);
        booth.stage("ann");
        booth.run(6000);
        return booth;
    }
}
