package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import org.junit.jupiter.api.Test;

@Slow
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

    @Test
    void aPlayerThatPlaysOnBesideItsSuccessorEndsWithTheParticipantsRemoval() throws Exception {
        Show show = new Show(1);
        String token = show.cluster.token("fan", Show.ROOM, Claims.Access.LISTENER);
        SimProcess device = show.cluster.client();
        device.run(new ListenerMachine(device, show.cluster.relay(), token, ListenerOptions.DEFAULT, _ -> {}));
        show.run(1000);
        assertThat(show.gapMs()).isLessThan(100);

        show.cluster.ok(new Write.RemoveParticipant(Show.ROOM, "fan"));
        long removedNs = show.cluster.world().nowNs();
        show.run(5000);

        assertThat((show.packets.getLast().arrivalNs() - removedNs) / Timing.MS).isLessThan(100);
    }
}
