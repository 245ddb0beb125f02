package com.stagecast.relay.drill.fuzz;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims.Access;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What random schedules found, each with its luck taken out, since any change to the code changes a seed's run. */
class FoundByFuzzingTest {
    private final SimCluster cluster = SimCluster.start(Scale.of(1, 2, 10), 1);
    private final World world = cluster.world();
    private int toLose;
    private long playedNs;
    private long longestGapNs;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5, 8})
    void aLinksFirstBurstOfLossMayHitTheRequestsToTheStandby(int burst) {
        ListenerMachine listener = listenFromAfar();
        toLose = burst;
        cluster.fleet()
                .kill(cluster.node(Objects.requireNonNull(listener.seating()).server())
                        .node());
        assertHearsOn();
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 60, 100})
    @Slow
    void bridgesGetTheirLinksBackFromACopyThatTookThemAndDied(int floodMs) {
        listenFromAfar();
        floodFromBridges(floodMs * MS);
        assertHearsOn();
    }

    @Test
    void twoLiveCopiesOfABridgeDoNotKeepItsLinksUpAndSilent() {
        listenFromAfar();
        floodFromBridges(3 * SECOND);
        assertThat(Math.max(longestGapNs, world.nowNs() - playedNs)).isLessThan(2 * SECOND);
    }

    private void floodFromBridges(long forNs) {
        Conditions flooding = new Conditions(0, 0, 0, false, false, true, Set.of(), 0, 0);
        List<SimNode> bridges = cluster.nodes(Role.BRIDGE);
        bridges.forEach(bridge -> cluster.fleet().impose(bridge.node(), flooding));
        world.runFor(forNs);
        bridges.forEach(bridge -> cluster.fleet().impose(bridge.node(), Conditions.NONE));
    }

    private void assertHearsOn() {
        world.runFor(2 * SECOND);
        assertThat(world.nowNs() - playedNs).isLessThan(50 * MS);
        assertThat(longestGapNs).isLessThanOrEqualTo(500 * MS);
    }

    private ListenerMachine listenFromAfar() {
        cluster.ok(new Write.CreateRoom("match"));
        cluster.ok(new Write.GrantFloor("match", "caster"));
        SimProcess studio = cluster.client();
        String token = cluster.token("caster", "match", Access.SPEAKER);
        talk(
                studio,
                studio.run(new SpeakerMachine(
                        studio, cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {})));
        SimProcess phone = cluster.client();
        farAndLosing(phone.address());
        ListenerMachine listener = phone.run(new ListenerMachine(
                phone,
                cluster.relay(),
                cluster.token("ann", "match", Access.LISTENER),
                ListenerOptions.DEFAULT,
                this::onFrame));
        world.runFor(4 * SECOND);

        longestGapNs = 0;
        return listener;
    }

    private void farAndLosing(Address phone) {
        world.setNetwork((from, to, _, arriveAfterNs) -> {
            if (!from.equals(phone) || toLose-- <= 0) {
                arriveAfterNs.accept(from.equals(phone) || to.equals(phone) ? 40 * MS : MS / 10);
            }
        });
    }

    private void talk(SimProcess studio, SpeakerMachine speaker) {
        studio.post(() -> speaker.send(new byte[80], 20_000, studio.nowNs()));
        world.after(20 * MS, () -> talk(studio, speaker));
    }

    private void onFrame(Frame frame) {
        longestGapNs = Math.max(longestGapNs, world.nowNs() - playedNs);
        playedNs = world.nowNs();
    }
}
