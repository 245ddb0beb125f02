package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The network rewrites the version in one type of datagram, which makes its sender seem to be of another build. */
class VersionTest {
    private static final int VERSION_AT = 9;

    private final Show show = new Show(1, 2, 1);

    @Test
    void aDoorRefusesAnOlderClientWithAReasonThatItKnows() {
        byte[] refusal = {Datagram.VERSION, 3, (byte) Reason.WRONG_SERVER.ordinal()};
        show.loses = (_, _, datagram) -> {
            if (datagram[0] == Datagram.LOCATE) {
                datagram[VERSION_AT] = 1;
            } else if (datagram[0] == Datagram.ROUTE) {
                assertThat(Arrays.copyOfRange(datagram, VERSION_AT, datagram.length))
                        .isEqualTo(refusal);
            }
            return false;
        };

        Phone phone = show.phone(show.token("ann"), ListenerOptions.DEFAULT, 20);
        show.run(3000);

        assertThat(phone.machine.cause()).isEqualTo(Cause.WRONG_CELL);
        assertThat(show.count("other_versions_total:older_client")).isPositive();
    }

    @Test
    void aNodeIsOfferedTheNodesVersionAndLinksWithNoNodeOfTheClients() {
        SimNode server = show.nodes(Role.VOICE, 0).getFirst();
        Address address = server.process().address();
        show.kill(server);
        show.loses = (from, to, datagram) -> {
            if (datagram[0] == Datagram.OFFER && (from.equals(address) || to.equals(address))) {
                assertThat(datagram[VERSION_AT]).isEqualTo((byte) Datagram.NODE_VERSION);
                datagram[VERSION_AT] = Datagram.VERSION;
            }
            assertThat(datagram[0] == Datagram.HELLO && from.equals(address)).isFalse();
            return false;
        };

        show.cluster.fleet().start(server.node());
        show.run(3000);

        assertThat(show.count("other_versions_total:older_node")).isPositive();
    }

    @Test
    void aNewcomerEndsAtAnOlderRelayAndThoseWhoAreInStay() {
        List<Phone> seated = show.seat(2, 20);
        show.loses = (_, _, datagram) -> {
            if (datagram[0] == Datagram.ROUTE) {
                datagram[VERSION_AT] = 1;
            }
            return false;
        };

        Phone newcomer = show.phone(show.token("ann"), ListenerOptions.DEFAULT, 20);
        seated.forEach(phone -> phone.process.post(() -> phone.machine.moveTo("elsewhere")));
        show.run(3000);

        assertThat(newcomer.machine.state()).isEqualTo(ListenerState.ENDED);
        assertThat(newcomer.machine.cause()).isEqualTo(Cause.WRONG_VERSION);
        assertThat(seated).allMatch(phone -> phone.machine.state() == ListenerState.LISTENING);
    }
}
