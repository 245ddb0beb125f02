package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import org.junit.jupiter.api.Test;

/** A listener's server dies after it has given the seat, and before any audio has come. */
class UnheardSeatTest {
    @Test
    void theListenerFindsAnotherServer() {
        Show show = new Show(1, 3, 1);
        Phone phone = seatAndLoseServer(show);
        show.run(1500);

        assertThat(phone.machine.state()).isEqualTo(ListenerState.LISTENING);
        assertThat(phone.played).isPositive();
    }

    @Test
    void withNoOtherServerItSaysWhatHappenedAndWaitsForOne() {
        Show show = new Show(1, 1, 2);
        Phone phone = seatAndLoseServer(show);
        show.run(1500);

        assertThat(phone.causes).contains(Cause.SERVER_LOST);

        show.cluster.fleet().start(show.cluster.nodes(Role.VOICE).getFirst().node());
        show.run(8000);
        assertThat(phone.played).isPositive();
    }

    private static Phone seatAndLoseServer(Show show) {
        Phone phone = show.phone(show.token("ann"), ListenerOptions.DEFAULT, 20);
        show.loses = (_, to, datagram) -> to.equals(phone.process.address()) && datagram[0] == Datagram.AUDIO;
        show.world.runUntil(() -> phone.machine.seating() != null, Timing.SECOND);
        assertThat(phone.machine.state()).isEqualTo(ListenerState.JOINING);
        show.kill(show.serverOf(phone));
        show.loses = (_, _, _) -> false;
        return phone;
    }
}
