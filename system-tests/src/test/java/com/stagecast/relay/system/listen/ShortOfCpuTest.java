package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cell whose voice servers are left with a quarter of the CPU that their largest bundles need. */
class ShortOfCpuTest {
    private static final int LISTENERS_A_THREAD = 640;

    /** With eight frames in a datagram, the audio alone fills two thirds of a core. */
    private static final long SEND_NS = Timing.SECOND * 8 / 50 / LISTENERS_A_THREAD * 2 / 3;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    @Slow
    void aCellWithAQuarterOfItsCpuPlaysAFifthInEverySecondAndRecoversInTwo(int shards) {
        Show show = new Show(Scale.of(1, 3, 8000).with(new Servers(List.of(), 0, 0, shards)), shards);
        show.seat(3 * shards * LISTENERS_A_THREAD, 10);
        setCost(show, SEND_NS / 3);
        show.run(3000);
        setCost(show, SEND_NS);
        show.run(4000);
        assertThat(percentHeard(show, 3)).as("before").allMatch(percent -> percent >= 90);

        setCost(show, 4 * SEND_NS);
        List<Long> during = percentHeard(show, 15);
        setCost(show, SEND_NS);
        show.run(2000);
        List<Long> after = percentHeard(show, 5);

        assertThat(during).as("during").allMatch(percent -> percent >= 20);
        assertThat(after).as("after").allMatch(percent -> percent >= 90);
        assertThat(show.count("joins_total")).as("nobody had to join again").isEqualTo(show.phones.size());
    }

    /** On real sockets, reading and opening a datagram costs about a quarter of sending one. */
    private static void setCost(Show show, long sendNs) {
        show.cluster.nodes(Role.VOICE).forEach(server -> server.process().setDatagramCostsNs(sendNs, sendNs / 4));
    }

    private static List<Long> percentHeard(Show show, int seconds) {
        List<Long> percents = new ArrayList<>();
        for (int second = 0; second < seconds; second++) {
            show.phones.forEach(Phone::startCounting);
            show.run(1000);
            percents.add(
                    2 * show.phones.stream().mapToLong(phone -> phone.played).sum() / show.phones.size());
        }
        return percents;
    }
}
