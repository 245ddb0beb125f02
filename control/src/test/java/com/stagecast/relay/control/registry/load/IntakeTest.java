package com.stagecast.relay.control.registry.load;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The line and its window, in front of a server of which they know neither the speed nor the distance. */
class IntakeTest {
    private final World world = new World(1);
    private final SimProcess env = world.spawn(Address.ipv4(1, 7000));
    private final InFlight inFlight = new InFlight(env, 32, 60 * MS);
    private final Intake intake = new Intake(env, inFlight::hasRoom);
    private final List<String> refusedRooms = new ArrayList<>();
    private int capacityPerS = 5000;
    private long distanceMs = 5;
    private long jitterMs;
    private int lossPercent;
    private long arrivalNs;
    private long idleAtNs;
    private long calls;
    private long finished;
    private long longestQueueNs;

    @ParameterizedTest
    @CsvSource({"500, 2", "5000, 2", "20000, 20", "2000, 400", "10000, 400"})
    void threeTimesTheCapacityKeepsTheServerBusyAndItsQueueShort(int capacity, int distance) {
        capacityPerS = capacity;
        distanceMs = distance;
        offer(3 * capacity, 5000);
        finished = longestQueueNs = 0;
        offer(3 * capacity, 20_000);

        assertThat(finished).isGreaterThan(19L * capacity);
        assertThat(longestQueueNs / MS).isLessThan(distance + 250);
    }

    @ParameterizedTest
    @CsvSource({"4000, 2", "2000, 400"})
    void aLoadThatFitsIsNeverRefusedEvenIfItStartsAtOnce(int perSecond, int distance) {
        distanceMs = distance;
        offer(1, 2000);
        offer(perSecond, 5000);

        assertThat(refusedRooms).isEmpty();
    }

    @Test
    void delaysThatDoNotComeFromTheLoadCostLittleOfIt() {
        jitterMs = 200;
        offer(2500, 5000);
        finished = 0;
        offer(2500, 20_000);

        assertThat(finished).isGreaterThan(49_000);
    }

    @Test
    void workThatIsLostOnTheWayIsNotTakenForAQueue() {
        offer(1000, 2000);
        lossPercent = 70;
        offer(1000, 10_000);

        assertThat(refusedRooms.size()).isZero();
    }

    @Test
    void aBurstThatTakesUnderASecondIsWorkedOff() {
        offer(4_000_000, 1);
        offer(0, 1000);

        assertThat(finished).isEqualTo(4000);
    }

    @Test
    void theServerStaysBusyWhenItsDistanceGrowsDuringAnOverload() {
        offer(15_000, 3000);
        distanceMs = 300;
        offer(15_000, 4000);
        finished = 0;
        offer(15_000, 2000);

        assertThat(finished).isGreaterThan(9500);
    }

    @Test
    void aServerThatHasStoppedIsNotTakenForOneThatIsOverloaded() {
        offer(1000, 2000);
        distanceMs = 3_600_000;
        offer(1000, 10_000);

        assertThat(refusedRooms).isEmpty();
    }

    @Test
    void aRoomThatFloodsTheLineHasOnlyItsOwnCallsRefused() {
        for (int ms = 0; ms < 5000; ms++) {
            IntStream.range(0, 20).forEach(_ -> call("flooding"));
            offer(2000, 1);
        }

        assertThat(Set.copyOf(refusedRooms)).containsExactly("flooding");
    }

    private void offer(int perSecond, int forMs) {
        long offered = 0;
        for (long ms = 1; ms <= forMs; ms++) {
            for (; offered < perSecond * ms / 1000; offered++) {
                call("room-" + calls);
            }
            world.runFor(MS + MS / 1000);
            intake.onTick(env.nowNs());
        }
    }

    private void call(String room) {
        long nonce = calls++;
        intake.add(nonce, room, () -> begin(nonce), () -> refusedRooms.add(room));
    }

    private void begin(long nonce) {
        inFlight.onBegun(nonce);
        if (lossPercent > 0 && world.random().nextInt(100) < lossPercent) {
            return;
        }
        idleAtNs = Math.max(idleAtNs, world.nowNs()) + SECOND / capacityPerS;
        longestQueueNs = Math.max(longestQueueNs, idleAtNs - world.nowNs());
        long lateMs = new Random(world.nowNs() / (50 * MS) * 0x9E3779B97F4A7C15L).nextLong(jitterMs + 1);
        arrivalNs = Math.max(arrivalNs, idleAtNs + (distanceMs + lateMs) * MS);
        world.after(arrivalNs - world.nowNs(), () -> {
            finished++;
            inFlight.onFinished(nonce);
        });
    }
}
