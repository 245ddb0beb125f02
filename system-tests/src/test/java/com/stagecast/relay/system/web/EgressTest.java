package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.testing.Slow;
import org.junit.jupiter.api.Test;

@Slow
class EgressTest {
    @Test
    void aServerShowsARoomsBitrateAndEgressWhileItHasListeners() throws Exception {
        Show show = new Show(1);
        show.run(11_000);

        assertThat(show.counter(show.owner, "room_kbit_s:" + Show.ROOM))
                .as("10 bytes, 50 times a second")
                .isEqualTo(4);
        show.call("second", 2);
        show.run(6000);
        assertThat(show.counter(show.owner, "room_egress_kbit_s:" + Show.ROOM)).isEqualTo(8);

        show.cluster.ok(new Write.EndRoom(Show.ROOM));
        show.run(6000);
        assertThat(show.cluster
                        .node(show.owner.name())
                        .process()
                        .counters()
                        .snapshot()
                        .keySet())
                .noneMatch(name -> name.endsWith(Show.ROOM));
    }
}
