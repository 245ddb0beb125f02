package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cell is lost while newcomers come to the other at ten times the 83 a second that it can take. */
class DisplacedListenersTest {
    private final Show show = new Show(Scale.of(2, 2, 5000), 1);

    @Test
    void hearAgainAheadOfAFloodOfNewcomers() {
        List<Phone> displaced = IntStream.range(0, 20)
                .mapToObj(n -> show.phone(show.token("fan" + n), ListenerOptions.DEFAULT.preferring(show.cell(1)), 20))
                .toList();
        show.run(1000);
        show.cluster.nodes(Role.VOICE).forEach(server -> server.process().setWorkNs(8 * Timing.MS));
        flood(3);

        show.nodes(Role.VOICE, 1).forEach(show::kill);
        flood(2);

        assertThat(displaced).allMatch(phone -> phone.machine.seating().cell().equals(show.cell(0)));
    }

    private void flood(int seconds) {
        for (int n = 0; n < 830 * seconds; n++) {
            Phone visitor = new Phone(
                    show,
                    show.token("visitor" + show.byAddress.size()),
                    ListenerOptions.DEFAULT.preferring(show.cell(0)),
                    20);
            visitor.onPlay = _ -> visitor.leave();
            show.world.runFor(Timing.SECOND / 830);
        }
    }
}
