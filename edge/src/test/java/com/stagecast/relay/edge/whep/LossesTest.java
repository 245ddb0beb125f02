package com.stagecast.relay.edge.whep;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.edge.rtp.Rtcp;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.sim.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossesTest {
    @ParameterizedTest
    @CsvSource({"0, 200, false", "5, 20, false", "20, 20, true", "0, 400, true"})
    void aPlayerIsStrainedByHeavyLossOrALongRoundTrip(int lostOf100, long roundTripMs, boolean strained) {
        Env env = new World(1).spawn(Address.ipv4(0x0a000001, 7000));
        Losses losses = new Losses(env);
        int sentAt = (int) (Rtcp.ntpOf(env.wallMs() - 1000 - roundTripMs) >>> 16);

        losses.onReport(new Rtcp.Received(Track.SSRC, 0, lostOf100, 100, 0, sentAt, 65_536), 100, 0);

        assertThat(losses.isStrained()).isEqualTo(strained);
    }
}
