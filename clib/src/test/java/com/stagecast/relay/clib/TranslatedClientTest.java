package com.stagecast.relay.clib;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.clib.core.Call;
import com.stagecast.relay.clib.core.Role;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.locate.TokenRoom;
import com.stagecast.relay.testing.CProgram;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.RealTime;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test judges the core on a JVM in virtual time, and then has the C builds replay the trace, byte for byte. */
@RealTime
@Tag(CProgram.TAG)
class TranslatedClientTest {
    private Show show;

    @AfterEach
    void replay(@TempDir Path folder) throws Exception {
        show.assertNothingFailedAndCDoesTheSame(folder);
    }

    @ParameterizedTest
    @EnumSource
    void aPlayerIsSilentForUnder500MsThroughAKilledServerAndAChangeOfAddress(SimDevice.Link link) {
        show = new Show(1 + link.ordinal());
        SimDevice fan = show.player(show.token("fan"));
        fan.link = link;
        show.caster.link = link;
        assertThat(show.humTo(fan, 4000)).as("the first sound").isLessThan(1500);

        String first = fan.server;
        show.cluster.fleet().kill(show.cluster.node(first).node());
        assertThat(show.humTo(fan, 2000)).as("a killed server").isLessThan(500);
        for (SimDevice each : List.of(fan, show.caster)) {
            each.process.moveTo(show.cluster.freshAddress());
            each.call(Call.NETWORK_CHANGED);
        }
        assertThat(show.humTo(fan, 2000)).as("a change of address").isLessThan(500);

        assertThat(fan.server).isNotEqualTo(first);
        assertThat(fan.events).contains("SPEAKER_NAMED zoë");
        assertThat(fan.gateway.connections() > 0).as("it has tunnels").isEqualTo(link == SimDevice.Link.NO_UDP);
    }

    @Test
    void aPlayerAndAMicrophoneThatAreToldOfANetworkWithoutUdpAreSilentForUnder1500Ms() {
        show = new Show(21);
        SimDevice fan = show.player(show.token("fan"));
        show.humTo(fan, 4000);

        for (SimDevice each : List.of(fan, show.caster)) {
            each.link = SimDevice.Link.NO_UDP;
            each.process.moveTo(show.cluster.freshAddress());
            each.call(Call.NETWORK_CHANGED);
        }

        assertThat(show.humTo(fan, 4000)).isLessThan(1500);
        assertThat(fan.gateway.connections()).isPositive();
    }

    @ParameterizedTest
    @EnumSource(names = {"OPEN", "NO_UDP"})
    void aDelayedPlayerGetsRetainedAndTimedMessagesAndPlaysOutTheRoom(SimDevice.Link link) {
        show = new Show(31);
        show.caster.link = link;
        SimDevice unasked = show.player(show.token("unasked"));
        show.humTo(unasked, 2500);
        show.caster.sendMessage(1, "score", "1:0 für Zoë", true);
        show.caster.sendMessage(2, "stagecast.listeners", "9", false);
        show.humTo(unasked, 200);
        SimDevice fan = show.device(Role.PLAYER, show.url(List.of()));
        fan.link = link;
        fan.call(Call.WANT, new byte[0], Interests.ALL);
        fan.call(Call.SET_DELAY, new byte[0], 2 * Timing.SECOND);
        fan.join(show.token("fan"), "");
        assertThat(show.humTo(fan, 4000)).as("the first sound").isBetween(2000, 3500);

        show.caster.sendMessage(3, "caption", "goal", false);
        show.humTo(fan, 1950);
        assertThat(fan.events).doesNotContain("MESSAGE zoë caption goal");
        show.cluster.ok(new Write.EndRoom(Show.ROOM));
        show.humTo(fan, 1000);
        assertThat(fan.events).doesNotContain("ENDED ROOM_ENDED");
        fan.call(Call.SET_DELAY, new byte[0], 0);
        show.humTo(fan, 100);

        assertThat(show.caster.events).contains("ACCEPTED 1", "BAD_TOPIC 2", "ACCEPTED 3");
        assertThat(fan.events)
                .containsSubsequence("MESSAGE zoë score 1:0 für Zoë", "MESSAGE zoë caption goal", "ENDED ROOM_ENDED")
                .contains("LISTENER_COUNT 2");
        assertThat(unasked.events).noneMatch(event -> event.matches("MESSAGE.*|LISTENER_COUNT.*"));
    }

    @Test
    void aListenerReactsAndHearsOfItsHandBeingLowered() {
        show = new Show(32);
        SimDevice fan = show.device(Role.LISTENER, show.url(List.of()));
        fan.call(Call.WANT, new byte[0], Interests.REACTIONS);
        fan.join(show.token("fan"), "");

        fan.call(Call.REACT, "clap".getBytes(UTF_8), 3);
        fan.call(Call.SET_HAND, new byte[0], 1);
        show.cluster.world().runFor(5 * Timing.SECOND);
        show.cluster.ok(new Write.LowerHands(Show.ROOM));
        show.cluster.world().runFor(5 * Timing.SECOND);

        assertThat(fan.events).contains("REACTION clap 3", "HAND_LOWERED 0");
    }

    @Test
    void aClientAsksTheWayAsSoonAsItsNamesHaveResolved() {
        show = new Show(12);
        show.cluster.world().runFor(Timing.SECOND);
        SimDevice fan = show.player(show.token("fan"));

        show.humTo(fan, 60);

        assertThat(fan.frames).isNotEmpty();
    }

    @Test
    void aPlayerOnABadLinkGetsFramesInOrderAndInTime() {
        show = new Show(4);
        SimDevice fan = show.player(show.token("fan"));
        Random random = new Random(4);
        show.cluster.world().setNetwork((from, to, datagram, arriveAfterNs) -> {
            if (!from.equals(fan.process.address()) && !to.equals(fan.process.address())) {
                arriveAfterNs.accept(Timing.MS / 10);
            } else if (random.nextInt(100) >= 15) {
                arriveAfterNs.accept(random.nextLong(40 * Timing.MS, 100 * Timing.MS));
            }
        });

        show.humTo(fan, 6000);
        fan.process.stepWallClock(-3_600_000);
        show.humTo(fan, 6000);

        assertThat(fan.playedNs()).isGreaterThan(7 * Timing.SECOND);
        assertThat(fan.frames).map(SimDevice.Heard::sequence).isSorted().doesNotHaveDuplicates();
        assertThat(fan.frames).allMatch(frame -> frame.atNs() - frame.captureNs() < Timing.MAX_AGE_NS);
    }

    @Test
    void aResumptionLetsANewClientInThoughItsTokenHasExpired() {
        show = new Show(5);
        long nowMs = show.cluster.wallMs();
        String token = show.cluster.token(new Claims("fan", Show.ROOM, Claims.Access.LISTENER, nowMs, nowMs + 5000));
        SimDevice earlier = show.player(token);
        show.cluster.world().runFor(130 * Timing.SECOND);
        earlier.process.kill();

        SimDevice later = show.player(token);
        show.cluster.world().runFor(5 * Timing.SECOND);
        assertThat(later.events).last().isEqualTo("ENDED TOKEN_EXPIRED");
        later.join(token, earlier.resumption);

        assertThat(show.humTo(later, 1000)).isLessThan(300);
    }

    @ParameterizedTest
    @EnumSource(names = {"OPEN", "NO_UDP"})
    void aClientThatHasLeftUsesNoNetworkUntilItJoinsAgain(SimDevice.Link link) {
        show = new Show(6);
        SimDevice fan = show.player(show.token("fan"));
        fan.link = link;
        show.humTo(fan, 1500);

        fan.call(Call.LEAVE);
        fan.datagramsSent = 0;
        assertThat(show.humTo(fan, 1500)).isEqualTo(1500);
        assertThat(fan.datagramsSent + fan.gateway.connections()).isZero();
        assertThat(fan.events).last().isEqualTo("ENDED LEFT");

        fan.join(show.token("fan"), "");
        assertThat(show.humTo(fan, 2000)).isLessThan(1500);
    }

    @Test
    void aPlayerThatChangesRoomsPlaysNothingMoreOfTheOldOne() {
        show = new Show(7);
        show.cluster.ok(new Write.CreateRoom("quiet"));
        SimDevice fan = show.player(show.token("fan"));
        assertThat(show.humTo(fan, 1500)).isLessThan(1000);
        fan.events.clear();

        fan.join(show.cluster.token("fan", "quiet", Claims.Access.LISTENER), "");

        assertThat(show.humTo(fan, 1000)).isEqualTo(1000);
        assertThat(fan.events)
                .startsWith("JOINING NONE")
                .contains("LISTENING NONE")
                .doesNotContain("ENDED LEFT");
    }

    @Test
    void aRefusedJoinLeavesThePlayerInItsRoom() {
        show = new Show(15);
        SimDevice fan = show.player(show.token("fan"));
        show.humTo(fan, 1500);
        fan.events.clear();
        byte[] claims = "{\"room\":\"other\",\"role\":\"speaker\",\"sub\":\"ann \"}".getBytes(UTF_8);

        assertThat(fan.join("e30." + Base64.getUrlEncoder().encodeToString(claims) + ".x", ""))
                .isFalse();

        assertThat(show.humTo(fan, 1000)).isZero();
        assertThat(fan.events).isEmpty();
    }

    @Test
    void aPlayerLeavesOutItsOwnVoiceThoughItsTokenSpellsTheAccentsApart() {
        show = new Show(8);
        String token = show.cluster.token("zoe\u0308", "finale-e\u0301", Claims.Access.SPEAKER);
        assertThat(TokenRoom.participantOf(token)).hasSize(4);
        SimDevice own = show.player(token);

        assertThat(show.humTo(own, 2000)).isEqualTo(2000);
        assertThat(own.frames).hasSizeGreaterThan(50);
    }

    @Test
    void aPlayerOnAStageHearsTheOtherVoicesAndNotItsOwn() {
        show = new Show(11);
        show.cluster.ok(new Write.SetStage(
                Show.ROOM, List.of(new StageVoice("zoë", 0, false), new StageVoice("bo", 0, false))));
        String token = show.cluster.token("bo", Show.ROOM, Claims.Access.SPEAKER);
        SimDevice microphone = show.device(Role.SPEAKER, show.url(List.of()));
        microphone.join(token, "");
        SimDevice player = show.player(token);
        show.humming = List.of(microphone);
        assertThat(show.humTo(player, 3000)).isEqualTo(3000);
        assertThat(player.events).contains("TALKING bo");

        show.humming = List.of(microphone, show.caster);

        assertThat(show.humTo(player, 2000)).isLessThan(500);
    }

    @Test
    void aPlayerHearsTheOtherVoicesOfAStageThatBeginsAfterItsTokenHasExpired() {
        show = new Show(16);
        String token = briefToken("bo");
        SimDevice microphone = show.device(Role.SPEAKER, show.url(List.of()));
        microphone.join(token, "");
        SimDevice player = show.player(token);
        show.cluster.world().runFor(12 * Timing.SECOND);

        show.cluster.ok(new Write.SetStage(
                Show.ROOM, List.of(new StageVoice("zoë", 0, false), new StageVoice("bo", 0, false))));
        show.humming = List.of(microphone, show.caster);
        show.humTo(player, 3000);

        assertThat(show.humTo(player, 2000)).isLessThan(500);
    }

    @Test
    void aReplacedSpeakerThatRenewsItsTokenLeavesTheAirToItsSuccessor() {
        show = new Show(17);
        SimDevice phone = show.device(Role.SPEAKER, show.url(List.of()));

        SimDevice laptop =
                renewAfterAnAbsence(() -> phone.join(show.cluster.token("bo", Show.ROOM, Claims.Access.SPEAKER), ""));

        assertThat(laptop.events).containsExactly("JOINING NONE", "ENDED REPLACED");
        assertThat(phone.events).noneMatch(event -> event.startsWith("ENDED"));
    }

    @ParameterizedTest
    @CsvSource({"zoë, FLOOR 0", "bo, FLOOR [1-9].*"})
    void aSpeakerThatRenewsItsTokenIsToldWhetherItStillHasTheFloor(String holder, String told) {
        show = new Show(18);

        SimDevice laptop = renewAfterAnAbsence(() -> show.cluster.ok(new Write.GrantFloor(Show.ROOM, holder)));

        assertThat(laptop.events)
                .filteredOn(event -> event.startsWith("FLOOR"))
                .last()
                .asString()
                .matches(told);
    }

    /** Bo has the floor, and stands still until his token and his pass have expired. */
    private SimDevice renewAfterAnAbsence(Runnable meanwhile) {
        show.caster.call(Call.LEAVE);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "bo"));
        SimDevice laptop = show.device(Role.SPEAKER, show.url(List.of()));
        laptop.join(briefToken("bo"), "");
        show.cluster.world().runFor(3 * Timing.SECOND);
        assertThat(laptop.events).anyMatch(event -> event.startsWith("FLOOR"));
        laptop.process.pause();
        show.cluster.world().runFor(305 * Timing.SECOND);
        meanwhile.run();
        show.cluster.world().runFor(5 * Timing.SECOND);
        laptop.process.resume();
        show.cluster.world().runFor(4 * Timing.SECOND);
        assertThat(laptop.events).last().isEqualTo("ENDED TOKEN_EXPIRED");
        laptop.events.clear();
        laptop.join(briefToken("bo"), "");
        show.cluster.world().runFor(4 * Timing.SECOND);
        return laptop;
    }

    /** A speaker's, which the relay takes for ten more seconds. */
    private String briefToken(String participant) {
        long nowMs = show.cluster.wallMs();
        return show.cluster.token(
                new Claims(participant, Show.ROOM, Claims.Access.SPEAKER, nowMs - 60_000, nowMs - 50_000));
    }

    @Test
    void aPlayerPlaysNothingThatWaitedThroughItsSleep() {
        show = new Show(19);
        SimDevice fan = show.player(show.token("fan"));
        show.humTo(fan, 2000);

        fan.process.sleep(5 * Timing.SECOND);
        show.cluster.world().runFor(5 * Timing.SECOND + Timing.MS);

        for (int i = 0; i < 10; i++) {
            assertThat(fan.read()).containsOnly(0);
        }
    }

    @Test
    void aSpeakerThatMutesBetweenWordsHasEachHeardAtOnce() {
        show = new Show(20);
        SimDevice fan = show.player(show.token("fan"));
        show.cluster.world().runFor(2 * Timing.SECOND);
        Random random = new Random(20);

        for (int word = 0; word < 20; word++) {
            show.humTo(fan, 240);
            show.cluster.world().runFor(random.nextLong(200, 400) * Timing.MS);
        }

        assertThat(fan.frames).hasSize(20 * 12).allMatch(frame -> frame.atNs() - frame.captureNs() < 60 * Timing.MS);
    }

    @ParameterizedTest
    @CsvSource({"true, 5", "true, 250", "false, 3", "false, 5", "false, 19", "false, 250"})
    void aSpeakerThatHasStoodStillSendsNoOldBacklog(boolean wholeProcess, int blocks) {
        show = new Show(21);
        SimDevice fan = show.player(show.token("fan"));
        show.humTo(fan, 2000);
        if (wholeProcess) {
            show.caster.process.pause();
        }
        show.cluster.world().runFor(4900 * Timing.MS);
        show.caster.process.resume();
        show.cluster.world().runFor(100 * Timing.MS);
        fan.frames.clear();

        for (int i = 0; i < blocks; i++) {
            show.caster.call(Call.WRITE, new byte[1920]);
        }
        show.cluster.world().runFor(20 * Timing.MS);
        show.humTo(fan, 1000);

        assertThat(fan.frames).as("the frames after the stall").hasSizeBetween(49, blocks < 250 ? 50 : 70);
    }

    /** It writes just what one that has muted would. */
    @Test
    @KnownIssue("the frames after the stall")
    void norDoesOneWhoseCaptureThreadAloneStoodStillWithOneBlock() {
        aSpeakerThatHasStoodStillSendsNoOldBacklog(false, 1);
    }

    /** Its capture thread alone stands still, and then writes what its device has kept, and a word that it has held back. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5, 250})
    void aSpeakerThatGivesCaptureTimesSendsAllFreshSoundAndNoOld(int kept) {
        show = new Show(21);
        SimDevice fan = show.player(show.token("fan"));
        show.cluster.world().runFor(2 * Timing.SECOND);
        long stalledNs = show.caster.process.nowNs();
        show.cluster.world().runFor(6 * Timing.SECOND);
        long nowNs = show.caster.process.nowNs();

        for (int i = 0; i < kept; i++) {
            show.caster.call(Call.WRITE_AT, new byte[1920], stalledNs + i * 20L * Timing.MS);
        }
        for (int i = 9; i >= 0; i--) {
            show.caster.call(Call.WRITE_AT, new byte[1920], nowNs - i * 20L * Timing.MS);
        }
        show.cluster.world().runFor(Timing.SECOND);

        assertThat(fan.frames).hasSize(10);
    }

    @Test
    void aSpeakerWhoseShortWordsBeginWithOneBlockMoreLosesNothing() {
        show = new Show(23);
        SimDevice fan = show.player(show.token("fan"));
        show.humTo(fan, 2000);
        fan.frames.clear();

        for (int word = 0; word < 10; word++) {
            show.cluster.world().runFor(300 * Timing.MS);
            show.caster.call(Call.WRITE, new byte[1920]);
            show.humTo(fan, 80);
        }

        assertThat(fan.frames).hasSize(10 * 5);
    }

    /** Its words begin and end anywhere in a burst. */
    @Test
    void aSpeakerWhoseDeviceGivesBurstsLosesNothingByMuting() {
        show = new Show(22);
        SimDevice fan = show.player(show.token("fan"));
        show.cluster.world().runFor(2 * Timing.SECOND);
        Random random = new Random(22);
        int written = 0;

        for (int word = 0; word < 10; word++) {
            for (int blocks : List.of(random.nextInt(1, 6), 5, 5, random.nextInt(1, 6))) {
                for (int i = 0; i < blocks; i++, written++) {
                    show.caster.call(Call.WRITE, new byte[1920]);
                }
                show.cluster.world().runFor(100 * Timing.MS);
            }
            show.cluster.world().runFor(random.nextLong(2, 8) * 100 * Timing.MS);
        }

        assertThat(fan.frames).hasSize(written);
    }

    @Test
    void aPlayerShowsItsTokenToNoNodeThatItsUrlRevokes() {
        show = new Show(9);
        List<byte[]> keys = show.cluster.nodes(com.stagecast.relay.protocol.wire.Role.VOICE).stream()
                .map(node -> node.context().identity().certificate().publicKey())
                .toList();
        SimDevice wary = show.device(Role.PLAYER, show.url(keys));
        SimDevice waryOfOthers = show.device(Role.PLAYER, show.url(List.of(new byte[32])));

        wary.join(show.token("fan"), "");
        waryOfOthers.join(show.token("friend"), "");

        assertThat(show.humTo(waryOfOthers, 3000)).isLessThan(1000);
        assertThat(wary.server).isEmpty();
        assertThat(wary.frames).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"OPEN, IOS UDP", "NO_UDP, IOS TUNNEL"})
    void aPlayersQualityReportsNameItsPlatformAndItsTransport(SimDevice.Link link, String named) {
        show = new Show(13);
        SimDevice fan = show.player(show.token("fan"));
        fan.link = link;

        show.humTo(fan, 3000);
        show.cluster.world().runFor(30 * Timing.SECOND);

        assertThat(show.cluster.ok(new Read.GetQuality(Show.ROOM)).clients())
                .map(each -> each.platform() + " " + each.transport())
                .containsExactly(named);
    }

    @Test
    void bothSpeakersOfACuedHandOffAreToldWhenItIsDue() {
        show = new Show(14);
        SimDevice next = show.device(Role.SPEAKER, show.url(List.of()));
        next.join(show.cluster.token("bo", Show.ROOM, Claims.Access.SPEAKER), "");
        show.cluster.world().runFor(2 * Timing.SECOND);

        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "bo", Write.ANY_GRANT, 3000));
        show.cluster.world().runFor(Timing.SECOND);

        assertThat(show.caster.events).contains("CUE LOSES_FLOOR in 3 s");
        assertThat(next.events).contains("CUE GAINS_FLOOR in 3 s");
    }

    @Test
    void aGatewayThatTlsRefusesIsReportedOnce() {
        show = new Show(10);
        SimDevice fan = show.player(show.token("fan"));
        fan.link = SimDevice.Link.NO_UDP;
        fan.gateway.distrust = "certificate has expired";

        show.cluster.world().runFor(10 * Timing.SECOND);

        assertThat(fan.events)
                .filteredOn(event -> event.startsWith("WARNING"))
                .singleElement()
                .asString()
                .endsWith("certificate has expired");
    }
}
