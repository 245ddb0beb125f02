package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeadDoorsTest {
    @Test
    void aSpeakerFindsTwoNewBrokersThoughTheDoorOfItsUrlIsGone() {
        Stage stage = new Stage(1);
        Node door = stage.cluster.nodes(Role.VOICE).getFirst().node();
        Relay relay = new Relay(List.of(door.address()), stage.cluster.relay().trust());
        String token = stage.cluster.token("ann", Stage.ROOM, Claims.Access.SPEAKER);
        Stage.Caster ann = stage.new Caster(relay, token, SpeakerOptions.DEFAULT);
        stage.run(2 * SECOND);
        List<Node> brokers = List.of(stage.broker(Lane.A), stage.broker(Lane.B));

        stage.cluster.fleet().kill(door);
        brokers.forEach(stage.cluster.fleet()::kill);
        stage.run(8 * SECOND);

        assertThat(ann.lanes).isEqualTo(2);
        assertThat(stage.now() - stage.heard.getLast().playedNs()).isLessThan(SECOND / 10);
    }
}
