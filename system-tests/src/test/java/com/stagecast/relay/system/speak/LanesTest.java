package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LanesTest {
    private final Stage stage = new Stage(3);
    private final Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);

    @ParameterizedTest
    @CsvSource({
        "BROKER,kill",
        "BROKER,pause",
        "BROKER,lossy",
        "BROKER,slow",
        "BRIDGE,kill",
        "BRIDGE,pause",
        "BRIDGE,lossy",
        "BRIDGE,slow"
    })
    @Slow
    void losesNoFrameAndLeavesNoGapWhenEachLaneFailsInTurn(Role role, String fault) {
        stage.run(SECOND);
        for (Lane lane : Lane.values()) {
            List<Node> victims = role == Role.BROKER
                    ? List.of(stage.broker(lane))
                    : stage.cluster.layout().nodes().stream()
                            .filter(node -> node.has(role) && node.lane() == lane)
                            .toList();
            List<Address> addresses =
                    victims.stream().map(node -> node.addressOf(role)).toList();
            switch (fault) {
                case "kill" -> victims.forEach(stage.cluster.fleet()::kill);
                case "pause" -> victims.forEach(stage.cluster.fleet()::pause);
                case "lossy" ->
                    stage.lost = (from, _) -> addresses.contains(from)
                            && stage.cluster.world().random().nextBoolean();
                default -> stage.delayNs = (from, _) -> addresses.contains(from) ? 600 * MS : MS;
            }
            stage.run(4 * SECOND);
            victims.forEach(fault.equals("pause") ? stage.cluster.fleet()::resume : stage.cluster.fleet()::start);
            stage.lost = (_, _) -> false;
            stage.delayNs = (_, _) -> MS;
            stage.run(2 * SECOND);
        }

        assertThat(stage.finish(ann)).hasSizeGreaterThan(600).isEqualTo(ann.sent);
        assertThat(stage.longestGapMs()).isLessThanOrEqualTo(21);
    }

    @Test
    void repairsAFastLossyLaneFromOneThatIsAHundredMillisecondsBehind() {
        stage.run(SECOND);
        Address fast = stage.broker(Lane.A).addressOf(Role.BROKER);
        Address slow = stage.broker(Lane.B).addressOf(Role.BROKER);
        stage.lost =
                (from, _) -> from.equals(fast) && stage.cluster.world().random().nextInt(10) == 0;
        stage.delayNs = (from, _) -> from.equals(slow) ? 101 * MS : MS;
        stage.run(10 * SECOND);

        assertThat(stage.finish(ann)).hasSizeGreaterThan(500).isEqualTo(ann.sent);
    }
}
