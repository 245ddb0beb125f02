package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Hand-offs under faults far beyond what the other promises allow for: any cut through cells, brokers, members and
 * speakers, with restarts and pauses on either side. Run more seeds with {@code -Dseeds=1000 -DfirstSeed=1}.
 */
class RandomPartitionTest {
    private static final List<String> SPEAKERS = List.of("ann", "bob", "cat");

    static LongStream seeds() {
        long first = Long.getLong("firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("seeds", 4));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    @Slow
    void playsNoFencedFrameAndRecovers(long seed) {
        int cells = 2 + (int) (seed % 3);
        Stage stage = new Stage(cells, seed);
        RandomGenerator random = stage.world.random();
        List<String> outside = new ArrayList<>();
        List<String> relays = new ArrayList<>();
        for (Node node : stage.cluster.layout().nodes()) {
            if (node.cell().isEmpty()) {
                outside.add(node.name());
            }
            if (node.name().matches(".*(broker|bridge|registry).*")) {
                relays.add(node.name());
            }
        }

        for (int step = 0; step < 40; step++) {
            String relay = relays.get(random.nextInt(relays.size()));
            switch (random.nextInt(10)) {
                case 0, 1 -> stage.isolate(island(random, outside, cells));
                case 2 -> stage.heal();
                case 3, 4 -> stage.restart(relay);
                case 5 -> {
                    stage.pause(relay);
                    stage.world.after(random.nextLong(3 * SECOND), () -> stage.resume(relay));
                }
                case 6 -> stage.begin(new Write.RevokeFloor(Stage.ROOM));
                default -> stage.begin(new Write.GrantFloor(Stage.ROOM, SPEAKERS.get(random.nextInt(SPEAKERS.size()))));
            }
            stage.world.runFor(random.nextBoolean() ? random.nextLong(100 * MS) : random.nextLong(2 * SECOND));
        }
        stage.heal();
        stage.world.runFor(6 * SECOND);
        stage.grant("cat");

        assertThat(stage.await(
                        each -> each.speaker().equals("cat") && each.listener().equals("cell-1")))
                .as("seed %d recovers", seed)
                .isLessThan(10 * SECOND);
        assertThat(stage.fencedFrames()).as("seed %d", seed).isEmpty();
    }

    private static String[] island(RandomGenerator random, List<String> outside, int cells) {
        List<String> names = new ArrayList<>(outside);
        names.addAll(SPEAKERS);
        for (int cell = 0; cell < cells; cell++) {
            names.add(Layout.cellName(cell));
        }
        names.removeIf(name -> random.nextDouble() > (name.startsWith("registry") ? 0.2 : 0.4));
        if (names.contains(Layout.cellName(cells - 1))) {
            names.add(Stage.FAR);
        }
        return names.toArray(String[]::new);
    }
}
