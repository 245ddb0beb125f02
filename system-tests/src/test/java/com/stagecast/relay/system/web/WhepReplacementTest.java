package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.edge.session.Session;
import org.junit.jupiter.api.Test;

class WhepReplacementTest {
    @Test
    void anOfferWhoseCallerHasHungUpLeavesThePlayerItsSeat() throws Exception {
        Show show = new Show(1);
        Session live = show.session;
        Read.Assignment before = show.cluster.ok(new Read.GetAssignment(Show.ROOM, "fan"));
        show.call("fan", 2);
        show.run(40_000);

        assertThat(show.gapMs()).isLessThan(100);
        assertThat(live.status().hasStandby()).isTrue();
        assertThat(show.cluster.ok(new Read.GetAssignment(Show.ROOM, "fan"))).isEqualTo(before);
    }
}
