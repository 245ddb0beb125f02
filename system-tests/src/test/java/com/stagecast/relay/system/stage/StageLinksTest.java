package com.stagecast.relay.system.stage;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.speak.Origin;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.testing.KnownIssue;
import io.github.jaredmdobson.concentus.OpusException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stage whose nodes all run, while a link of theirs is cut one way, or slow. */
class StageLinksTest {
    private static final int ANN = 300;
    private static final int BO = 700;
    private static final int BOS_BACKUP = 1100;
    private static final SpeakerOptions YIELDING =
            new SpeakerOptions(0, true, 0, Origin.DIRECT, SpeakerOptions.ANY_GRANT);

    private final Booth booth = new Booth(1);
    private final Booth.Caster ann = booth.new Caster("ann", ANN, SpeakerOptions.DEFAULT, true);

    StageLinksTest() throws OpusException {
        booth.stage("ann", "bo");
        booth.run(3000);
    }

    enum Trouble {
        DEAF,
        MUTE,
        SLOW_TO_HEAR,
        SLOW_TO_SEND
    }

    @ParameterizedTest
    @CsvSource({
        "DEAF,true",
        "DEAF,false",
        "MUTE,true",
        "MUTE,false",
        "SLOW_TO_HEAR,true",
        "SLOW_TO_HEAR,false",
        "SLOW_TO_SEND,true",
        "SLOW_TO_SEND,false"
    })
    void theMixerWhoseMixArrivesIsHeard(Trouble trouble, boolean atLiveMixer) {
        Set<Address> host = addressesOf(atLiveMixer ? booth.liveMixer() : booth.waitingMixer());
        long sinceNs = booth.now();
        booth.cluster.world().setNetwork((from, to, _, arrive) -> {
            boolean inward = trouble == Trouble.DEAF || trouble == Trouble.SLOW_TO_HEAR;
            if (host.contains(from) == host.contains(to)
                    || host.contains(to) != inward
                    || booth.now() > sinceNs + 5000 * MS) {
                arrive.accept(MS / 4);
            } else if (trouble == Trouble.SLOW_TO_HEAR || trouble == Trouble.SLOW_TO_SEND) {
                arrive.accept(Math.min(500 * MS, (booth.now() - sinceNs) / 6));
            }
        });
        booth.run(8000);

        assertHeardOnceWithoutALongGap(sinceNs);
    }

    /** Only bo's audio still reaches the waiting mixer in time. Where in the round of leases the delay begins matters. */
    @ParameterizedTest
    @ValueSource(ints = {0, 70, 140})
    void aHostThatTurnsSlowAtOnceTakesNoVoiceOffTheAir(int afterMs) throws OpusException {
        assertHeardBesideASlowHost(booth, afterMs, 0, false);
    }

    @Test
    @KnownIssue("the longest time without a voice")
    void norDoesOneThatThenLosesTheLiveMixer() throws OpusException {
        assertHeardBesideASlowHost(booth, 0, 1000, false);
    }

    @Test
    void norOneThatHasItsLanesBridge() throws OpusException {
        assertHeardBesideASlowHostWithABridge(3);
    }

    /** With one voice server the bridge votes alone, so the broker's leases come in time and show no slowness. */
    @Test
    @KnownIssue("the longest time without a voice")
    void evenIfThatIsTheLanesOnlyVoter() throws OpusException {
        assertHeardBesideASlowHostWithABridge(1);
    }

    private static void assertHeardBesideASlowHostWithABridge(int voiceServers) throws OpusException {
        Booth other = new Booth(Scale.of(1, voiceServers, 100), 1);
        other.new Caster("ann", ANN);
        other.stage("ann", "bo");
        other.run(3000);
        assertHeardBesideASlowHost(other, 0, 0, true);
    }

    private static void assertHeardBesideASlowHost(Booth booth, int afterMs, int lostMs, boolean hasBridge)
            throws OpusException {
        Address near = booth.new Caster("bo", BO).device.address();
        booth.run(2000 + afterMs);
        SimNode waiting = booth.waitingMixer();
        Set<Address> host = new HashSet<>(addressesOf(waiting));
        booth.cluster.nodes(Role.BRIDGE).stream()
                .map(SimNode::node)
                .filter(bridge -> hasBridge && bridge.lane() == waiting.node().lane())
                .forEach(bridge -> host.add(bridge.addressOf(Role.BRIDGE)));
        Set<Address> live = addressesOf(booth.liveMixer());
        long sinceNs = booth.now();
        booth.cluster.world().setNetwork((from, to, _, arrive) -> {
            boolean isSlow = host.contains(to) && !host.contains(from) && !from.equals(near);
            long lostForNs = booth.now() - sinceNs - 1000 * MS;
            if (!(isSlow && live.contains(from) && lostForNs >= 0 && lostForNs < lostMs * MS)) {
                arrive.accept(isSlow ? 450 * MS : MS / 4);
            }
        });
        booth.run(3000);

        assertThat(booth.heard.longestWithoutMs(ANN, sinceNs))
                .as("the longest time without a voice")
                .isLessThan(500);
    }

    @Test
    void voicesHearEachOtherWithin500MsWhenADeafMixersSuccessorIsInAnotherRegion() throws OpusException {
        assertHeardThroughADeafMixer(80 * MS);
    }

    @Test
    @KnownIssue("without the other voice")
    void andWhenThatRegionIs200MsAway() throws OpusException {
        assertHeardThroughADeafMixer(200 * MS);
    }

    /** The voices are in the region of the live mixer, whose host can then send but not receive. */
    private static void assertHeardThroughADeafMixer(long roundTripNs) throws OpusException {
        Booth far =
                new Booth(new Scale(2, 3, 100, List.of("eu", "us"), roundTripNs, roundTripNs, 0, Servers.DEFAULT), 1);
        far.placeClientsIn("eu");
        Booth.Caster ann = far.new Caster("ann", ANN, SpeakerOptions.DEFAULT, true);
        far.new Caster("bo", BO);
        far.stage("ann", "bo");
        far.run(8000);
        assertThat(far.liveMixer().node().region()).isEqualTo("eu");
        long sinceNs = far.now();

        far.deafen(addressesOf(far.liveMixer()));
        far.run(2000);

        assertThat(List.of(ann.others, far.heard))
                .allSatisfy(tape -> assertThat(tape.longestWithoutMs(BO, sinceNs))
                        .as("the time without the other voice")
                        .isLessThan(500));
        assertThat(far.heard.repeats()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofTwoMixersThatAreBothLiveEitherMayBeLost(boolean losesTheFirst) {
        Node lost = (losesTheFirst ? booth.liveMixer() : booth.waitingMixer()).node();
        long sinceNs = booth.now();
        booth.cutMixersApart(sinceNs, 0);
        booth.run(1000);
        booth.cluster.fleet().kill(lost);
        booth.run(4000);

        assertHeardOnceWithoutALongGap(sinceNs);
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 100", "true, 300", "true, 600", "false, 0", "false, 100", "false, 400"})
    void oneMixerMayBeLostWhileTheOthersBrokerIsDrained(boolean bothAreLive, int afterMs) {
        Node live = booth.liveMixer().node();
        Node waiting = booth.waitingMixer().node();
        Node drained = live.lane() == Lane.A ? live : waiting;
        long sinceNs = booth.now();
        booth.cutMixersApart(bothAreLive ? sinceNs : Long.MAX_VALUE, 0);
        booth.run(1000);
        booth.cluster.ok(new Write.Drain(Write.Target.NODE, drained.name(), 10_000));
        booth.run(afterMs);
        booth.cluster.fleet().kill(drained.equals(live) ? waiting : live);
        booth.run(5000);

        assertHeardOnceWithoutALongGap(sinceNs);
    }

    @Test
    void aVoicesSourceThatIsTooLateForTheMixIsToldSoAndMakesWayForItsBackup() throws OpusException {
        Booth.Caster first = booth.new Caster("bo", BO, YIELDING, false);
        booth.run(1500);
        booth.new Caster("bo", BOS_BACKUP, YIELDING, false);
        booth.run(1500);
        assertThat(booth.heard.hears(BO, BOS_BACKUP)).containsExactly(BO);

        first.ageNs = 200 * MS;
        booth.run(900);
        assertThat(booth.heard.hears(BO, BOS_BACKUP)).containsExactly(BOS_BACKUP);
        booth.run(1000);
        assertThat(first.machine.isLate()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anApplicationWhoseAudioHasExpiredMakesWayForItsBackupUntilItIsWell(boolean byItsLink) throws OpusException {
        Booth.Caster app = applicationWithBackup();
        long sinceNs = booth.now();
        app.ageNs = byItsLink ? 0 : 450 * MS;
        app.setUplinkNs(() -> byItsLink ? Math.min(600 * MS, (booth.now() - sinceNs) / 2) : 0);
        booth.run(5000);

        assertThat(booth.heard.hears(BO, BOS_BACKUP)).containsExactly(BOS_BACKUP);
        assertThat(booth.heard.longestWithoutMs(BOS_BACKUP, sinceNs)).isLessThan(byItsLink ? 900 : 500);

        app.ageNs = 0;
        app.setUplinkNs(() -> 0);
        booth.run(4000);

        assertThat(booth.heard.hears(BO, BOS_BACKUP)).containsExactly(BO);
        assertThat(booth.heard.repeats()).isEmpty();
        assertThat(app.grants).as("the application keeps the floor").hasSize(1);
    }

    @Test
    void anApplicationThatSendsNothingKeepsItsBackupWaiting() throws OpusException {
        Booth.Caster app = applicationWithBackup();
        app.ageNs = 300 * MS; // of its last frame
        app.periodNs = 60_000 * MS;
        booth.run(3000);

        assertThat(booth.heard.hears(BO)).isEmpty();
        assertThat(booth.heard.since(booth.now() - 3000 * MS)).noneMatch(piece -> piece.has(BOS_BACKUP));
    }

    @Test
    void aLateApplicationIsHeardAgainAtOnceIfItsBackupIsLost() throws OpusException {
        Booth.Caster app = applicationWithBackup();
        app.ageNs = 450 * MS;
        booth.run(2000);
        long sinceNs = booth.now();
        app.ageNs = 0;
        booth.casters.getLast().setUplinkNs(() -> -1);
        booth.run(2000);

        assertThat(booth.heard.longestWithoutMs(BO, sinceNs)).isLessThan(500);
    }

    private Booth.Caster applicationWithBackup() throws OpusException {
        Booth.Caster app = booth.new Caster("bo", BO);
        booth.new Caster("bo", BOS_BACKUP, YIELDING, false);
        booth.run(2000);
        return app;
    }

    private void assertHeardOnceWithoutALongGap(long sinceNs) {
        assertThat(booth.heard.longestWithoutMs(ANN, sinceNs)).isLessThan(500);
        assertThat(ann.others.since(booth.now() - 100 * MS)).isNotEmpty();
        assertThat(booth.heard.repeats()).isEmpty();
    }

    private static Set<Address> addressesOf(SimNode broker) {
        return Set.of(
                broker.node().addressOf(Role.BROKER), broker.mixers().getFirst().address());
    }
}
