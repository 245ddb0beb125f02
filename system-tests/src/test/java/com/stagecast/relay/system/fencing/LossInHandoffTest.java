package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.system.fencing.Stage.Harm;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listener's link loses 120 ms of audio near one end of a hand-off's silence, and every request to repair that. */
class LossInHandoffTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 40, 420, 460})
    void holdsNoFrameBehindTheHoleUntilTheSilenceReaches500Ms(int afterMs) {
        Stage stage = new Stage(2, 1);
        Harm distance = (from, to, _) -> from.equals("abroad") || to.equals("abroad") ? 75 * MS : 0;
        stage.harm(distance);
        stage.listen("abroad", "cell-1");
        stage.world.runFor(4 * SECOND);
        long lostAtNs = stage.world.nowNs() + afterMs * MS;
        stage.harm((from, to, bytes) -> {
            long sinceNs = stage.world.nowNs() - lostAtNs;
            long forNs = to.equals("abroad") ? 120 * MS : from.equals("abroad") ? 600 * MS : 0;
            return sinceNs >= 0 && sinceNs < forNs ? Harm.LOST : distance.delayNs(from, to, bytes);
        });

        stage.grant("bob");
        stage.world.runFor(SECOND);

        assertThat(stage.longestGapNs("abroad")).isLessThan(500 * MS);
    }
}
