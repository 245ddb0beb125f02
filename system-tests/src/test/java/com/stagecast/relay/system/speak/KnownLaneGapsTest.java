package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.testing.KnownIssue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    @Test
    @KnownIssue("the largest room's frames")
    void brokersThatCannotSendAllShedSmallRoomsFirst() {
        for (int i = 0; i < 100; i++) {
            stage.listen("fan" + i, Stage.ROOM, _ -> {});
        }
        for (int i = 0; i < 20; i++) {
            String room = "small" + i;
            stage.cluster.ok(new Write.CreateRoom(room));
            stage.cluster.ok(new Write.GrantFloor(room, "host"));
            stage.listen("guest", room, _ -> {});
            var _ = stage.new Caster(stage.cluster.token("host", room, Claims.Access.SPEAKER), SpeakerOptions.DEFAULT);
        }
        stage.run(3 * SECOND);
        Map<Address, Long> freeAtNs = new HashMap<>();
        List.of(Lane.values()).forEach(lane -> brokers(lane).forEach(broker -> freeAtNs.put(broker, 0L)));
        stage.delayNs = (from, _) -> freeAtNs.containsKey(from)
                ? freeAtNs.merge(from, 0L, (freeNs, _) -> Math.max(freeNs, stage.now()) + 2 * MS) - stage.now()
                : MS;
        stage.lost = (from, _) -> freeAtNs.getOrDefault(from, 0L) - stage.now() > 100 * MS;

        Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
        stage.run(10 * SECOND);

        assertThat(stage.finish(ann).size()).as("the largest room's frames").isGreaterThan(450);
    }

    private Set<Address> brokers(Lane lane) {
        return stage.cluster.nodes(Role.BROKER).stream()
                .filter(broker -> broker.node().lane() == lane)
                .map(broker -> broker.process().address())
                .collect(Collectors.toSet());
    }
}
