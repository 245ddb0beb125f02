package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.system.web.Show.Packet;
import com.stagecast.relay.testing.Slow;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby hands a stock player back, does not hear in time that its server has taken it, and so takes it again. */
@Slow
class WhepHandBackTest {
    private static final long HOP_NS = Timing.MS / 10;

    @ParameterizedTest
    @ValueSource(longs = {70, 100, 200})
    void thePlayerGetsNoFrameTwice(long lateMs) throws Exception {
        Show show = new Show(1);
        Address owner = show.owner.addressOf(Role.VOICE);
        Address standby = show.standby.addressOf(Role.VOICE);
        show.cluster
                .world()
                .setNetwork((from, to, _, arrive) ->
                        arrive.accept(from.equals(owner) && to.equals(standby) ? lateMs * Timing.MS : HOP_NS));
        show.run(300);

        // Each pause begins at another moment between two frames.
        for (int i = 0; i < 20; i++) {
            show.edges.pause(show.owner, 100 * Timing.MS);
            show.run(4001);
        }

        assertThat(show.counter(show.standby, "whep_takeovers_total")).isPositive();
        assertThat(show.packets.stream().filter(Packet::accepted).map(Packet::captureNs))
                .doesNotHaveDuplicates();
        assertThat(show.gapMs()).isLessThan(500);
        show.assertSafe();
    }

    /** The second stall begins at each moment round the hand-back that follows the first. */
    @Test
    void aServerThatStallsAgainAsItIsHandedItsPlayerGetsItLater() throws Exception {
        Show show = new Show(1);
        for (long runsMs = 60; runsMs < 200; runsMs += 4) {
            show.edges.pause(show.owner, 100 * Timing.MS);
            show.run(100 + runsMs);
            show.edges.pause(show.owner, 100 * Timing.MS);
            show.run(3000);
        }

        assertThat(show.counter(show.standby, "whep_hand_backs_failed_total")).isPositive();
        assertThat(show.counter(show.standby, "whep_adopted_total")).isZero();
        assertThat(show.ended).isFalse();
        assertThat(show.packets.getLast().from()).isEqualTo(Show.portOf(show.owner));
        show.assertSafe();
    }

    /**
     * The standby wakes to a new speaker's first packet, which waits for the next turn, and in that same turn leaps past an
     * owner that it no longer hears. SRTP refuses to seal an index that is not above the last.
     */
    @Test
    void thePaddingOfALeapDoesNotPassThePacketThatBeginsATake() throws Exception {
        Show show = new Show(1);
        Set<String> bridges = show.cluster.nodes(Role.BRIDGE).stream()
                .map(bridge -> bridge.node().name())
                .collect(Collectors.toSet());
        show.cluster.fleet().impose(show.owner, new Conditions(0, 0, 0, false, false, false, bridges, 0, 0));
        show.run(300);
        show.edges.kill(show.owner);
        show.edges.pause(show.standby, 900 * Timing.MS);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "ben"));
        show.run(2000);

        assertThat(show.packets.getLast().speakers()).isEqualTo("b");
        assertThat(show.packets.stream()
                        .filter(each -> each.speakers().equals("b"))
                        .findFirst()
                        .orElseThrow()
                        .accepted())
                .isTrue();
    }
}
