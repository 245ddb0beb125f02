package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Harness;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two regions, 220 ms apart. The caster is in the first, and only the lane through the second works. A {@link Phone}
 * checks each frame's true age.
 */
class FarLaneTest {
    private final Show show =
            new Show(new Scale(2, 2, 100, List.of("near", "far"), 220 * MS, 220 * MS, 0, Servers.DEFAULT), 1);
    private final SimNode broker = show.cluster.node("broker-b1");

    @Test
    void aPhoneWithATrueDelayOf245MsPlaysEveryFrameWhateverTheClientsClocksSay() {
        Phone phone = listenWithCasterAt(110, 110);
        show.casterProcess.stepWallClock(-5000);
        phone.process.stepWallClock(-7000);
        phone.downlinkNs = 135 * MS;
        show.run(1000);
        phone.startCounting();
        show.run(30_000);

        assertThat(phone.played).isBetween(1499L, 1501L);
        assertThat(phone.worstAgeNs).isBetween(245 * MS, 250 * MS);
        assertThat(broker.counter("wall_clock_skew_ms")).isLessThan(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 19, 100, 5000})
    void noFrameOfACasterOnALopsidedLinkIsPlayedLateIfItsDoorsClocksAreAhead(int aheadMs) {
        show.nodes(Role.VOICE, 0).forEach(door -> door.process().stepWallClock(aheadMs));

        playsOnlyWhatIsInTime(220, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {-5000, -50, 50, 5000})
    void aWholeRegionsSkewIsReportedAndHasNoFramePlayedLate(int aheadMs) {
        show.cluster.layout().nodes().stream()
                .filter(node -> node.region().equals("near"))
                .forEach(node -> show.cluster.node(node.name()).process().stepWallClock(aheadMs));

        playsOnlyWhatIsInTime(110, 110);

        assertThat(broker.counter("wall_clock_skew_ms") - Math.abs(aheadMs)).isBetween(-2L, 2L);
    }

    @Test
    void aHostIsDistrustedWhileItsNeighboursOutvoteItsClock() {
        broker.process().stepWallClock(50);
        show.run(1000);

        assertThat(show.cluster.layout().nodes())
                .filteredOn(node -> show.cluster.node(node.name()).counter("wall_clock_distrusted") == 1)
                .containsExactly(broker.node());

        broker.process().stepWallClock(-50);
        show.run(1000);

        assertThat(broker.counter("wall_clock_distrusted")).isZero();
    }

    /** The phone's own link is wholly lopsided too, so no error of another hop hides one of this. */
    private void playsOnlyWhatIsInTime(long upMs, long downMs) {
        placeCaster(upMs, downMs);
        Phone phone = listen(2);
        for (int ms = 0; ms < 330; ms++) {
            phone.downlinkNs = ms * MS;
            show.run(10);
        }

        assertThat(phone.worstAgeNs).isGreaterThan(250 * MS);
    }

    private Phone listenWithCasterAt(long upMs, long downMs) {
        placeCaster(upMs, downMs);
        return listen(200);
    }

    private Phone listen(long rttMs) {
        Phone phone = show.phone(show.token("ann"), ListenerOptions.DEFAULT.preferring(show.cell(1)), rttMs);
        show.run(3000);
        return phone;
    }

    private void placeCaster(long upMs, long downMs) {
        show.nodes(Role.BROKER, Lane.A).forEach(show::kill);
        show.run(1000);
        Map<Address, Node> nodes = Harness.ports(show.cluster.layout().nodes());
        show.delayNs = (from, to) -> {
            boolean up = !nodes.containsKey(from);
            boolean crosses = (up || !nodes.containsKey(to))
                    && nodes.get(up ? to : from).region().equals("far");
            return MS / 10 + (crosses ? (up ? upMs : downMs) * MS : 0);
        };
        show.connectCaster("caster", SpeakerOptions.DEFAULT);
        show.run(4000);
    }
}
