package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.system.fencing.Stage.Harm;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listener's server stops reaching it, which the cell cannot see, at any moment around a hand-off. */
@Slow
class FailoverInHandoffTest {
    @ParameterizedTest
    @ValueSource(ints = {98, 150, 200})
    void keepsTheTwoSilencesFromAddingUpTo500Ms(int roundTripMs) {
        for (long atNs = 0; atNs <= 900 * MS; atNs += 45 * MS) {
            for (String server : List.of("cell-1-voice-1", "cell-1-voice-2")) {
                Stage stage = new Stage(2, atNs);
                Harm distance =
                        (from, to, _) -> from.equals("abroad") || to.equals("abroad") ? roundTripMs * MS / 2 : 0;
                stage.harm(distance);
                stage.listen("abroad", "cell-1");
                stage.world.runFor(4 * SECOND);
                stage.world.after(
                        atNs,
                        () -> stage.harm((from, to, bytes) -> from.equals(server) && to.equals("abroad")
                                ? Harm.LOST
                                : distance.delayNs(from, to, bytes)));
                stage.world.runFor(350 * MS);
                stage.begin(new Write.GrantFloor(Stage.ROOM, "bob"));
                stage.world.runFor(1500 * MS);

                String when = "lost %d ms after the call".formatted(atNs / MS - 350);
                assertThat(stage.longestGapNs("abroad")).as(when).isLessThan(500 * MS);
                assertThat(stage.fencedFrames()).as(when).isEmpty();
            }
        }
    }
}
