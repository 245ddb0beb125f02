package com.stagecast.relay.drill.swarm;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HomeCoreTest {
    private final List<List<Integer>> keptTo = new ArrayList<>();

    @Test
    void aThreadLeavesACoreOnWhichItFallsBehindAndReturnsOnceItHasCaughtUp() {
        HomeCore home = new HomeCore(1, List.of(0, 1, 2), keptTo::add);

        home.onLag(20 * MS, 0);
        assertThat(keptTo).containsExactly(List.of(1));

        home.onLag(60 * MS, 100 * MS);
        home.onLag(MS, 500 * MS);
        home.onLag(60 * MS, 1200 * MS);
        assertThat(keptTo).containsExactly(List.of(1), List.of(0, 2));

        home.onLag(MS, 1300 * MS);
        assertThat(keptTo).containsExactly(List.of(1), List.of(0, 2), List.of(1));
    }

    @Test
    void aThreadWithNoOtherCoreStays() {
        new HomeCore(1, List.of(1), keptTo::add).onLag(60 * MS, 0);

        assertThat(keptTo).containsExactly(List.of(1));
    }
}
