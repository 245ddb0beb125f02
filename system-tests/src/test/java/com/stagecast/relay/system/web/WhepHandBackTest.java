package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.system.web.Show.Packet;
import com.stagecast.relay.testing.Slow;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby hands a stock player back, does not hear in time that its server has taken it, and so takes it again. */
@Slow
class WhepHandBackTest {
    private static final long HOP_NS = Timing.MS / 10;

    @ParameterizedTest
    @ValueSource(longs = {70, 100, 200})
    void thePlayerGetsNoFrameTwice(long lateMs) throws Exception {
        Show show = new Show(1);
        Address owner = show.owner.addressOf(Role.VOICE);
        Address standby = show.standby.addressOf(Role.VOICE);
        show.cluster
                .world()
                .setNetwork((from, to, _, arrive) ->
                        arrive.accept(from.equals(owner) && to.equals(standby) ? lateMs * Timing.MS : HOP_NS));
        show.run(300);

        // Each pause begins at another moment between two frames.
        for (int i = 0; i < 20; i++) {
            show.edges.pause(show.owner, 100 * Timing.MS);
            show.run(4001);
        }

        assertThat(show.counter(show.standby, "whep_takeovers_total")).isPositive();
        assertThat(show.packets.stream().filter(Packet::accepted).map(Packet::captureNs))
                .doesNotHaveDuplicates();
        assertThat(show.gapMs()).isLessThan(500);
        show.assertSafe();
    }
}
