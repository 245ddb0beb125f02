package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.speak.SendResult.ACCEPTED;
import static com.stagecast.relay.protocol.speak.SendResult.BAD_TIME;
import static com.stagecast.relay.protocol.speak.SendResult.BAD_TOPIC;
import static com.stagecast.relay.protocol.speak.SendResult.NO_FLOOR;
import static com.stagecast.relay.protocol.speak.SendResult.TOO_FAST;
import static com.stagecast.relay.protocol.speak.SendResult.TOO_LARGE;
import static com.stagecast.relay.protocol.speak.SendResult.UNCONFIRMED;
import static com.stagecast.relay.protocol.speak.SendResult.UNSUPPORTED;
import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.speak.CaptionedShow.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.speak.MessageRate;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.system.speak.CaptionedShow.Caster;
import com.stagecast.relay.system.speak.CaptionedShow.Fan;
import com.stagecast.relay.testing.KnownIssue;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A speaker's messages, from its SDK to the moment when a player hands them over. */
class SpeakerMessagesTest {
    private static final Scale SCALE = Scale.of(1, 3, 100);

    private CaptionedShow show;
    private Caster ann;
    private Fan fan;

    @ParameterizedTest
    @CsvSource({"true, 0, 1", "false, 0, 1", "true, 0, 60", "false, 0, 60", "true, 1500, 30"})
    void aCaptionComesWithItsWordAcrossAHandOff(boolean hums, long delayMs, long tripMs) {
        start(1);
        Caster bo = show.caster("bo");
        show.delayNs = (from, to) ->
                isOf(bo.device.address(), from, to) ? tripMs * MS : isOf(fan.phone.address(), from, to) ? 15 * MS : MS;
        ann.hums = hums;
        bo.hums = hums;
        fan.playback.setDelay(delayMs * MS);

        beep(3, ann);
        show.cluster.ok(new Write.GrantFloor(ROOM, "bo"));
        show.run(100);
        beep(3, bo);
        show.run(delayMs);

        assertThat(fan.texts()).containsExactly("ann 1", "ann 2", "ann 3", "bo 1", "bo 2", "bo 3");
        assertInStep(fan);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, false"})
    void eachVoicesCaptionComesWithItsWordOnTracksAndInTheMix(boolean tracks, boolean overEachOther) {
        beepOnStage(tracks, overEachOther);
    }

    @Test
    @KnownIssue("to match given predicate")
    void aNearVoicesCaptionComesWithItsWordInAMixThatHasAFarVoice() {
        beepOnStage(false, true);
    }

    private void beepOnStage(boolean tracks, boolean overEachOther) {
        start(2);
        Caster bo = show.caster("bo");
        ann.hums = overEachOther;
        bo.hums = overEachOther;
        show.delayNs = (from, to) -> isOf(bo.device.address(), from, to) ? 40 * MS : MS;
        stage("ann", "bo");
        Fan guest = show.new Fan("guest", tracks);
        show.run(3000);

        beep(3, ann, bo);

        assertThat(guest.handed).hasSize(6);
        assertInStep(guest);
    }

    @Test
    void noneIsLostToALossyUplinkAKilledBrokerOrAKilledServer() {
        start(3);
        Random random = new Random(3);
        show.delayNs = (from, to) -> isOf(ann.device.address(), from, to) && random.nextInt(100) < 30 ? -1 : 10 * MS;

        caption(20, ann);
        show.cluster.fleet().kill(show.broker(Lane.A));
        caption(40, ann);
        show.cluster.fleet().kill(show.cluster.node(fan.server).node());
        caption(20, ann);
        show.run(2000);

        assertThat(ann.results).hasSize(80).containsOnly(ACCEPTED);
        assertThat(fan.texts())
                .isEqualTo(Stream.iterate(1, n -> n <= 80, n -> n + 1)
                        .map(n -> "ann " + n)
                        .toList());
    }

    @Test
    void oneThatALaneConfirmedAndLostReachesTheOtherLater() {
        start(4);
        Address a = show.broker(Lane.A).addressOf(Role.BROKER);
        Address b = show.broker(Lane.B).addressOf(Role.BROKER);
        Address own = ann.device.address();
        show.delayNs =
                (from, to) -> (from.equals(a) && !to.equals(own)) || (from.equals(own) && to.equals(b)) ? -1 : MS;
        caption(1, ann);
        assertThat(ann.results).containsExactly(ACCEPTED);

        show.cluster.fleet().kill(show.broker(Lane.A));
        show.delayNs = (_, _) -> MS;
        show.run(500);

        assertThat(fan.texts()).containsExactly("ann 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noneIsHandedOverOnceItsSpeakersFenceIsAcknowledged(boolean onStage) {
        start(5);
        Caster bo = show.caster("bo");
        if (onStage) {
            stage("ann", "bo");
        }
        show.run(500);
        for (int i = 0; i < 60; i++) {
            show.cluster.world().after(50 * MS * i, () -> ann.send(ann.nextCaption()));
        }
        show.run(1000);

        // She is not told, and so goes on sending.
        show.delayNs = (_, to) -> to.equals(ann.device.address()) ? -1 : MS;
        if (onStage) {
            stage("bo");
        } else {
            show.cluster.ok(new Write.GrantFloor(ROOM, "bo"));
        }
        long acknowledgedNs = show.now();
        show.run(300);
        show.delayNs = (_, _) -> MS;
        beep(1, bo);
        show.run(6000);

        assertThat(fan.handed)
                .filteredOn(each -> each.sender().equals("ann"))
                .hasSizeGreaterThan(19)
                .allMatch(each -> each.atNs() < acknowledgedNs);
        assertThat(fan.texts()).endsWith("bo 1");
        assertThat(ann.results).hasSize(60).endsWith(NO_FLOOR);
    }

    @Test
    void whatIsRefusedIsToldWhyAndLeavesNoHole() {
        start(6);
        Caster bo = show.caster("bo");
        show.run(500);

        bo.send(bo.nextCaption());
        ann.send(OutgoingMessage.of("a", new byte[1025]));
        ann.send(OutgoingMessage.of("stagecast.listeners", "9"));
        ann.send(OutgoingMessage.of("", "9"));
        ann.send(OutgoingMessage.of("a", "").capturedAt(ann.device.nowNs() + 6 * SECOND));
        show.run(1);
        for (int i = 0; i < 8; i++) {
            ann.send(OutgoingMessage.of("t".repeat(64), "x".repeat(1024)));
        }
        show.run(1000);
        caption(2, ann);

        assertThat(bo.results).containsExactly(NO_FLOOR);
        assertThat(ann.results)
                .startsWith(TOO_LARGE, BAD_TOPIC, BAD_TOPIC, BAD_TIME, TOO_FAST, TOO_FAST)
                .hasSize(14);
        assertThat(fan.texts()).hasSize(8).isEqualTo(ann.accepted);
        assertThat(fan.missed).isZero();
    }

    @Test
    void oneThatReachesNoBrokerIsUnconfirmedAndMissed() {
        start(7);
        caption(2, ann);
        show.delayNs = (from, _) -> from.equals(ann.device.address()) ? -1 : MS;
        caption(1, ann);
        show.run(5000);
        show.delayNs = (_, _) -> MS;
        show.run(1500);
        caption(1, ann);
        show.run(5500);

        assertThat(ann.results).containsExactly(ACCEPTED, ACCEPTED, UNCONFIRMED, ACCEPTED);
        assertThat(fan.texts()).containsExactly("ann 1", "ann 2", "ann 4");
    }

    @Test
    void aRoomsSpeakersShareOneRateWhateverEachAllowsItself() {
        start(8);
        stage("ann", "bo", "cy");
        List<Caster> voices = List.of(ann, show.caster("bo"), show.caster("cy"));
        show.run(1000);

        for (int round = 0; round < 100; round++) {
            voices.forEach(voice -> voice.send(OutgoingMessage.of("t", "x".repeat(435))));
            show.run(100);
        }

        long allowed = (10 + 5) * SECOND / MessageRate.costNs(436);
        for (Lane lane : Lane.values()) {
            assertThat(show.cluster.node(show.broker(lane).name()).counter("messages_admitted_total"))
                    .isBetween(allowed - 8, allowed);
        }
        show.run(6000);
        assertThat(voices)
                .allSatisfy(voice -> assertThat(voice.results).hasSize(100).containsOnly(ACCEPTED, TOO_FAST));
    }

    @Test
    void oneThatWaitsForTheRoomsRateIsNotOvertaken() {
        start(14);
        Caster bo = show.caster("bo");
        for (int i = 0; i < 7; i++) {
            ann.send(OutgoingMessage.of("t", new byte[1024]));
        }
        show.run(100);
        show.cluster.ok(new Write.GrantFloor(ROOM, "bo"));
        show.run(100);

        for (int i = 0; i < 6; i++) {
            bo.send(OutgoingMessage.of("t", "x".repeat(1024)));
        }
        show.run(10);
        bo.send(OutgoingMessage.of("t", "short"));
        show.run(300);
        show.cluster.ok(new Write.GrantFloor(ROOM, "ann"));
        show.run(1000);

        assertThat(bo.results).hasSize(7).contains(ACCEPTED, NO_FLOOR).isSorted();
        assertThat(bo.accepted).doesNotContain("short");
    }

    @Test
    void aMessengerCaptionsAnotherSourcesSoundAheadOfTime() {
        start(9);
        Caster captioner = show.new Caster("ann", SpeakerOptions.MESSENGER);
        show.run(500);

        long atNs = show.now() + 2 * SECOND;
        captioner.send(OutgoingMessage.of("caption", "soon").capturedAt(captioner.device.nowNs() + 2 * SECOND));
        show.run(2500);

        assertThat(ann.machine.grant()).isPositive();
        assertThat(fan.texts()).containsExactly("soon");
        assertThat(fan.handed.getFirst().atNs() - atNs).isBetween(40 * MS, 100 * MS);
    }

    @Test
    void whatItRetainsOutlivesBothBrokersAndEndsWithItsGrant() {
        start(10);
        for (String line : List.of("score 0", "score 1", "map a", "map ")) {
            ann.send(OutgoingMessage.of(line.split(" ", 2)[0], line.split(" ", 2)[1])
                    .retained());
        }
        show.run(6000);
        for (Lane lane : Lane.values()) {
            var broker = show.broker(lane);
            show.cluster.fleet().kill(broker);
            show.run(3000);
            show.cluster.fleet().start(broker);
            show.run(3000);
        }
        show.cluster.nodes(Role.BRIDGE).forEach(node -> show.cluster.fleet().kill(node.node()));
        show.cluster.nodes(Role.BRIDGE).forEach(node -> show.cluster.fleet().start(node.node()));
        show.run(8000);

        Fan late = show.fan("late");
        show.run(2000);
        show.cluster.ok(new Write.GrantFloor(ROOM, "bo"));
        Fan later = show.fan("later");
        show.run(2000);

        assertThat(late.texts()).containsExactly("1");
        assertThat(later.texts()).isEmpty();
    }

    @Test
    void anAppThatRestartsReplacesAndClearsWhatItRetained() {
        start(13);
        ann.send(OutgoingMessage.of("score", "old").retained());
        ann.send(OutgoingMessage.of("map", "cleared").retained());
        ann.send(OutgoingMessage.of("teams", "kept").retained());
        show.run(500);
        ann.device.kill();
        Caster again = show.caster("ann");
        show.run(1000);

        again.send(OutgoingMessage.of("score", "new").retained());
        again.send(OutgoingMessage.of("map", "").retained());
        show.run(1000);
        Fan late = show.fan("late");
        show.run(2000);

        assertThat(late.texts()).containsExactlyInAnyOrder("kept", "new");
    }

    @Test
    void voicesThatCameOnStageTogetherRetainATopicEach() {
        start(14);
        Caster bo = show.caster("bo");
        Caster cy = show.caster("cy");
        stage("ann", "bo", "cy");
        show.run(3000);

        ann.send(OutgoingMessage.of("mood", "ann's").retained());
        bo.send(OutgoingMessage.of("mood", "bo's").retained());
        show.run(100);
        cy.send(OutgoingMessage.of("mood", "").retained());
        show.run(1000);
        Fan late = show.fan("late");
        show.run(2000);

        assertThat(late.texts()).containsExactlyInAnyOrder("ann's", "bo's");
    }

    @Test
    void whatItRetainsOutlivesManyShortRunsOfOtherApps() {
        start(15);
        ann.send(OutgoingMessage.of("teams", "kept").retained());
        for (int i = 0; i < 26; i++) {
            Caster once = show.caster("ann");
            show.run(300);
            once.send(OutgoingMessage.of("caption", "run " + i));
            show.run(50);
            assertThat(once.results).containsExactly(ACCEPTED);
            once.device.kill();
        }
        show.run(1000);
        Fan late = show.fan("late");
        show.run(2000);

        assertThat(late.texts()).containsExactly("kept");
    }

    @Test
    void itMayRetainOnlySoMuch() {
        start(11);

        for (int i = 0; i <= RoomMessage.MAX_RETAINED; i++) {
            ann.send(OutgoingMessage.of("topic " + i, "x").retained());
        }
        ann.send(OutgoingMessage.of("topic 0", "").retained());
        ann.send(OutgoingMessage.of("another", "x").retained());
        show.run(500);

        assertThat(ann.results).filteredOn(result -> result != ACCEPTED).containsExactly(TOO_LARGE);
    }

    @Test
    void atLevelOneItIsToldSoAndAfterTheRaiseItsMessagesStartFromOne() {
        SimCluster cluster = new SimCluster(SCALE, 12);
        cluster.layout().nodes().forEach(node -> cluster.node(node.name()).setLevels(new Levels(1, 1)));
        cluster.layout().nodes().forEach(cluster.fleet()::start);
        cluster.ok(new Write.FoundCluster());
        for (var node : cluster.layout().nodes()) {
            cluster.world().runFor(2 * SECOND);
            cluster.fleet().kill(node);
            cluster.node(node.name()).setLevels(Levels.OWN);
            cluster.fleet().start(node);
        }
        cluster.world().runFor(8 * SECOND);
        show = new CaptionedShow(cluster);
        ann = show.caster("ann");
        fan = show.fan("fan");
        cluster.world().runUntil(() -> ann.machine.grant() != 0, 3 * SECOND);
        caption(15, ann);
        assertThat(ann.results).hasSize(15).containsOnly(UNSUPPORTED);

        cluster.ok(new Write.RaiseLevel("", Levels.MESSAGES));
        show.run(4000);
        caption(3, ann);
        show.run(6000);

        assertThat(fan.texts()).containsExactly("ann 16", "ann 17", "ann 18");
        assertThat(fan.missed).isZero();
    }

    @ParameterizedTest
    @CsvSource("1, 3021")
    void aVoiceThatIsBackOnStageRightAfterALoneTurnLosesNoMessage(long tripMs, long backAfterMs) {
        start(15);
        show.delayNs = (_, _) -> tripMs * MS;
        stage("ann", "bo");
        show.run(2000);
        caption(3, ann);
        long onStage = ann.machine.grant();
        long cuedNs = show.now();
        show.cluster.ok(new Write.GrantFloor(ROOM, "ann", Write.ANY_GRANT, 3000));
        for (int i = 0; i < 4; i++) {
            show.cluster
                    .world()
                    .after(cuedNs + (backAfterMs + 40L * i) * MS - show.now(), () -> ann.send(ann.nextCaption()));
        }
        show.run(backAfterMs - (show.now() - cuedNs) / MS);

        stage("ann", "bo");
        show.run(2000);
        caption(3, ann);
        show.run(6000);

        assertThat(fan.texts()).containsAll(ann.accepted).endsWith("ann 8", "ann 9", "ann 10");
        assertThat(ann.machine.grant()).isGreaterThan(onStage);
    }

    private void start(long seed) {
        show = new CaptionedShow(SimCluster.start(SCALE, seed));
        ann = show.caster("ann");
        fan = show.fan("fan");
        show.run(2000);
    }

    private void stage(String... names) {
        show.cluster.ok(
                new Write.SetStage(ROOM, Stream.of(names).map(StageVoice::new).toList()));
    }

    private void beep(int times, Caster... casters) {
        for (int i = 0; i < times * casters.length; i++) {
            casters[i % casters.length].beep();
            show.run(713);
        }
    }

    private void caption(int times, Caster caster) {
        for (int i = 0; i < times; i++) {
            caster.send(caster.nextCaption());
            show.run(100);
        }
    }

    private static void assertInStep(Fan player) {
        assertThat(player.offsetsMs()).allMatch(ms -> Math.abs(ms) <= 40);
    }

    private static boolean isOf(Address device, Address from, Address to) {
        return device.equals(from) || device.equals(to);
    }
}
