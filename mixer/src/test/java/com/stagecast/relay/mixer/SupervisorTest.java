package com.stagecast.relay.mixer;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SupervisorTest {
    private static final long FINAL = 1;

    private final List<Fake> started = new ArrayList<>();
    private final Counters counters = new Counters();
    private final Supervisor supervisor = new Supervisor(Fake::new, counters, false);
    private long poison;
    private boolean startsWell = true;
    private boolean startsSlowly;

    private final class Fake implements Supervisor.Worker {
        List<Long> ids = List.of();
        boolean isAlive = startsWell;
        boolean isStalled = startsSlowly;
        long answers;

        Fake() {
            started.add(this);
        }

        @Override
        public void mix(List<Job> jobs) {
            if (isAlive && !isStalled) {
                ids = jobs.stream().map(Job::id).toList();
                isAlive = !ids.contains(poison);
                answers++;
            }
        }

        @Override
        public long answers() {
            return answers;
        }

        @Override
        public boolean isAlive() {
            return isAlive;
        }

        @Override
        public void kill() {
            isAlive = false;
        }
    }

    @Test
    void aStageThatKeepsCrashingItsWorkerEndsUpAloneAndNeverHarmsAMainRoom() {
        supervisor.mix(jobs(17));
        run(1);
        Fake ofFinal = workerOf(FINAL);

        poison = 7;
        run(3);

        assertThat(mixed()).hasSize(16).doesNotContain(poison);
        assertThat(workerOf(FINAL)).isSameAs(ofFinal);
        List<Fake> innocent =
                alive().stream().filter(each -> !each.ids.isEmpty()).toList();
        int starts = started.size();
        run(60);
        assertThat(alive()).containsAll(innocent);
        assertThat(started.size() - starts).isBetween(10, 13);

        poison = 0;
        run(6);
        assertThat(mixed()).hasSize(17);
    }

    @Test
    void aStalledWorkerIsKilledAfterThreeSecondsAndTheSpareTakesItsStage() {
        supervisor.mix(jobs(1));
        run(1);
        Fake stalled = workerOf(FINAL);
        Fake spare = started.getLast();

        stalled.isStalled = true;
        run(2);
        assertThat(stalled.isAlive).isTrue();
        run(2);

        assertThat(stalled.isAlive).isFalse();
        assertThat(workerOf(FINAL)).isSameAs(spare);
        assertThat(counters.get("mixer_failures_total:stalled").value()).isOne();
    }

    @Test
    void aRoomThatBecomesMainKeepsItsMixerAndIsPartedFromTheOthersAtTheFirstFailure() {
        List<Job> jobs = new ArrayList<>(jobs(9));
        supervisor.mix(jobs);
        Fake shared = workerOf(5);

        jobs.replaceAll(job -> job.id() == 5 ? job.with(true, false) : job);
        supervisor.mix(jobs);
        run(1);
        assertThat(workerOf(5)).isSameAs(shared);

        shared.kill();
        run(1);
        assertThat(workerOf(5).ids).containsExactly(5L);
    }

    @Test
    void noWorkerRunsBeforeTheFirstStageAndOneIsLeftAfterTheLast() {
        run(5);
        assertThat(started).isEmpty();

        supervisor.mix(jobs(5));
        run(1);
        workerOf(2).kill();
        run(1);
        supervisor.mix(List.of());
        run(2);

        assertThat(alive()).singleElement().matches(each -> each.ids.isEmpty());
    }

    @Test
    void aSpareThatDiesIsReplacedAtOnce() {
        supervisor.mix(jobs(1));
        run(2);

        started.getLast().kill();
        run(1);

        assertThat(alive()).hasSize(2);
    }

    @Test
    void aWorkerThatCannotStartIsTriedAgainButNotAtOnce() {
        startsWell = false;
        supervisor.mix(jobs(1));
        run(20);
        assertThat(started).hasSizeBetween(4, 6);

        startsWell = true;
        run(6);
        assertThat(mixed()).containsExactly(FINAL);
    }

    @Test
    void onlyAFirstWorkerThatHasYetToAnswerCountsAsStarting() {
        startsSlowly = true;
        supervisor.mix(jobs(1));
        run(3);
        assertThat(supervisor.isStarting()).isTrue();

        started.getFirst().kill();
        run(3);

        assertThat(started).hasSize(2);
        assertThat(supervisor.isStarting()).isFalse();
    }

    private static List<Job> jobs(int count) {
        return LongStream.rangeClosed(1, count)
                .mapToObj(id ->
                        new Job(id, "room-" + id, id == FINAL, false, "core", Lane.A, Address.ipv4(1, 1), List.of()))
                .toList();
    }

    private void run(int seconds) {
        for (long ns = 0; ns < seconds * Timing.SECOND; ns += Supervisor.LOOK_EVERY_NS) {
            supervisor.look();
        }
    }

    private List<Fake> alive() {
        return started.stream().filter(Fake::isAlive).toList();
    }

    private List<Long> mixed() {
        return alive().stream().flatMap(each -> each.ids.stream()).toList();
    }

    private Fake workerOf(long id) {
        return alive().stream()
                .filter(each -> each.ids.contains(id))
                .findFirst()
                .orElseThrow();
    }
}
