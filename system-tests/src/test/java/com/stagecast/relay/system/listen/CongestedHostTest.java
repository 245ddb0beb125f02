package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voice server and a bridge share a host, and all that leaves it waits 450 ms. That bridge misses every other server. */
class CongestedHostTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aNewcomerWhoIsSeatedThereHearsFromAnotherServer(int seed) {
        Show show = new Show(1, 3, seed);
        show.seat(9, 20);
        SimNode server = show.nodes(Role.VOICE, 0).getFirst();
        Set<Address> host = Set.of(
                server.node().address().host(),
                show.nodes(Role.BRIDGE, 0).getFirst().node().address().host());
        show.delayNs = (from, to) -> host.contains(from.host()) && !host.contains(to.host()) ? 450 * MS : MS / 10;
        show.accessNs = show.delayNs;
        show.run(5000);

        Phone newcomer = show.phoneAt(List.of(server), show.token("newcomer"), ListenerOptions.DEFAULT, 20);
        show.loses = (from, to, _) ->
                newcomer.machine.seating() == null && show.byAddress.get(from) == newcomer && !host.contains(to.host());
        for (int waitedMs = 0; newcomer.machine.seating() == null; waitedMs += 10) {
            assertThat(waitedMs).isLessThan(30_000);
            show.run(10);
        }
        show.run(1000);

        assertThat(newcomer.played).as("frames heard in the first second").isPositive();
    }
}
