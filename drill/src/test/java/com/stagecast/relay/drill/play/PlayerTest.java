package com.stagecast.relay.drill.play;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.judge.Judge;
import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.judge.Verdict;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.report.Reports;
import com.stagecast.relay.drill.rig.Rig;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.testing.RealTime;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole drills in the simulation. */
class PlayerTest {
    private static final String SMALL = """
            name = "<b>small</b>"
            speaker_link = "near"
            listener_links = { near = 1 }
            link.near = { rtt_ms = [4, 20] }
            scale = { run_s = 12, cells = 2, voice_servers_per_cell = 2, seats_per_server = 30 }
            pass = { gap_ms = 500, rejoin_s = 5 }
            [[rooms]]
            id = "match"
            listeners = 40
            """;

    @Test
    void theSameSeedGivesTheSameReportWithEveryKeyAndNoMarkup(@TempDir Path dir) throws IOException {
        String toml = SMALL + "speakers = 3\nturn_s = 2\ncontested = 0.5\nstraight_back = 0.5\n"
                + fault("crash", "voice", "busiest");
        Report report = play(toml);
        assertThat(report.problems()).isEmpty();
        assertThat(report.value(Key.HANDOFF_P99_MS)).isPositive();
        assertThat(report).isEqualTo(play(toml));

        Reports.writeJson(report, dir.resolve("report.json"));
        Reports.writeHtml(report, dir.resolve("plot.html"));
        JsonNode json = new ObjectMapper().readTree(dir.resolve("report.json").toFile());
        assertThat(Key.values()).allMatch(key -> json.has(key.word()));
        assertThat(json.get("verdict").asText()).isEqualTo("passed");
        assertThat(json.get("listeners_with_own_datagrams").asInt()).isEqualTo(40);
        assertThat(Files.readString(dir.resolve("plot.html")))
                .contains("&lt;b&gt;small", "crash voice (busiest)")
                .doesNotContain("<b>", "http");
    }

    @Test
    @Slow
    void theAuditsSampleCountsThoseWhoArriveInEventsAndFollowsAStatedRate() {
        String push = SMALL.replace("seats_per_server = 30", "seats_per_server = 200")
                + "[[events]]\nat_s = 0.5\nover_s = 1\ndo = 'arrive'\nroom = 'match'\nlisteners = 360\n";

        // Each of the sample is read as it joins, every 2 s, and at the end.
        assertThat(play(push).details().get("assignments_checked")).isBetween(20 * 6.0, 50 * 8.0);
        assertThat(play("look_ups_per_s = 100\n" + push).details().get("assignments_checked"))
                .isBetween(170 * 6.0, 230 * 8.0);
    }

    @Test
    @RealTime // only for its threads
    void onIslandsTooTheSameSeedGivesTheSameReport() {
        Scenario scenario = Scenario.parse(
                SMALL + "count = 4\nspeakers = 2\nturn_s = 2\n" + fault("crash", "broker", "most_rooms"));
        Supplier<Report> play = () -> Judge.judge(
                scenario, List.of(Player.play(scenario, SimRig.onIslands(scenario.scale(), scenario.seed()))), 0);

        Report report = play.get();

        assertThat(report.problems()).isEmpty();
        assertThat(report.value(Key.HANDOFF_P99_MS)).isPositive();
        assertThat(report).isEqualTo(play.get());
    }

    @Test
    @Slow
    void givesTheSilenceAtAHandOffWhoseHolderStopsOrTalksOn() {
        String turns = SMALL + "speakers = 2\nturn_s = 3\n";
        assertThat(play(turns).value(Key.HANDOFF_GAP_MS)).isBetween(400.0, 520.0);

        String talksOn = turns + "holder_talks_on = true\n";
        String capped = fault("cap", "broker", "carrying:match") + "kbit_s = 50\nhandoff_after_ms = -8";
        Report report = play(talksOn + capped);
        assertThat(report.value(Key.HANDOFF_GAP_MS)).isBetween(40.0, 200.0);
        assertThat(report.value(Key.FENCED_FRAMES)).isZero();

        String bothPaused = fault("pause", "broker", "all") + "handoff_after_ms = -2";
        assertThat(play(talksOn + bothPaused).value(Key.HANDOFF_GAP_MS)).isGreaterThan(2500);
    }

    @Test
    @Slow
    void aLostRegionTakesAllItsNodesAndOnlyItsOwnGroupsListeners() {
        String regions = SMALL.replace("cells = 2,", "cells = 3, regions = ['eu', 'us', 'asia'], region_rtt_ms = 40,");
        Scenario scenario =
                Scenario.parse(regions + "region = 'us'\ntier = 'main'\n" + fault("crash", "region", "busiest"));
        try (SimRig rig = new SimRig(scenario.scale(), scenario.seed())) {
            Incident loss = Player.play(scenario, rig).incidents().getFirst();

            assertThat(loss.failedCells()).containsExactly("cell-2");
            assertThat(loss.noControl()).isFalse();
            assertThat(loss.victims())
                    .containsExactlyInAnyOrderElementsOf(rig.nodes().stream()
                            .filter(node -> node.region().equals("us"))
                            .map(Node::name)
                            .toList());
        }
    }

    @Test
    void chargesTheRelayWithAGapWhenNoBrokerTakesTheSpeakersFrames() {
        Report report = play(SMALL + fault("crash", "broker", "all"));
        assertThat(report.verdict()).isEqualTo(Verdict.FAILED);
        assertThat(report.value(Key.GAP_MS)).isGreaterThan(3000);
        assertThat(report.value(Key.FRAMES_LOST_IN_FAULTS)).isGreaterThan(40 * 150);
    }

    @Test
    void countsNoEvictionOfListenersWhoKeptTheirSeatsWhileNoCellHadAFeed() {
        Report report = play(SMALL + fault("crash", "broker", "all"));

        assertThat(report.value(Key.SEATED_EVICTED)).isZero();
    }

    @Test
    void notesTheEvictionOfEachListenerWhoseServerIsLostWhileNoCellHasAFeed() {
        // A listener gives up a silent server after 7 s, and from then on each refusal finds it with no seat.
        Scenario scenario = Scenario.parse(SMALL.replace("run_s = 12", "run_s = 17")
                + fault("crash", "broker", "all").replace("for_s = 3", "for_s = 13")
                + fault("crash", "voice", "all").replace("at_s = 3", "at_s = 5"));
        try (Rig rig = new SimRig(scenario.scale(), scenario.seed())) {
            List<Tally.Move> evictions = Player.play(scenario, rig).tally().moves.values().stream()
                    .filter(Tally.Move::evicted)
                    .toList();

            assertThat(evictions).allMatch(move -> move.atNs() >= 5 * Timing.SECOND);
            assertThat(evictions.stream().mapToLong(Tally.Move::listeners).sum())
                    .isEqualTo(40);
        }
    }

    @Test
    void doesNotChargeTheRelayWithASpeakerWhoCrashed() {
        Report report = play(SMALL + fault("crash", "speaker", "carrying:match"));
        assertThat(report.problems()).isEmpty();
        assertThat(report.value(Key.FRAMES_LOST_IN_FAULTS)).isZero();
        assertThat(report.value(Key.DELIVERIES)).isBetween(40 * 50 * 8.0, 40 * 50 * 9.0);
    }

    @Test
    void aSpeakerWhoWakesWithOldFramesOrAWrongClockBreaksNothing() {
        Report woken = play(SMALL + fault("pause", "speaker", "carrying:match"));
        assertThat(woken.problems()).isEmpty();
        Report stepped = play(SMALL + fault("clock_step", "speaker", "carrying:match") + "by_ms = 3600000");
        assertThat(stepped.problems()).isEmpty();
        assertThat(stepped.value(Key.DELIVERIES) - woken.value(Key.DELIVERIES)).isGreaterThan(40 * 50 * 2.5);
    }

    @Test
    void timesARejoinAndTheSendingToTheAddressesLeftBehind() {
        Report report = play(SMALL + "[[events]]\nat_s = 2\ndo = 'rejoin'\ncell = 2\nrejoin_s = 0.001");
        assertThat(report.value(Key.REJOIN_S)).isPositive();
        assertThat(report.value(Key.STALE_SEND_S)).isPositive();
        assertThat(report.problems()).singleElement().asString().startsWith("rejoin_s of event 1");
    }

    @Test
    void timesTheSendingOfEvenTheSmallestFramesToADeadServer() {
        String tiny = "talk = 'tiny'\n[talk.tiny]\nframe_bytes = 8\n";
        Report report = play(SMALL + tiny + fault("vanish", "voice", "busiest"));
        assertThat(report.value(Key.STALE_SEND_S)).isGreaterThan(2);
    }

    @Test
    void replacesRoomsAndListenersThatEnd() {
        Report report =
                play(SMALL + "count = 5\nzipf = 1\nstay_s = [1, 4]\nroom_life_s = [2, 5]\nsame_name_race = 0.5");
        assertThat(report.problems()).isEmpty();
        assertThat(report.value(Key.DELIVERED)).isEqualTo(1);
        assertThat(report.value(Key.DELIVERIES)).isGreaterThan(40 * 50 * 10);
    }

    @Test
    void anAddedCellServesListeners() {
        Report report = play(SMALL + "[[events]]\nat_s = 2\ndo = 'add_cell'\nserving_within_s = 5");
        assertThat(report.problems()).isEmpty();
        assertThat(report.details().get("new_cell_serving_s")).isPositive();
    }

    @Test
    void voidsARunWithAFaultThatItCannotProduce() {
        assertThat(play(SMALL + fault("disk_loss", "speaker", "random")).verdict())
                .isEqualTo(Verdict.VOID);
    }

    @Test
    void filesTheGapOfAFarListenersNewAddressUnderItsOwnKey() {
        Report report = play("address_change_every_s = 60\n"
                + SMALL.replace("[4, 20]", "180").replace("speaker_link = \"near\"", ""));
        assertThat(report.value(Key.ADDRESS_CHANGE_GAP_MS)).isGreaterThan(180);
        assertThat(report.value(Key.GAP_MS)).isLessThan(180);
    }

    @Test
    void owesNoListingToAListenerTooFarToHearWhoseServerIsGone() {
        Report report = play(SMALL.replace("[4, 20]", "500")
                        .replace("speaker_link = \"near\"", "")
                        .replace("run_s = 12, cells = 2", "run_s = 22, cells = 1")
                + "[[faults]]\nat_s = 5\ndo = 'vanish'\nrole = 'voice'\npick = 'busiest'");
        assertThat(report.details().get("assignments_checked")).isPositive();
        assertThat(report.value(Key.LOST_ACKS)).isZero();
        assertThat(report.verdict()).isEqualTo(Verdict.FAILED);
    }

    @Test
    @Slow
    void givesTheShareThatStandbysSentAndWhatALossyLinkConcealed() {
        Report calm = play(SMALL);
        assertThat(calm.value(Key.STANDBY_SHARE)).isLessThan(0.01);
        assertThat(calm.value(Key.CONCEALED_MS)).isZero();

        Report crashed = play(SMALL + fault("crash", "voice", "busiest"));
        assertThat(crashed.value(Key.STANDBY_SHARE))
                .isGreaterThan(calm.value(Key.STANDBY_SHARE))
                .isLessThan(0.25);

        Report lossy = play(
                SMALL.replace("[4, 20]", "150, loss = 0.05, burst_ms = 200").replace("speaker_link = \"near\"", ""));
        assertThat(lossy.value(Key.CONCEALED_MS)).isGreaterThan(200);
        assertThat(lossy.value(Key.OWN_LINK_MS)).isBetween(200.0, lossy.value(Key.GAP_MS_AS_HEARD));
    }

    @Test
    void aMachineTakesAllOfItsVoiceServersWithIt() {
        Report report = play(SMALL.replace(
                        "cells = 2, voice_servers_per_cell = 2",
                        "cells = 1, voice_servers_per_cell = 4, machines = [2, 2]")
                + fault("vanish", "machine", "busiest"));
        assertThat(report.incidents().getFirst().incident().victims())
                .filteredOn(name -> name.contains("voice"))
                .hasSize(2);
    }

    @Test
    void aServerBundlesAsTheScenarioSaysOrAsItsSimulatedCoreNeeds() {
        UnaryOperator<String> one = key -> SMALL.replace(
                "cells = 2, voice_servers_per_cell = 2, seats_per_server = 30",
                "cells = 1, voice_servers_per_cell = 1, seats_per_server = 40, " + key);
        assertThat(play(one.apply("frames_per_datagram = 3")).value(Key.FRAMES_PER_DATAGRAM))
                .isBetween(2.8, 3.1);
        assertThat(play(one.apply("datagram_cost_us = 50")).value(Key.FRAMES_PER_DATAGRAM))
                .isLessThan(1.1);
        assertThat(play(one.apply("datagram_cost_us = 600")).value(Key.FRAMES_PER_DATAGRAM))
                .isGreaterThan(1.5);
    }

    @Test
    void aThrottleLetsNoMoreThroughThanItsRate() {
        Report report =
                play(SMALL + "[[events]]\nat_s = 2\nover_s = 8\ndo = 'throttle'\nmbit_s = 0.64\nqueue_ms = 100");
        // The bare frames of 40 listeners are twice that.
        assertThat(report.value(Key.DELIVERED_UNDER_OVERLOAD)).isStrictlyBetween(0.0, 0.5);
    }

    private static String fault(String kind, String role, String pick) {
        return "[[faults]]\nat_s = 3\nfor_s = 3\ndo = '%s'\nrole = '%s'\npick = '%s'\n".formatted(kind, role, pick);
    }

    private static Report play(String toml) {
        Scenario scenario = Scenario.parse(toml);
        try (Rig rig = new SimRig(scenario.scale(), scenario.seed())) {
            return Judge.judge(scenario, List.of(Player.play(scenario, rig)), 0);
        }
    }
}
