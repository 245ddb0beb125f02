package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import org.junit.jupiter.api.Test;

/** In a rush, the seats of silent listeners are offered in case those are rejoining. They are of no use to anybody else. */
class DesertedSeatsTest {
    private static final int CROWD = 90;

    private final Show show = new Show(Scale.of(2, 3, 30), 1);

    @Test
    void theListenersOfALostCellDoNotGoOnTryingThem() {
        for (int n = 0; n < CROWD; n++) {
            show.phone(show.token("displaced" + n), ListenerOptions.DEFAULT.preferring(show.cell(1)), 20);
        }
        silenceHalfOfACell();

        show.nodes(Role.VOICE, 1).forEach(show::kill);
        show.run(4000);

        // Those who are queued for a free seat that goes to another still ask the directory.
        assertThat(show.count("commits_failed_total:seat_lost")).isLessThan(2 * CROWD);
    }

    @Test
    void norDoesANewcomerWhoHasBeenRefusedOne() {
        silenceHalfOfACell();
        show.nodes(Role.VOICE, 1).forEach(show::kill);

        for (int n = 0; n < CROWD; n++) {
            show.phone(show.token("newcomer" + n), ListenerOptions.DEFAULT, 20);
        }
        show.run(4000);

        // One try and one guess for each.
        assertThat(show.count("commits_failed_total:seat_lost")).isBetween(1L, 2L * CROWD);
    }

    private void silenceHalfOfACell() {
        show.seat(60, 20).stream().limit(45).forEach(phone -> phone.offline = true);
        show.nodes(Role.VOICE, 0).forEach(server -> server.process().setWorkNs(5 * Timing.MS));
        show.run(1500);
    }
}
