package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.testing.KnownIssue;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A rush of 80 newcomers at a cell of 120 seats, in which 78 listen already. */
class OverbookingTest {
    private static final int SEATS = 120;

    private final Show show = new Show(Scale.of(1, 3, SEATS / 3), 1);

    @Test
    void aRushDoesNotOverbookACell() {
        assertThat(listedAfterARush(false)).isBetween(79L, (long) SEATS);
    }

    @Test
    @KnownIssue("listeners in the cell")
    void aRushDoesNotOverbookACellWhoseListenersPingsAreLostMeanwhile() {
        assertThat(listedAfterARush(true)).as("listeners in the cell").isLessThanOrEqualTo(SEATS);
    }

    private long listedAfterARush(boolean losesPings) {
        show.seat(78, 20);
        show.run(3000);
        show.nodes(Role.VOICE, 0).forEach(server -> server.process().setWorkNs(10 * Timing.MS));
        Set<Address> seated = Set.copyOf(show.byAddress.keySet());
        show.loses = (from, _, _) -> losesPings && seated.contains(from);
        show.run(2000);
        for (int n = 0; n < 80; n++) {
            show.phone(show.token("newcomer" + n), ListenerOptions.DEFAULT, 20);
        }
        show.run(1800);
        show.loses = (_, _, _) -> false;
        show.run(15_000);
        return show.listed();
    }
}
