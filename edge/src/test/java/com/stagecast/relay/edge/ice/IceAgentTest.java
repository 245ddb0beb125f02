package com.stagecast.relay.edge.ice;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class IceAgentTest {
    private static final Address CLIENT = Address.ipv4(2, 5000);
    private static final IceCredentials OURS = new IceCredentials(1, "our password", "them", "their password");

    @Test
    void eachConsentCheckIsANewTransactionAndALateAnswerCounts() {
        World world = new World(1);
        List<Stun> checks = new ArrayList<>();
        world.setNetwork((_, _, datagram, _) -> {
            Stun message = Stun.read(new Reader(datagram));
            if (message.isRequest()) {
                checks.add(message);
            }
        });
        SimProcess server = world.spawn(Address.ipv4(1, 7405));
        IceAgent agent = new IceAgent(server, OURS);
        IceCredentials theirs =
                new IceCredentials(2, OURS.remotePassword(), OURS.localFragment(), OURS.localPassword());
        agent.onStun(CLIENT, read(Stun.request(new byte[12], theirs, true)));
        agent.onStun(CLIENT, read(checks.getFirst().response(CLIENT, OURS.remotePassword())));

        for (int i = 0; i < 3; i++) {
            world.runFor(600 * MS);
            agent.tend(0);
        }
        agent.onStun(CLIENT, read(checks.get(1).response(CLIENT, OURS.remotePassword())));

        assertThat(checks.stream().map(check -> HexFormat.of().formatHex(check.transaction())))
                .hasSize(4)
                .doesNotHaveDuplicates();
        assertThat(agent.silentNs()).isZero();
    }

    private static Stun read(Writer message) {
        return Stun.read(new Reader(message.toBytes()));
    }
}
