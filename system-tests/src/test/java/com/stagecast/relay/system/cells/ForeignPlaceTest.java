package com.stagecast.relay.system.cells;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ForeignPlaceTest {
    @Test
    void aPlaceInTheEventsOfAnEarlierClusterIsMissedHoweverManyThisOneHas() {
        SimCluster cluster = SimCluster.start(Scale.of(1, 1, 10), 1);
        IntStream.range(0, 30).forEach(n -> cluster.ok(new Write.CreateRoom("room-" + n)));

        Read.EventPage all = cluster.ok(new Read.ListEvents("", 0, 100));
        long own = all.events().get(20).id();
        long ofAClusterFoundedASecondEarlier = own - 1_000_000;

        assertThat(all.missed()).isFalse();
        assertThat(cluster.ok(new Read.ListEvents("", own, 100)).missed()).isFalse();
        for (long foreign : List.of(21L, ofAClusterFoundedASecondEarlier)) {
            Read.EventPage page = cluster.ok(new Read.ListEvents("", foreign, 100));
            assertThat(page.missed()).as("after %d", foreign).isTrue();
            assertThat(cluster.ok(new Read.ListEvents("", page.next(), 100)).missed())
                    .isFalse();
        }
    }
}
