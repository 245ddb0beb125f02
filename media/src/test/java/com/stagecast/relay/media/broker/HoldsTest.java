package com.stagecast.relay.media.broker;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.World;
import org.junit.jupiter.api.Test;

class HoldsTest {
    @Test
    void aBrokerThatStartsWaitsOutAHoldoverOfItsPreviousRun() {
        Env env = new World(1).spawn(Address.ipv4(1, 7000));

        assertThat(new Holds(env).endNs(1) - env.nowNs()).isEqualTo(420 * Timing.MS);
    }
}
