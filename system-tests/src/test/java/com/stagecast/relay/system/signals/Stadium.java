package com.stagecast.relay.system.signals;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** A simulated room with a speaker and fans who react and raise their hands. */
final class Stadium {
    static final String ROOM = "final";

    final SimCluster cluster;
    final World world;
    final List<Fan> fans = new ArrayList<>();

    /** Checks that no total which it is told ever falls. */
    final class Fan implements ListenerEvents {
        final String name;
        final SimProcess phone = cluster.client();
        final ListenerMachine machine;
        Map<String, Long> totals = Map.of();
        int timesTold;
        int timesLowered;

        private Fan(String name, ListenerOptions options) {
            this.name = name;
            String token = cluster.token(name, ROOM, Claims.Access.LISTENER);
            machine = phone.run(new ListenerMachine(phone, cluster.relay(), token, options, this));
        }

        void act(Consumer<ListenerMachine> action) {
            phone.post(() -> action.accept(machine));
        }

        Node server() {
            return cluster.node(Objects.requireNonNull(machine.seating()).server())
                    .node();
        }

        @Override
        public void onFrame(Frame frame) {}

        @Override
        public boolean wantsReactions() {
            return true;
        }

        @Override
        public void onReactions(Map<String, Long> now) {
            totals.forEach((reaction, before) -> assertThat(now.get(reaction)).isGreaterThanOrEqualTo(before));
            totals = now;
            timesTold++;
        }

        @Override
        public void onHandLowered() {
            timesLowered++;
        }
    }

    Stadium(long seed) {
        this(SimCluster.start(Scale.of(2, 3, 50), seed), new Write.CreateRoom(ROOM));
    }

    Stadium(SimCluster cluster, Write.CreateRoom room) {
        this.cluster = cluster;
        world = cluster.world();
        cluster.ok(room);
        cluster.ok(new Write.GrantFloor(ROOM, "caster"));
        SimProcess studio = cluster.client();
        String token = cluster.token("caster", ROOM, Claims.Access.SPEAKER);
        talk(
                studio,
                studio.run(new SpeakerMachine(
                        studio, cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {})));
    }

    Fan join(String name, String cell) {
        return join(name, ListenerOptions.DEFAULT.preferring(cell));
    }

    Fan join(String name, ListenerOptions options) {
        Fan fan = new Fan(name, options);
        fans.add(fan);
        assertThat(world.runUntil(() -> fan.machine.state() == ListenerState.LISTENING, 10 * SECOND))
                .isTrue();
        return fan;
    }

    /** Half of them in each cell. They have their standbys when it returns. */
    void fill(int count) {
        for (int i = 0; i < count; i++) {
            join("fan-" + i, "cell-" + (1 + i % 2));
        }
        runFor(2);
    }

    void runFor(double seconds) {
        world.runFor((long) (seconds * SECOND));
    }

    long total(String reaction) {
        return cluster.ok(new Read.GetReactions(ROOM)).totals().get(reaction);
    }

    /** Page by page. */
    List<Read.Hand> hands() {
        List<Read.Hand> hands = new ArrayList<>();
        String after = "";
        do {
            Read.HandPage page = cluster.ok(new Read.ListHands(ROOM, after, 3));
            hands.addAll(page.hands());
            after = page.next();
        } while (!after.isEmpty());
        return hands;
    }

    List<String> raised() {
        return hands().stream().map(Read.Hand::participant).toList();
    }

    Node leader(Role role, String cell) {
        return cluster.nodes(role).stream()
                .filter(each -> each.node().cell().equals(cell)
                        && each.isRunning()
                        && each.log().isLeader())
                .findFirst()
                .orElseThrow()
                .node();
    }

    private void talk(SimProcess studio, SpeakerMachine speaker) {
        studio.post(() -> speaker.send(new byte[80], 20_000, studio.nowNs()));
        world.after(20 * MS, () -> talk(studio, speaker));
    }
}
