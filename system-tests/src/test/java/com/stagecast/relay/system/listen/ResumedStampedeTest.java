package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.Bottleneck;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A whole cell resumes at once, on servers that are half busy and a network that has little room beside the audio. */
@Slow
class ResumedStampedeTest {
    private static final int LISTENERS = 1200;

    /** At three frames a datagram. */
    private static final int AUDIO_DATAGRAMS_A_SECOND = LISTENERS * 50 / 3;

    private final Show show = new Show(Scale.of(1, 4, 480), 1);

    @ParameterizedTest
    @CsvSource({"2, false, 2000", "2, true, 3000", "1.4, false, 3000"})
    void doesNotKeepTheNetworkFullWithRequestsForHelp(double capacity, boolean directoryPauses, int withinMs) {
        List<Phone> before = new ArrayList<>(show.seat(LISTENERS / 2, 10));
        before.addAll(show.seat(LISTENERS / 2, 10));
        show.nodes(Role.VOICE, 0).forEach(server -> server.process().setDatagramCostNs(80_000));
        show.run(1500);
        show.bottleneck = Bottleneck.ofDatagrams(show.world, capacity * AUDIO_DATAGRAMS_A_SECOND, 1500);
        show.run(500);
        for (SimNode member : directoryPauses ? show.nodes(Role.DIRECTORY, 0) : List.<SimNode>of()) {
            member.process().pause();
            show.world.after(Timing.SECOND, member.process()::resume);
        }

        List<Phone> after = new ArrayList<>();
        for (Phone phone : before) {
            phone.process.kill();
            ListenerOptions options = ListenerOptions.DEFAULT.restoring(phone.machine.resumption());
            after.add(show.phone(show.token("fan" + after.size()), options, 10));
        }
        show.run(withinMs);

        assertThat(after.stream().filter(phone -> phone.played == 0).count()).isZero();
        show.run(1000);
        after.forEach(Phone::startCounting);
        show.run(2000);
        assertThat(after.stream().mapToLong(phone -> phone.sent).sum()).isLessThan(3L * LISTENERS);
    }

    @Test
    void aServerThatGoesMuteWhileItsListenersAreSettlingCostsThemUnderHalfASecond() {
        show.nodes(Role.VOICE, 0).forEach(server -> server.process().setWorkNs(5 * Timing.MS));
        for (int n = 0; n < 40; n++) {
            show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 90);
        }
        show.world.runUntil(() -> show.phones.stream().allMatch(phone -> phone.played > 0), 5 * Timing.SECOND);
        show.phones.forEach(Phone::startCounting);

        show.impose(show.serverOf(show.phones.getLast()), Show.MUTE);
        show.run(2000);

        assertThat(show.phones).allMatch(phone -> phone.played > 0);
        assertThat(show.worstGapMs()).isLessThan(500);
    }
}
