package com.stagecast.relay.edge.whep;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JoinPaceTest {
    @Test
    void aWaveGetsTurnsInProportionToTheSpareTime() {
        assertThat(turnsInAWave(1, 0)).isBetween(330L, 340L);
        assertThat(turnsInAWave(1, 0.75)).isBetween(80L, 90L);
        assertThat(turnsInAWave(4, 0.75)).isBetween(1080L, 1090L);
        assertThat(turnsInAWave(4, 0.95)).isZero();
    }

    private static long turnsInAWave(int cores, double load) {
        SimProcess server = new World(1).spawn(Address.ipv4(1, 1));
        server.setLoad(load);
        JoinPace pace = new JoinPace(server, cores);
        return LongStream.generate(pace::waitNs)
                .takeWhile(waitNs -> waitNs != JoinPace.NO_TURN)
                .count();
    }
}
