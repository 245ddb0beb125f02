package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Notice;
import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Cues among other calls, faults and wrong clocks, with speakers far enough to be told early. For more: {@code -Dschedules=500}. */
@Slow
class RandomCuesTest {
    private static final List<String> SPEAKERS = List.of("ann", "bob", "cat");

    private final List<List<Answer<RoomInfo>>> answers = new ArrayList<>();
    private Stage stage;
    private RandomGenerator random;

    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("schedules", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void playsNothingFencedAndLeavesEachSpeakerKnowingTheTruth(long seed) {
        stage = new Stage(1 + (int) (seed % 4), seed);
        random = stage.world.random();
        SPEAKERS.forEach(speaker -> stage.delay(speaker, random.nextLong(150 * MS)));
        for (int step = 0; step < 16; step++) {
            if (random.nextBoolean()) {
                answers.add(stage.begin(anyCall()));
            } else {
                inflict();
            }
            stage.world.runFor(random.nextLong(random.nextBoolean() ? 100 * MS : 2 * SECOND));
        }
        stage.world.runFor(12 * SECOND);
        stage.grant("cat");

        assertThat(stage.await(each -> each.speaker().equals("cat"))).isLessThan(5 * SECOND);
        stage.world.runFor(SECOND);
        assertThat(stage.fencedFrames()).isEmpty();
        assertNobodyWasToldOfAnothersGrant();
        Map<String, Long> grants = new HashMap<>();
        stage.told.forEach(each -> grants.put(each.speaker(), each.grant()));
        grants.values().removeIf(grant -> grant == 0);
        assertThat(grants).containsOnlyKeys("cat");
        Map<String, Cue> cues = new HashMap<>();
        stage.cues.forEach(each -> cues.put(each.speaker(), each.cue()));
        assertThat(cues.values()).isSubsetOf(Cue.NONE);
    }

    private void assertNobodyWasToldOfAnothersGrant() {
        Map<Long, String> holders = new HashMap<>();
        answers.stream().flatMap(List::stream).forEach(answer -> {
            if (answer instanceof Answer.Ok<RoomInfo>(RoomInfo room)) {
                holders.put(room.floor().grant(), room.floor().speaker());
            }
        });
        assertThat(stage.told)
                .filteredOn(each -> each.grant() != 0)
                .allMatch(each -> each.speaker().equals(holders.computeIfAbsent(each.grant(), _ -> each.speaker())));
    }

    private Write<RoomInfo> anyCall() {
        return switch (random.nextInt(6)) {
            case 0 -> new Write.RevokeFloor(ROOM);
            case 1, 2 -> new Write.GrantFloor(ROOM, any(SPEAKERS));
            case 3 ->
                new Write.GrantFloor(ROOM, any(SPEAKERS), Write.ANY_GRANT, 1 + random.nextLong(Notice.MAX_CUE_MS));
            default -> new Write.GrantFloor(ROOM, any(SPEAKERS), Write.ANY_GRANT, 1 + random.nextLong(1500));
        };
    }

    private void inflict() {
        String node = any(stage.cluster.layout().nodes().stream()
                .map(Node::name)
                .filter(name -> name.matches("(broker|registry).*"))
                .toList());
        long forNs = random.nextLong(2500 * MS);
        switch (random.nextInt(4)) {
            case 0 -> stage.restart(node);
            case 1 -> {
                stage.pause(node);
                stage.world.after(forNs, () -> stage.resume(node));
            }
            case 2 -> {
                stage.isolate(node, any(SPEAKERS));
                stage.world.after(forNs, stage::heal);
            }
            default -> stage.cluster.node(node).process().stepWallClock(random.nextInt(-4000, 4000));
        }
    }

    private String any(List<String> names) {
        return names.get(random.nextInt(names.size()));
    }
}
