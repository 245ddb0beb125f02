package com.stagecast.relay.core.admit;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.admit.AdmissionQueue.Passage;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.testing.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** A queue in front of one worker, which takes 2 ms for a join. */
class AdmissionQueueTest {
    private static final int PER_SECOND = 500;

    private final World world = new World(1);
    private final SimProcess server = world.spawn(host(0));
    private Passage passage = Passage.OPEN;
    private final AdmissionQueue queue = new AdmissionQueue(server, () -> passage);

    AdmissionQueueTest() {
        server.setWorkNs(SECOND / PER_SECOND);
        step();
    }

    @Test
    void servesAtItsFullRateAndInTimeUnderTenTimesItsCapacity() {
        flood(3, n -> host(n + 1));
        List<Visitor> visitors = flood(4, n -> host(n + 100_000));
        world.runFor(2 * SECOND);

        assertThat(visitors)
                .filteredOn(visitor -> visitor.wasServed() && visitor.waitedNs < 1100 * MS)
                .hasSizeGreaterThan(4 * PER_SECOND * 97 / 100);
        assertThat(visitors)
                .filteredOn(visitor -> visitor.wasRefusedAtOnce)
                .isNotEmpty()
                .allMatch(visitor -> visitor.awayNs >= 250 * MS);
        assertThat(visitors).allMatch(visitor -> visitor.wasServed() || visitor.awayNs > 0);
        assertThat(visitors).filteredOn(Visitor::wasServed).allMatch(visitor -> visitor.waitedNs < 3100 * MS);
    }

    @Test
    @KnownIssue("the longest wait")
    void aLastingFloodKeepsNobodyWaitingForOverASecond() {
        flood(3, n -> host(n + 1));
        List<Visitor> visitors = flood(4, n -> host(n + 100_000));
        world.runFor(2 * SECOND);

        assertThat(visitors)
                .filteredOn(Visitor::wasServed)
                .as("the longest wait")
                .allMatch(visitor -> visitor.waitedNs < 1100 * MS);
    }

    @Test
    void aDisplacedListenerGoesBeforeAFullQueueOfNewcomers() {
        flood(1, n -> host(n + 1));

        Visitor displaced = new Visitor(host(1), true);
        world.runFor(60 * MS);

        assertThat(displaced.wasServed()).isTrue();
    }

    @Test
    void joinsWhoseClientsStillWaitGoBeforeThoseThatHaveFallenSilent() {
        passage = Passage.SHUT;
        Visitor patient = new Visitor(host(1), false);
        for (int n = 0; n < PER_SECOND; n++) {
            new Visitor(host(n + 10), false);
        }
        patient.onHeard.run();
        Visitor restarted = new Visitor(host(2), false);
        passage = Passage.OPEN;
        world.runFor(60 * MS);

        assertThat(List.of(patient, restarted)).allMatch(Visitor::wasServed);
    }

    @Test
    void aCrowdThatTakesLessThanTwoSecondsIsNotToldToRestThoughItsStartIsSlow() {
        server.setWorkNs(2 * SECOND / PER_SECOND);
        world.after(450 * MS, () -> server.setWorkNs(SECOND / PER_SECOND));
        List<Visitor> crowd = new ArrayList<>();
        for (int n = 0; n < 5 * PER_SECOND / 4; n++) {
            crowd.add(new Visitor(host(n + 1), false));
            world.runFor(MS);
            assertThat(queue.state().welcome()).isEqualTo(1);
        }
        world.runFor(1500 * MS);

        assertThat(crowd).allMatch(Visitor::wasServed);
    }

    @Test
    void aLongQueueThatOnlyDrainsDoesNotLengthenTheRest() {
        for (int n = 0; n < 5 * PER_SECOND / 2; n++) {
            new Visitor(host(n + 1), false);
        }
        for (int step = 0; step < 25; step++) {
            world.runFor(100 * MS);
            assertThat(queue.state().retryNs()).isEqualTo(AdmissionQueue.RETRY_NS);
        }
    }

    @Test
    void whoeverWaitsInVainASecondTimeIsRefusedAndNotOnlySentOn() {
        passage = Passage.SHUT;
        List<Visitor> refused = new ArrayList<>();
        new Visitor(host(1), true) {
            @Override
            public void refuse() {
                refused.add(this);
            }
        };
        world.runFor(2100 * MS);

        assertThat(refused).hasSize(1);
    }

    @Test
    void aHostThatFloodsWaitsOnlyBehindItself() {
        flood(1, _ -> host(1));

        Visitor other = new Visitor(host(2), false);
        world.runFor(60 * MS);

        assertThat(other.wasServed()).isTrue();
        assertThat(queue.state().fairWaitNs()).as("the wait that doors hear of").isLessThan(10 * MS);
    }

    @Test
    void aStampedeThatComesBackWhenItIsToldTakesLittleLongerThanItsWork() {
        List<Visitor> tries = new ArrayList<>();
        for (int n = 0; n < 3 * PER_SECOND; n++) {
            Address from = host(n + 1);
            world.after(n * MS / 10, () -> insist(from, tries));
        }

        world.runFor(3200 * MS);

        assertThat(tries).filteredOn(Visitor::wasServed).hasSize(3 * PER_SECOND);
    }

    @Test
    void aStallAsACrowdArrivesTurnsNobodyAway() {
        server.pause();
        world.after(200 * MS, server::resume);
        List<Visitor> crowd = new ArrayList<>();
        for (int n = 0; n < PER_SECOND; n++) {
            crowd.add(new Visitor(host(n + 1), false));
            world.runFor(MS / 2);
        }
        world.runFor(SECOND);

        assertThat(crowd).allMatch(Visitor::wasServed);
    }

    @Test
    void norDoWorkersThatItLeavesATenthOfTheirTimeAtFirst() {
        server.setWorkNs(10 * SECOND / PER_SECOND);
        world.after(500 * MS, () -> server.setWorkNs(SECOND / PER_SECOND));
        List<Visitor> crowd = new ArrayList<>();
        for (int n = 0; n < PER_SECOND; n++) {
            crowd.add(new Visitor(host(n + 1), false));
            world.runFor(MS / 2);
        }
        world.runFor(1500 * MS);

        assertThat(crowd).allMatch(Visitor::wasServed);
    }

    @Test
    void aLongQueueIsSentOnToServersThatHaveNoneAndNobodyIsToldToRest() {
        queue.setHandOverNs(100 * MS);
        List<Visitor> visitors = flood(1, n -> host(n + 1));
        world.runFor(400 * MS);

        assertThat(visitors).allMatch(visitor -> visitor.wasServed() || visitor.awayNs == AdmissionQueue.ELSEWHERE);
        assertThat(visitors).filteredOn(Visitor::wasServed).hasSizeGreaterThan(PER_SECOND);
    }

    @Test
    void slowHopsBetweenThreadsDoNotIdleTheWorker() {
        List<Visitor> crowd = new ArrayList<>();
        for (int n = 0; n < PER_SECOND; n++) {
            crowd.add(new Visitor(host(n + 1), false) {
                @Override
                public void start(AdmissionQueue.Turn turn) {
                    server.offload(() -> true, genuine -> {
                        waitedNs = 1;
                        turn.onWorked();
                        world.after(60 * MS, () -> turn.end(genuine));
                    });
                }
            });
        }
        world.runFor(1100 * MS);

        assertThat(crowd).allMatch(Visitor::wasServed);
    }

    @Test
    void whoeverFindsNoSeatInTwoSecondsIsSentOn() {
        passage = Passage.SHUT;
        Visitor visitor = new Visitor(host(1), false);
        world.runFor(1900 * MS);
        assertThat(visitor.awayNs).isZero();

        world.runFor(200 * MS);

        assertThat(visitor.awayNs).isEqualTo(AdmissionQueue.ELSEWHERE);
    }

    @Test
    void allWhoWaitAreSentOnOnceOnlyOtherServersHaveSeats() {
        List<Visitor> visitors = flood(1, n -> host(n + 1));
        passage = Passage.DIVERTED;
        world.runFor(60 * MS);

        assertThat(visitors).allMatch(visitor -> visitor.wasServed() || visitor.awayNs > 0);
    }

    @Test
    void regainsItsRateAfterALongWaitForSeats() {
        passage = Passage.SHUT;
        List<Visitor> visitors = flood(5, n -> host(n + 1));
        passage = Passage.OPEN;
        visitors.addAll(flood(1, n -> host(n + 1)));

        assertThat(visitors).filteredOn(Visitor::wasServed).hasSizeGreaterThan(PER_SECOND * 9 / 10);
    }

    @Test
    void turnsThatAreNeverEndedDoNotStopItForGood() {
        for (int n = 0; n < 8; n++) {
            new Visitor(host(n + 1), false) {
                @Override
                public void start(AdmissionQueue.Turn turn) {}
            };
        }
        world.runFor(10 * SECOND);

        Visitor next = new Visitor(host(9), false);
        world.runFor(60 * MS);

        assertThat(next.wasServed()).isTrue();
    }

    private List<Visitor> flood(int seconds, IntFunction<Address> from) {
        List<Visitor> visitors = new ArrayList<>();
        for (int n = 0; n < 10 * PER_SECOND * seconds; n++) {
            visitors.add(new Visitor(from.apply(n), false));
            world.runFor(SECOND / (10 * PER_SECOND));
        }
        return visitors;
    }

    private void insist(Address from, List<Visitor> tries) {
        tries.add(new Visitor(from, false) {
            @Override
            public void turnAway(long forNs) {
                world.after(forNs, () -> insist(from, tries));
            }
        });
    }

    private void step() {
        queue.step(server.nowNs());
        world.after(20 * MS, this::step);
    }

    private static Address host(int number) {
        return Address.ipv4(0x0a000001 + number, 7000);
    }

    private class Visitor implements AdmissionQueue.Join {
        private final long cameNs = world.nowNs();
        final boolean wasRefusedAtOnce;
        final Runnable onHeard;
        long waitedNs;
        long awayNs;

        Visitor(Address from, boolean isDisplaced) {
            onHeard = queue.add(from, isDisplaced, this);
            wasRefusedAtOnce = awayNs > 0;
        }

        boolean wasServed() {
            return waitedNs > 0;
        }

        @Override
        public void start(AdmissionQueue.Turn turn) {
            server.offload(() -> true, genuine -> {
                waitedNs = world.nowNs() - cameNs;
                turn.end(genuine);
            });
        }

        @Override
        public void turnAway(long forNs) {
            awayNs = forNs;
        }
    }
}
