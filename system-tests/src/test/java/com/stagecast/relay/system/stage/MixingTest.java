package com.stagecast.relay.system.stage;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import io.github.jaredmdobson.concentus.OpusException;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MixingTest {
    private static final int ANN = 300;
    private static final int BO = 700;
    private static final int GAME = 1100;

    private final Booth booth = new Booth(1);
    private final Booth.Caster ann = booth.new Caster("ann", ANN, SpeakerOptions.DEFAULT, true);
    private final Booth.Caster bo = booth.new Caster("bo", BO);

    MixingTest() throws OpusException {
        booth.stage("ann", "bo");
        booth.run(1500);
    }

    @Test
    void listenersHearEveryVoiceAndEachVoiceHearsOnlyTheOthers() throws OpusException {
        booth.new Caster("game", GAME, new SpeakerOptions(0, true), false);
        Booth.Caster bosMonitor = booth.new Caster("bo", 0, SpeakerOptions.MONITOR, true);
        Booth.Caster guest = booth.new Caster("guest", 1500, SpeakerOptions.DEFAULT, true);
        long sinceNs = booth.now();
        booth.stage("ann", "bo", "game");
        booth.run(2000);

        assertThat(booth.heard.hears(ANN, BO, GAME, 1500)).containsExactly(ANN, BO, GAME);
        assertThat(ann.others.hears(ANN, BO, GAME)).containsExactly(BO, GAME);
        assertThat(bosMonitor.others.hears(ANN, BO, GAME)).containsExactly(ANN, GAME);
        assertThat(guest.others.pieces).isEmpty();
        assertThat(booth.heard.longestGapMs(sinceNs)).isLessThan(30);
        assertThat(booth.speaker("bo").sources()).hasSize(1);
    }

    @Test
    void gainAndMuteApplyWithNoGapAndListenersAreToldWhoTalks() {
        assertThat(booth.talking).containsExactly("ann", "bo");
        double before = booth.heard.level(BO);
        long sinceNs = booth.now();

        booth.stage(new StageVoice("ann", 0, true), new StageVoice("bo", -6, false));
        booth.run(1000);

        assertThat(booth.heard.hears(ANN, BO)).containsExactly(BO);
        assertThat(booth.heard.level(BO) / before).isBetween(0.42, 0.6); // Opus keeps a tone within 1.5 dB
        assertThat(ann.others.hears(BO)).containsExactly(BO);
        assertThat(booth.talking).containsExactly("bo");
        assertThat(booth.heard.longestGapMs(sinceNs)).isLessThan(30);

        bo.level = 0;
        booth.run(700);
        assertThat(booth.talking).isEmpty();
    }

    @Test
    void mixingAddsAtMost60MsAndAgeCountsFromCapture() {
        assertThat(delayOfBoMs()).isBetween(15L, 60L);

        bo.setUplinkNs(() -> 80 * MS);
        booth.run(2000);
        long delayMs = delayOfBoMs();
        assertThat(delayMs).isBetween(80L, 140L);
        assertThat(booth.heard.pieces.getLast().ageNs() / MS).isBetween(delayMs - 21, delayMs + 5);
    }

    @Test
    void theDelayThatAStallOrAFastDeviceAddsIsTakenBack() {
        long untilNs = booth.now() + 120 * MS;
        bo.setUplinkNs(() -> Math.max(MS, untilNs - booth.now()));
        booth.run(2000);
        assertThat(delayOfBoMs()).isLessThanOrEqualTo(60);

        bo.periodNs = 20 * MS * 995 / 1000;
        booth.run(15_000);
        assertThat(booth.heard.pieces.getLast().ageNs() / MS).isLessThanOrEqualTo(55);
    }

    @Test
    void aLateVoiceIsLeftOutAndReportedAndAgesNobodyElse() {
        long sinceNs = booth.now();
        bo.setUplinkNs(() -> 300 * MS);
        booth.run(3000);

        assertThat(booth.heard.hears(ANN, BO)).containsExactly(ANN);
        assertThat(booth.heard.since(sinceNs)).allMatch(piece -> piece.has(ANN) && piece.ageNs() < 60 * MS);
        assertThat(booth.heard.longestGapMs(sinceNs)).isLessThan(30);
        assertThat(booth.speaker("bo").air()).isEqualTo(Read.Air.LATE);
        assertThat(booth.speakers().air()).isEqualTo(Read.Air.ON_AIR);
    }

    @Test
    void voicesThatAreAllFarAwayAreAllHeard() {
        ann.setUplinkNs(() -> 190 * MS);
        bo.setUplinkNs(() -> 200 * MS);
        booth.run(3000);

        assertThat(booth.heard.hears(ANN, BO)).containsExactly(ANN, BO);
    }

    @Test
    void aVoiceOnALossyJitteryLinkIsHeardNearlyThroughout() {
        Random random = new Random(1);
        bo.setUplinkNs(() -> random.nextInt(10) == 0 ? -1 : random.nextLong(10 * MS, 70 * MS));
        long sinceNs = booth.now();
        booth.run(10_000);

        assertThat(booth.heard.since(sinceNs))
                .allMatch(piece -> piece.has(ANN))
                .filteredOn(piece -> !piece.has(BO))
                .hasSizeLessThan(15);
    }

    @Test
    void aLostVoiceHoldsNobodyUpAndAStageWithNoVoiceIsLost() {
        long sinceNs = booth.now();
        bo.device.kill();
        booth.run(1000);
        assertThat(booth.heard.longestGapMs(sinceNs)).isLessThan(30);
        assertThat(booth.talking).containsExactly("ann");

        ann.device.kill();
        booth.run(4000);
        assertThat(booth.talking).isEmpty();
        assertThat(booth.speakerState).isEqualTo(SpeakerState.LOST);
        assertThat(booth.speakers().air()).isEqualTo(Read.Air.LOST);
        assertThat(booth.takeovers()).isEmpty();
    }

    @Test
    void fourVoicesAtFullScaleAndFullGainDoNotClip() throws OpusException {
        List<Booth.Caster> all = List.of(ann, bo, booth.new Caster("cy", GAME), booth.new Caster("di", 1500));
        booth.stage(Stream.of("ann", "bo", "cy", "di")
                .map(name -> new StageVoice(name, 20, false))
                .toArray(StageVoice[]::new));
        for (int level : new int[] {32_000, 0, 32_000, 100, 32_000}) {
            all.forEach(caster -> caster.level = level);
            booth.run(700);
        }

        assertThat(booth.heard.hears(ANN, BO, GAME, 1500)).hasSize(4);
        assertThat(booth.heard.pieces.stream().mapToInt(Tape.Piece::peak).max().orElseThrow())
                .isBetween(15_000, 32_000);
    }

    @Test
    void theMixersStopWhenTheFloorLeavesTheStage() {
        assertThat(booth.mixers()).isEqualTo(2);
        long sinceNs = booth.now();

        assertThat(booth.cluster.ok(new Write.GrantFloor(Booth.ROOM, "bo")).stage())
                .isEmpty();
        booth.run(1000);
        assertThat(booth.heard.hears(ANN, BO)).containsExactly(BO);
        assertThat(booth.talking).isEmpty();
        assertThat(booth.mixers()).isZero();

        booth.stage("ann", "bo");
        booth.run(1000);
        assertThat(booth.heard.hears(ANN, BO)).containsExactly(ANN, BO);
        assertThat(booth.heard.longestGapMs(sinceNs)).isLessThan(200);

        booth.cluster.ok(new Write.EndRoom(Booth.ROOM));
        assertThat(booth.mixers()).isZero();
    }

    @Test
    void settingTheStageAgainCallsOffACuedHandOff() {
        long sinceNs = booth.now();
        booth.cluster.ok(new Write.GrantFloor(Booth.ROOM, "guest", Write.ANY_GRANT, 4000));
        booth.run(1000);

        booth.stage("ann", "bo");
        booth.run(4000);

        assertThat(booth.heard.hears(ANN, BO)).containsExactly(ANN, BO);
        assertThat(booth.heard.longestGapMs(sinceNs)).isLessThan(150);
        assertThat(ann.grants).hasSize(1);
    }

    @Test
    void aTokenInTheStagesNameIsRefused() throws OpusException {
        Booth.Caster impostor = booth.new Caster(Names.STAGE, GAME, SpeakerOptions.DEFAULT, true);
        booth.run(2000);

        assertThat(booth.heard.hears(ANN, BO, GAME)).containsExactly(ANN, BO);
        assertThat(impostor.others.pieces).isEmpty();
    }

    /** From the capture of Bo's first frame after a pause until the listener has one with that sound. */
    private long delayOfBoMs() {
        bo.level = 0;
        booth.run(400);
        long[] startNs = {0};
        bo.hz = () -> {
            startNs[0] = startNs[0] == 0 ? booth.now() : startNs[0];
            return BO;
        };
        bo.level = 6000;
        booth.run(400);
        return (booth.heard.since(startNs[0]).stream()
                                .filter(piece -> piece.has(BO))
                                .findFirst()
                                .orElseThrow()
                                .playedNs()
                        - startNs[0])
                / MS;
    }
}
