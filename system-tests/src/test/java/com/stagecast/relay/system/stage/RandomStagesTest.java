package com.stagecast.relay.system.stage;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.fault.Fleet;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import io.github.jaredmdobson.concentus.OpusException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Changes a stage at random while its brokers and mixers are killed, paused and cut off. */
@Slow
class RandomStagesTest {
    private static final List<String> NAMES = List.of("ann", "bo", "cy");
    private static final int[] TONES = {300, 700, 1100};

    /** In the first two, a mixer that is live in one lane is numbered above the other. */
    static LongStream seeds() {
        return LongStream.concat(LongStream.of(16, 19), LongStream.rangeClosed(1, Integer.getInteger("seeds", 4)))
                .distinct();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void onlyTheVoicesOfTheLastAnswerAreHeardAndNoSoundComesTwice(long seed) throws OpusException {
        Booth booth = new Booth(Scale.of(3, 2, 100), seed);
        Random random = new Random(seed * 0x9e3779b97f4a7c15L);
        for (int i = 0; i < TONES.length; i++) {
            booth.new Caster(NAMES.get(i), TONES[i]);
        }
        booth.stage("ann");
        booth.run(1000);
        for (int round = 0; round < 5; round++) {
            SimNode victim = booth.liveMixer();
            booth.cluster.world().after(random.nextLong(600 * MS), () -> harm(booth.cluster, victim, random));
            booth.run(random.nextLong(600));
            int chosen = 1 + random.nextInt(7);
            List<Integer> voices = IntStream.range(0, 3)
                    .filter(i -> ((chosen >> i) & 1) == 1)
                    .boxed()
                    .toList();
            List<Integer> tones = voices.stream().map(i -> TONES[i]).toList();

            booth.stage(voices.stream().map(NAMES::get).toArray(String[]::new));
            long answeredNs = booth.now();
            booth.run(7000);

            assertThat(booth.heard.since(answeredNs))
                    .noneMatch(piece -> IntStream.of(TONES).anyMatch(hz -> !tones.contains(hz) && piece.has(hz)));
            assertThat(booth.heard.hears(TONES)).isEqualTo(tones);
            assertThat(booth.mixers()).isEqualTo(2);
        }
        assertThat(booth.heard.repeats()).isEmpty();
        assertThat(booth.heard.longestGapMs(booth.heard.pieces.getFirst().playedNs()))
                .isLessThan(500);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theLastOfChangesThatOverlapDecidesWhoIsHeard(long seed) throws OpusException {
        Booth booth = new Booth(seed);
        Random random = new Random(seed * 0x9e3779b97f4a7c15L);
        for (int i = 0; i < TONES.length; i++) {
            booth.new Caster(NAMES.get(i), TONES[i]);
        }
        booth.run(1000);
        for (int round = 0; round < 6; round++) {
            for (int i = 0; i < 3; i++) {
                String speaker = NAMES.get(random.nextInt(NAMES.size()));
                String id = round + "-" + i;
                if (random.nextInt(4) == 0) {
                    booth.cluster.call(id, new Write.GrantFloor(Booth.ROOM, speaker), _ -> {});
                } else {
                    booth.cluster.call(id, new Write.SetStage(Booth.ROOM, someVoices(random)), _ -> {});
                }
                booth.run(random.nextLong(30, 400));
            }
            List<StageVoice> voices = someVoices(random);
            List<Integer> tones = voices.stream()
                    .map(voice -> TONES[NAMES.indexOf(voice.participant())])
                    .toList();

            booth.stage(voices.toArray(StageVoice[]::new));
            long answeredNs = booth.now();
            booth.run(1500);

            assertThat(booth.heard.since(answeredNs))
                    .noneMatch(piece -> IntStream.of(TONES).anyMatch(hz -> !tones.contains(hz) && piece.has(hz)));
            assertThat(booth.heard.hears(TONES)).isEqualTo(tones);
        }
        assertThat(booth.heard.repeats()).isEmpty();
    }

    private static List<StageVoice> someVoices(Random random) {
        int chosen = 1 + random.nextInt(7);
        return IntStream.range(0, NAMES.size())
                .filter(i -> ((chosen >> i) & 1) == 1)
                .mapToObj(i -> new StageVoice(NAMES.get(i)))
                .toList();
    }

    private static void harm(SimCluster cluster, SimNode victim, Random random) {
        Fleet fleet = cluster.fleet();
        Node node = victim.node();
        List<SimProcess> mixers = victim.mixers();
        switch (random.nextInt(5)) {
            case 0 -> fleet.kill(node);
            case 1 -> fleet.pause(node);
            case 2 -> mixers.forEach(SimProcess::pause);
            case 3 -> cut(cluster, node, other -> other.has(Role.BROKER));
            default -> cut(cluster, node, _ -> true);
        }
        cluster.world().after(random.nextLong(random.nextBoolean() ? 500 * MS : 2500 * MS), () -> {
            fleet.start(node);
            fleet.resume(node);
            fleet.impose(node, Conditions.NONE);
            mixers.forEach(SimProcess::resume);
        });
    }

    private static void cut(SimCluster cluster, Node node, Predicate<Node> from) {
        Set<String> others = cluster.layout().nodes().stream()
                .filter(from.and(other -> !other.equals(node)))
                .map(Node::name)
                .collect(Collectors.toSet());
        cluster.fleet().impose(node, new Conditions(0, 0, 0, false, false, false, others, 0, 0));
    }
}
