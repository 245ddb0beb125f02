package com.stagecast.relay.drill.play;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.judge.Judge;
import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.rig.Admin;
import com.stagecast.relay.drill.rig.Rig;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.testing.Slow;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SoundCheckTest {
    @Test
    @Slow
    void leavesNoSeatTakenAndAddsNothingToTheShowsFigures() {
        Scenario scenario = Scenario.parse("""
                name = "full house"
                scale = { run_s = 3, cells = 1, voice_servers_per_cell = 2, seats_per_server = 300 }
                rooms = [{ id = "match", listeners = 520, curve = [[0, 0], [1, 1]] }]
                """);
        SimRig simulated = new SimRig(scenario.scale(), 1);
        Rig asIfReal = (Rig) Proxy.newProxyInstance(
                Rig.class.getClassLoader(),
                new Class<?>[] {Rig.class},
                (_, method, arguments) ->
                        method.getName().equals("isRealTime") ? true : method.invoke(simulated, arguments));

        Report report = Judge.judge(scenario, List.of(Player.play(scenario, asIfReal)), 0);

        assertThat(report.problems()).isEmpty();
        assertThat(report.details().get("frames_in_sound_check")).isGreaterThan(50_000);
        assertThat(report.value(Key.LISTENERS_PEAK)).isEqualTo(520);
        assertThat(report.value(Key.DELIVERIES)).isLessThan(520 * 50 * 3);
        assertThat(report.counters().get("voice.joins_total")).isEqualTo(520);
        List<Object> answers = new ArrayList<>();
        simulated.admin().readRoom("sound~check", answers::add);
        simulated.runUntil(simulated.nowNs() + 1_000_000_000);
        assertThat(answers).containsExactly(new Admin.Answer.Done<>(null));
    }
}
