package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomQuality;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.player.sound.SoundStats;
import com.stagecast.relay.protocol.listen.QualityReport.Platform;
import com.stagecast.relay.protocol.listen.QualityReport.Transport;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.testing.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the API says that listeners have got, beside what their links really were. */
class QualityTest {
    @Test
    void aRoomsQualityShowsItsNearAndFarListenersAndTheirClients() {
        Show show = new Show(1, 3, 1);
        show.seat(30, 20);
        show.seat(10, 200).forEach(phone -> phone.machine.setHost(Platform.ANDROID, _ -> true));
        show.run(40_000);

        RoomQuality quality = quality(show);

        assertThat(quality.answeredPercent()).isEqualTo(100);
        assertThat(quality.poorPercent()).isZero();
        assertThat(quality.silentCells()).isEmpty();
        assertThat(spread(quality, "concealed_permille").p99()).isZero();
        assertThat(spread(quality, "gap_ms").p50()).isLessThanOrEqualTo(50);
        assertThat(spread(quality, "delay_ms").p50()).isLessThanOrEqualTo(50);
        assertThat(spread(quality, "delay_ms").p90()).isBetween(100, 250);
        assertThat(spread(quality, "join_ms").p50()).isLessThanOrEqualTo(300);
        assertThat(spread(quality, "join_ms").p90()).isBetween(500, 1500);
        assertThat(quality.clients())
                .extracting(RoomQuality.OfClient::platform, RoomQuality.OfClient::transport)
                .containsExactly(tuple(Platform.JVM, Transport.UDP), tuple(Platform.ANDROID, Transport.TUNNEL));
        assertThat(quality.clients().getLast().sharePercent()).isCloseTo(25, within(7.0));
    }

    @Test
    void aSmallCellOfBadLinksCountsByItsListenersThoughTheyAreAskedMoreOften() {
        Show show = new Show(2, 1, 2);
        show.seat(270, 20);
        for (int i = 0; i < 30; i++) {
            show.phone(show.token("train" + i), ListenerOptions.DEFAULT.preferring(show.cell(1)), 20);
        }
        show.run(3000);
        List<Phone> onTrain = show.phones.subList(270, 300);
        for (int tunnel = 0; tunnel < 10; tunnel++) {
            cutOff(show, onTrain, 900);
            show.run(3100);
        }

        RoomQuality quality = quality(show);

        assertThat(quality.poorPercent()).isCloseTo(10, within(3.0));
        assertThat(quality.cells().getFirst().reports()).as("ten a second").isBetween(300L, 460L);
        assertThat(quality.cells().getLast().poorPercent()).isGreaterThan(80);
        assertThat(show.count("listening_seconds_total:poor")).isBetween(900L, 1400L);
    }

    @Test
    void aServerWithManyRoomsAsksFiftyListenersASecondAndSomeOfEachRoom() {
        Show show = new Show(Scale.of(1, 1, 1000), 3);
        for (int room = 0; room < 10; room++) {
            show.cluster.ok(new Write.CreateRoom("side" + room));
            for (int i = 0; i < (room == 0 ? 4 : 75); i++) {
                String token = show.cluster.token("fan" + i, "side" + room, Claims.Access.LISTENER);
                show.phone(token, ListenerOptions.DEFAULT, 20);
            }
        }
        show.run(70_000);

        long reports = 0;
        for (int room = 0; room < 10; room++) {
            RoomQuality quality = show.cluster.ok(new Read.GetQuality("side" + room));
            assertThat(quality.reports()).isGreaterThan(10);
            assertThat(quality.measures())
                    .as("of a silent room")
                    .extracting(RoomQuality.Spread::measure)
                    .containsExactly("join_ms");
            reports += quality.reports();
        }
        assertThat(reports).isBetween(40 * 60L, 50 * 60L);
    }

    @Test
    void anOutageIsForgottenAfterAMinuteOrSo() {
        Show show = new Show(1, 3, 4);
        cutOff(show, show.seat(10, 20), 1500);
        show.run(10_000);
        assertThat(spread(quality(show), "gap_ms").p90()).isEqualTo(2000);

        show.run(62_000);

        assertThat(quality(show).poorPercent()).isZero();
    }

    @Test
    void aLostSpeakerShowsInTheRoomsQualityButNotInTheAlertsCounter() {
        Show show = new Show(1, 3, 5);
        show.seat(10, 20);

        show.casterProcess.kill();
        show.run(20_000);

        assertThat(quality(show).poorPercent()).isGreaterThan(50);
        assertThat(show.count("listening_seconds_total:poor")).isZero();
    }

    @Test
    void aCellWithAPausedServerGivesTheOthersReportsAndIsMarked() {
        Show show = new Show(1, 5, 6);
        show.seat(40, 20);
        show.run(10_000);

        show.nodes(Role.VOICE, 0).getLast().process().pause();
        RoomQuality quality = quality(show);

        assertThat(quality.reports()).isPositive();
        assertThat(quality.silentCells()).containsExactly(show.cell(0));
    }

    @Test
    void aDiagnosisEndsWithTheListenersOwnLinkAndAddsNothingToTheRoomsFigures() {
        Show show = new Show(1, 3, 7);
        List<Phone> phones = show.seat(2, 120);
        cutOff(show, phones.subList(1, 2), 1000);
        show.run(4200);

        assertThat(link(show, "fan0").ok()).isTrue();
        assertThat(link(show, "fan0").detail()).contains("jvm, by udp", "round trip of 12", "lost 0.0%");
        assertThat(link(show, "fan1").ok()).isFalse();
        for (int i = 0; i < 20; i++) {
            link(show, "fan0");
            link(show, "fan1");
            show.run(3000);
        }
        assertThat(quality(show).reports())
                .as("two listeners, each asked every 10 s")
                .isBetween(9L, 15L);
    }

    @Test
    void nobodyIsAskedDuringARushAndItsJoinsShowAfterwards() {
        Show show = new Show(1, 1, 8);
        VoiceServer server = show.nodes(Role.VOICE, 0).getFirst().machine(VoiceServer.class);
        for (int wave = 0; wave < 5; wave++) {
            server.pace().onRushInCell();
            show.seat(10, 20);
        }
        assertThat(quality(show).reports()).isZero();

        show.run(15_000);

        assertThat(spread(quality(show), "join_ms").p50()).isBetween(100, 500);
    }

    @Test
    void whatAPlayerConcealedInAnEarlierRoomIsNotReported() {
        Show show = new Show(1, 1, 9);
        Phone phone = show.phone(show.token("fan"), ListenerOptions.DEFAULT, 20);
        phone.sound = () -> new SoundStats(phone.played * 20 * Timing.MS, 0, 5 * Timing.SECOND, 90 * Timing.MS);

        show.run(2000);

        assertThat(link(show, "fan").detail()).contains("concealed 0.0%", "delay is 90 ms");
    }

    @Test
    @KnownIssue("the link of a listener that has just gone")
    void aSecondDiagnosisDoesNotRepeatTheReportOfAListenerThatHasGone() {
        Show show = new Show(1, 1, 9);
        Phone phone = show.phone(show.token("fan"), ListenerOptions.DEFAULT, 20);
        show.run(2000);
        link(show, "fan");

        phone.offline = true;
        show.run(1000);

        assertThat(show.cluster.ok(new Read.Diagnose(Show.ROOM, "fan")).findings())
                .as("the link of a listener that has just gone")
                .noneMatch(finding -> finding.step().equals("link"));
    }

    private static Read.Finding link(Show show, String participant) {
        Read.Finding last = show.cluster
                .ok(new Read.Diagnose(Show.ROOM, participant))
                .findings()
                .getLast();
        assertThat(last.step()).isEqualTo("link");
        return last;
    }

    private static void cutOff(Show show, List<Phone> phones, long ms) {
        phones.forEach(phone -> phone.offline = true);
        show.run(ms);
        phones.forEach(phone -> phone.offline = false);
    }

    private static RoomQuality quality(Show show) {
        return show.cluster.ok(new Read.GetQuality(Show.ROOM));
    }

    private static RoomQuality.Spread spread(RoomQuality quality, String measure) {
        return quality.measures().stream()
                .filter(each -> each.measure().equals(measure))
                .findFirst()
                .orElseThrow();
    }
}
