package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.judge.Judge;
import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.play.Player;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A server's stall costs the browser client a takeover and a hand-back, and no new connection. */
@Slow
class StalledServersTest {
    private static final int BROWSERS = 40;

    private static final String CELL = """
            name = "stalls"
            listener_clients = { webrtc = 1 }
            scale = { run_s = 20, cells = 1, voice_servers_per_cell = 3, seats_per_server = 100 }
            pass = { gap_ms = 500 }
            talk.caster = { spurt_s = [0.3, 0.6], pause_s = [1, 2], silence = "dtx" }
            [[rooms]]
            id = "final"
            listeners = %d
            curve = [[0, 0], [1, 1]]
            talk = "caster"
            """.formatted(BROWSERS);

    @Test
    void noBrowserConnectsAgainOnMachinesWhoseTimeIsStolen() throws IOException {
        Report report = play(Files.readString(Path.of("../scenarios/browsers-on-slow-machines.toml")));

        assertThat(report.problems()).isEmpty();
        assertThat(report.counters().get("voice.whep_takeovers_total")).isGreaterThan(100);
        assertThat(report.counters().get("voice.dtls_handshakes_total")).isEqualTo(200);
    }

    @Test
    void norIfItsServerOrItsStandbyStandsStillForASecondWhileNobodySpeaks() {
        Report report = play(CELL + fault("pause", 4, 1) + fault("pause", 8, 1) + fault("pause", 12, 1.2));

        assertThat(report.problems()).isEmpty();
        assertThat(report.counters().get("voice.whep_takeovers_total")).isPositive();
        assertThat(report.counters().get("voice.dtls_handshakes_total")).isEqualTo(BROWSERS);
    }

    @Test
    void norDoesAListenerOnWebSocketDialAnotherStandbyForAStallOfHalfASecond() {
        String cell = CELL.replace("webrtc", "websocket");
        Report calm = play(cell);
        Report report = play(cell + fault("pause", 6, 0.5) + fault("pause", 10.3, 0.5) + fault("pause", 14.6, 0.5));

        assertThat(report.problems()).isEmpty();
        assertThat(report.counters().get("voice.socket_standbys_named_total"))
                .isEqualTo(calm.counters().get("voice.socket_standbys_named_total"))
                .isGreaterThanOrEqualTo(BROWSERS);
    }

    /** So the second loss finds a standby for everybody. */
    @Test
    void thoseWhoseServerOrStandbyHasDiedHaveAnotherWithinFourSeconds() {
        Report report = play(CELL + fault("crash", 4, 15) + fault("crash", 8, 11));

        assertThat(report.problems()).isEmpty();
        assertThat(report.counters().get("voice.whep_asked_to_move_total")).isPositive();
    }

    @Test
    @KnownIssue("gap_ms is 4")
    void andTheirMoveIsUnheardEvenIfTheFloorHasChangedSince() {
        String twoSpeakers =
                CELL.replace("gap_ms = 500", "gap_ms = 250").replace("talk = \"caster\"", "speakers = 2\nturn_s = 100");

        assertThat(play(twoSpeakers + fault("crash", 4, 15) + "handoff_after_ms = 100")
                        .problems())
                .isEmpty();
    }

    private static String fault(String what, double atS, double forS) {
        return "[[faults]]\nat_s = %s\nfor_s = %s\ndo = '%s'\nrole = 'voice'\npick = 'busiest'\n"
                .formatted(atS, forS, what);
    }

    private static Report play(String toml) {
        Scenario scenario = Scenario.parse(toml);
        try (SimRig rig = new SimRig(scenario.scale(), scenario.seed())) {
            return Judge.judge(scenario, List.of(Player.play(scenario, rig)), 0);
        }
    }
}
