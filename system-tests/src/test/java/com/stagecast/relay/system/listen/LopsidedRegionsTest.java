package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The brokers' datagrams take 200 ms to another region, and the answers none. A {@link Phone} checks each frame's true age. */
class LopsidedRegionsTest {
    private final Show show = new Show(new Scale(2, 2, 100, List.of("near", "far"), 0, 0, 0, Servers.DEFAULT), 1);

    @Test
    void noFrameIsPlayedLate() {
        playsWhatIsInTimeAndNothingElse();
    }

    @Test
    void noFrameIsPlayedLateIfTheBrokersWallClocksAreSecondsAhead() {
        show.cluster.nodes(Role.BROKER).forEach(broker -> broker.process().stepWallClock(5000));
        playsWhatIsInTimeAndNothingElse();
    }

    /** The far round trips cannot show this skew. The brokers' near neighbours do. */
    @ParameterizedTest
    @ValueSource(ints = {19, 50, 100})
    void noFrameIsPlayedLateIfTheBrokersWallClocksAreAheadByLessThanTheRoundTrip(int aheadMs) {
        show.cluster.nodes(Role.BROKER).forEach(broker -> broker.process().stepWallClock(aheadMs));

        playsWhatIsInTimeAndNothingElse();
    }

    private void playsWhatIsInTimeAndNothingElse() {
        Set<Address> far = show.nodes(Role.BRIDGE, 1).stream()
                .map(bridge -> bridge.process().address())
                .collect(Collectors.toSet());
        Set<Address> brokers = show.cluster.nodes(Role.BROKER).stream()
                .map(broker -> broker.process().address())
                .collect(Collectors.toSet());
        show.delayNs = (from, to) -> brokers.contains(from) && far.contains(to) ? 200 * Timing.MS : Timing.MS / 10;
        for (SimNode bridge : show.nodes(Role.BRIDGE, 1)) { // so that it forgets the round trips of before
            show.kill(bridge);
            show.cluster.fleet().start(bridge.node());
        }
        show.run(5000);
        Phone phone = show.phone(show.token("ann"), ListenerOptions.DEFAULT.preferring(show.cell(1)), 2);
        show.run(3000);
        assertThat(phone.played).isPositive();

        for (int ms = 0; ms < 250; ms++) {
            phone.downlinkNs = ms * Timing.MS;
            show.run(10);
        }
        assertThat(phone.worstAgeNs).isGreaterThan(360 * Timing.MS);
    }
}
