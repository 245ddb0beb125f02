package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Listeners who have waited in a queue, and have only just begun to hear. */
class DeferredStandbyTest {
    private final Show show = new Show(Scale.of(1, 3, 500), 1);

    @Test
    void theyLeaveTheServersTimeToTheQueueAndHaveTheirStandbysInTwoSeconds() {
        List<Phone> last = lastOfARush(20);

        show.run(1800);
        assertThat(last).allMatch(phone -> phone.machine.standby() != null);
    }

    @ParameterizedTest
    @CsvSource({"20, true", "20, false", "200, true", "200, false"})
    void losingTheirServerBeforeThatCostsThemUnderHalfASecond(int rttMs, boolean isKilled) {
        List<Phone> last = lastOfARush(rttMs);
        show.phones.forEach(Phone::startCounting);

        SimNode server = show.serverOf(last.getFirst());
        if (isKilled) {
            show.kill(server);
        } else {
            show.impose(server, Show.MUTE);
        }
        show.run(3000);

        assertThat(show.worstGapMs()).isLessThan(500);
    }

    @Test
    void thoseWhoseServerTurnsLateHaveTheirStandbysAtOnce() {
        List<Phone> last = lastOfARush(20);
        SimNode server = show.serverOf(last.getFirst());
        List<Phone> its = last.stream()
                .filter(phone -> show.serverOf(phone).equals(server))
                .toList();

        show.delayNs = (_, to) -> to.equals(server.process().address()) ? 80 * Timing.MS : Timing.MS / 10;
        show.run(500);

        assertThat(its).allMatch(phone -> phone.machine.standby() != null);
    }

    /** The servers are busy enough to bundle six frames for it. */
    private List<Phone> lastOfARush(int rttMs) {
        for (SimNode server : show.nodes(Role.VOICE, 0)) {
            server.process().setWorkNs(10 * Timing.MS);
            server.process().setLoad(0.5);
        }
        for (int n = 0; n < 120; n++) {
            show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, rttMs);
        }
        show.run(900 + 3 * rttMs);
        List<Phone> last =
                show.phones.stream().filter(phone -> phone.played == 0).toList();
        show.world.runUntil(() -> last.stream().allMatch(phone -> phone.played > 0), 5 * Timing.SECOND);
        show.run(200);
        List<Phone> without =
                last.stream().filter(phone -> phone.machine.standby() == null).toList();
        assertThat(without).hasSizeGreaterThan(last.size() / 2);
        assertThat(show.serverOf(without.getFirst()).counter("frames_per_datagram"))
                .isEqualTo(6);
        return without;
    }
}
