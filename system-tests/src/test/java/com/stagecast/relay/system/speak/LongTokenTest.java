package com.stagecast.relay.system.speak;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongTokenTest {
    private final Stage stage = new Stage(5);

    @ParameterizedTest
    @ValueSource(ints = {1078, 1081, 1130, 2159, 4094})
    void aSpeakerGetsOnAirAndFindsEachBrokerAgainWithATokenOfAnyAllowedLength(int length) {
        Stage.Caster ann = stage.new Caster(token(length), SpeakerOptions.DEFAULT);
        stage.run(SECOND);
        for (Lane lane : Lane.values()) {
            Node broker = stage.broker(lane);
            stage.cluster.fleet().kill(broker);
            stage.cluster.fleet().start(broker);
            stage.run(3 * SECOND);
        }

        assertThat(ann.lanes).isEqualTo(2);
        assertThat(stage.finish(ann)).hasSizeGreaterThan(300).isEqualTo(ann.sent);
    }

    @Test
    void aLostPieceIsAskedForAgain() {
        Stage.Caster ann = stage.new Caster(token(4094), SpeakerOptions.DEFAULT);
        int[] sent = {0};
        stage.lost = (from, _) -> from.equals(ann.device.address()) && ++sent[0] % 5 == 0;
        stage.run(2 * SECOND);

        assertThat(ann.lanes).isEqualTo(2);
    }

    @Test
    void aLongerTokenIsRefusedAtOnce() {
        assertThatThrownBy(() -> stage.new Caster(token(4097), SpeakerOptions.DEFAULT))
                .hasMessage("a token may have at most 4096 bytes");
    }

    private String token(int leastLength) {
        long nowMs = stage.cluster.wallMs();
        Claims claims = new Claims("ann", Stage.ROOM, Claims.Access.SPEAKER, nowMs, nowMs + 3_600_000);
        return IntStream.iterate(leastLength * 3 / 4 - 300, size -> size + 1)
                .mapToObj(size -> stage.cluster.token(claims, Map.of("groups", "g".repeat(size))))
                .filter(token -> token.length() >= leastLength)
                .findFirst()
                .orElseThrow();
    }
}
