package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.system.fencing.Stage.Harm;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens a holdover or a slot's barrier, and packs random faults and further calls into it. Faults at random times seldom land in
 * those few hundred milliseconds. For more schedules: {@code -Dschedules=2000}.
 */
@Slow
class FaultsInsideFencesTest {
    private static final List<String> BROKERS =
            List.of("broker-a1", "broker-b1", "broker-a1", "broker-b1", "broker-a2", "broker-b2");

    private final List<Harm> harms = new ArrayList<>();
    private final List<Answered> answered = new ArrayList<>();
    private final List<String> stopped = new ArrayList<>();
    private Stage stage;
    private Random random;
    private int calls;

    /** From this moment on, no earlier grant may be played. */
    private record Answered(long atNs, long grant) {}

    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("schedules", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void playsNothingFencedAndRecovers(long seed) {
        stage = new Stage(1 + (int) (seed % 4), seed);
        random = new Random(stage.world.random().nextLong());
        stage.harm((from, to, bytes) -> harms.stream()
                .mapToLong(harm -> harm.delayNs(from, to, bytes))
                .reduce(0, (one, other) -> one == Harm.LOST || other == Harm.LOST ? Harm.LOST : one + other));
        if (random.nextBoolean()) {
            openHoldover();
        } else {
            drain(BROKERS.get(random.nextInt(2)));
            runUntil(catalog ->
                    catalog.slots().stream().anyMatch(slot -> !slot.deposed().isEmpty()));
        }
        for (int step = 0; step < 10; step++) {
            stage.world.runFor(random.nextLong(random.nextBoolean() ? 30 * MS : 500 * MS));
            if (random.nextInt(3) == 0) {
                call();
            } else {
                inflict();
            }
        }
        stage.world.runFor(6 * SECOND);
        BROKERS.forEach(broker -> stage.cluster.call(new Write.CancelDrain(Write.Target.NODE, broker)));
        stage.grant("cat");

        assertThat(stage.await(each -> each.speaker().equals("cat"))).isLessThan(5 * SECOND);
        assertThat(stage.fencedFrames()).isEmpty();
        for (Answered call : answered) {
            assertThat(stage.played)
                    .filteredOn(
                            each -> each.atNs() > call.atNs() && each.frame().grant() < call.grant())
                    .as("played after " + call)
                    .isEmpty();
        }
    }

    /** The wait is committed, and the brokers do not hear of it. */
    private void openHoldover() {
        change(new Write.GrantFloor(ROOM, "bob"));
        long forNs = 400 * MS + random.nextLong(2 * SECOND);
        long[] untilNs = {0};
        harms.add((from, to, _) -> {
            if (untilNs[0] == 0
                    && anyMemberHas(catalog -> catalog.room(ROOM).notice().isScheduled())) {
                untilNs[0] = stage.world.nowNs() + forNs;
            }
            boolean leavesRegistry = from.startsWith("registry") && !to.startsWith("registry");
            return leavesRegistry && stage.world.nowNs() < untilNs[0] ? Harm.LOST : 0;
        });
        if (random.nextBoolean()) {
            runUntil(catalog -> catalog.room(ROOM).notice().isScheduled());
        }
    }

    private void call() {
        switch (random.nextInt(7)) {
            case 0 -> change(new Write.RevokeFloor(ROOM));
            case 1 ->
                stage.cluster.call(
                        "inside-" + calls++, new Write.RemoveParticipant(ROOM, any(List.of("ann", "bob"))), _ -> {});
            case 2 -> drain(any(BROKERS));
            default -> change(new Write.GrantFloor(ROOM, any(List.of("ann", "bob", "cat"))));
        }
    }

    private void inflict() {
        String broker = any(BROKERS);
        String node = random.nextInt(3) == 0 ? stage.leaders().findFirst().orElse(broker) : broker;
        String others = any(List.of("registry", "cell", "broker", ""));
        long lateNs = random.nextLong(400 * MS);
        long forNs = random.nextLong(random.nextBoolean() ? 300 * MS : 2500 * MS);
        switch (random.nextInt(8)) {
            case 0 -> stop(node, () -> stage.pause(node), () -> stage.resume(node), forNs);
            case 1, 2 -> stop(node, () -> stage.kill(node), () -> stage.start(node), forNs / 4);
            case 3 -> harm(Harm.between(broker, others), forNs);
            case 4 -> harm((from, to, _) -> to.equals(broker) && from.startsWith(others) ? lateNs : 0, forNs);
            case 5 -> harm((from, to, _) -> from.equals(broker) && to.startsWith(others) ? lateNs : 0, forNs);
            default -> // It keeps its twin, its speakers and its leases, and gets no more of the catalog.
                harm(
                        (from, to, bytes) -> to.equals(broker) && bytes > 60 && from.matches("(registry|cell|broker).*")
                                ? Harm.LOST
                                : 0,
                        forNs);
        }
    }

    private void stop(String node, Runnable begin, Runnable end, long forNs) {
        if (!stopped.contains(node)) {
            stopped.add(node);
            begin.run();
            stage.world.after(forNs, () -> {
                stopped.remove(node);
                end.run();
            });
        }
    }

    private void harm(Harm harm, long forNs) {
        harms.add(harm);
        stage.world.after(forNs, () -> harms.remove(harm));
    }

    private void drain(String broker) {
        stage.cluster.call("inside-" + calls++, new Write.Drain(Write.Target.NODE, broker, 60_000), _ -> {});
    }

    private void change(Write<RoomInfo> write) {
        stage.cluster.call("inside-" + calls++, write, answer -> {
            if (answer instanceof Answer.Ok<RoomInfo>(RoomInfo room)
                    && !room.floor().pending()) {
                answered.add(new Answered(stage.world.nowNs(), room.floor().grant()));
            }
        });
    }

    private void runUntil(Predicate<Catalog> reached) {
        assertThat(stage.world.runUntil(() -> anyMemberHas(reached), 5 * SECOND))
                .isTrue();
    }

    private boolean anyMemberHas(Predicate<Catalog> state) {
        return stage.cluster.nodes(Role.REGISTRY).stream()
                .filter(SimNode::isRunning)
                .anyMatch(member -> state.test(member.machine(Registry.class).catalog()));
    }

    private String any(List<String> names) {
        return names.get(random.nextInt(names.size()));
    }
}
