package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandbysInHandoffTest {
    @ParameterizedTest
    @CsvSource({"110, 0", "150, 0", "190, 1"})
    void sendOnlyWhatAWarningWouldComeTooLateForWhileNothingFails(int roundTripMs, int frames) {
        Stage stage = new Stage(2, 1);
        stage.harm((from, to, _) -> from.equals("abroad") || to.equals("abroad") ? roundTripMs * MS / 2 : 0);
        stage.listen("abroad", "cell-1");
        stage.world.runFor(4 * SECOND);
        long before = sentByStandbys(stage);

        stage.grant("bob");
        stage.world.runFor(SECOND);

        assertThat(sentByStandbys(stage) - before).isEqualTo(frames);
    }

    private static long sentByStandbys(Stage stage) {
        return Stream.of("cell-1-voice-1", "cell-1-voice-2")
                .mapToLong(server -> stage.cluster.node(server).counter("standby_deliveries_total"))
                .sum();
    }
}
