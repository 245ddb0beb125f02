package com.stagecast.relay.drill.speak;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Sequencer;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Prints the figures of journal/how-many-lanes.md. */
class LaneCountTrial {
    @Test
    void faults() {
        for (String fault : List.of("none", "broker", "bridge", "lossy", "slow")) {
            long lost = 0;
            long gap = 0;
            double crossings = 0;
            for (int seed = 1; seed <= 10; seed++) {
                Stage stage = new Stage(seed);
                List<Address> brokers = stage.cluster.nodes(Role.BROKER).stream()
                        .map(n -> n.node().addressOf(Role.BROKER))
                        .toList();
                stage.delayNs = (from, to) -> brokers.contains(from) || brokers.contains(to) ? 40 * MS : MS;
                Stage.Caster ann = stage.ann(SpeakerOptions.DEFAULT);
                stage.run(6 * SECOND + seed * 2L * MS);
                long crossed = crossed(stage);
                long fromNs = stage.now();
                Node broker = stage.broker(Lane.A);
                Address victim = broker.addressOf(Role.BROKER);
                switch (fault) {
                    case "broker" -> stage.cluster.fleet().kill(broker);
                    case "bridge" ->
                        stage.cluster.nodes(Role.BRIDGE).stream()
                                .filter(n -> n.node().lane() == Lane.A)
                                .forEach(n -> stage.cluster.fleet().kill(n.node()));
                    case "lossy" ->
                        stage.lost = (from, _) -> from.equals(victim)
                                && stage.cluster.world().random().nextInt(20) == 0;
                    case "slow" ->
                        stage.delayNs = (from, to) -> from.equals(victim)
                                ? 640 * MS
                                : brokers.contains(from) || brokers.contains(to) ? 40 * MS : MS;
                    default -> {}
                }
                stage.run(10 * SECOND);
                crossings += (crossed(stage) - crossed) / 5000.0;
                List<Long> played = stage.finish(ann);
                lost = Math.max(
                        lost,
                        ann.sent.stream()
                                .filter(ns -> ns > fromNs - SECOND && !played.contains(ns))
                                .count());
                stage.heard.removeIf(frame -> frame.capturedNs() < fromNs - SECOND);
                gap = Math.max(gap, stage.longestGapMs());
            }
            System.out.println("TRIAL " + fault + " lost=" + lost + " gap=" + gap + " crossings=" + crossings);
        }
    }

    @Test
    void independentLoss() {
        for (double loss : new double[] {0.001, 0.01, 0.05}) {
            for (int lanes = 1; lanes <= 3; lanes++) {
                World world = new World(1);
                Sequencer merge = new Sequencer();
                long[] played = {0};
                Runnable drain = () -> {
                    while (merge.poll(world.nowNs()) != null) {
                        played[0]++;
                    }
                };
                for (int i = 1; i <= 1_000_000; i++) {
                    Frame frame = new Frame(1, i, i == 1, 0, 20_000, world.nowNs(), Lane.A, 1, new byte[0]);
                    for (int lane = 0; lane < lanes; lane++) {
                        if (world.random().nextDouble() >= loss) {
                            world.after(lane * 30L * MS, () -> {
                                merge.offer(frame, Mark.before(frame), world.nowNs() + 120 * MS);
                                drain.run();
                            });
                        }
                    }
                    world.runFor(20 * MS);
                }
                world.runFor(SECOND);
                drain.run();
                System.out.println("TRIAL loss=" + loss + " lanes=" + lanes + " lost=" + (1_000_000 - played[0]));
            }
        }
    }

    private static long crossed(Stage stage) {
        return stage.cluster.nodes(Role.BROKER).stream()
                .mapToLong(node -> node.counter("frames_sent_total"))
                .sum();
    }
}
