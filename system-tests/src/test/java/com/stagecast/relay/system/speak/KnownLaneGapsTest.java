package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Where the lanes still fail a room. */
class KnownLaneGapsTest {
    private final Stage stage = new Stage(1);

    @Test
    void aLaneWithATrueDelayOf220MsCarriesTheRoom() {
        Set<Address> far = brokers(Lane.B);
        stage.delayNs = (from, to) -> far.contains(from) != far.contains(to) ? 110 * MS : MS;
        // A restart makes them forget the shorter round trips of before.
        for (SimNode broker : stage.cluster.nodes(Role.BROKER)) {
            if (broker.node().lane() == Lane.B) {
                stage.cluster.fleet().kill(broker.node());
                stage.cluster.fleet().start(broker.node());
            }
        }
        stage.run(10 * SECOND);
        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(3 * SECOND);

        stage.cluster.fleet().kill(stage.broker(Lane.A));
        stage.run(5 * SECOND);

        stage.finish(ann);
        assertThat(stage.longestGapMs()).as("the gap").isLessThanOrEqualTo(500);
    }

    private Set<Address> brokers(Lane lane) {
        return stage.cluster.nodes(Role.BROKER).stream()
                .filter(broker -> broker.node().lane() == lane)
                .map(broker -> broker.process().address())
                .collect(Collectors.toSet());
    }
}
