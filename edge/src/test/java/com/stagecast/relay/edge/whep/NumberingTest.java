package com.stagecast.relay.edge.whep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class NumberingTest {
    private record Report(long used, long lent) {}

    /** One run of a server, and what it has said. */
    private static final class Run {
        final Numbering numbering;
        final List<Long> marks = new ArrayList<>();
        final List<Report> reports = new ArrayList<>(List.of(new Report(0, 0)));

        Run(Numbering numbering) {
            this.numbering = numbering;
        }
    }

    @Property(seed = "1", tries = 200)
    void twoServersThatStayTogetherNeverTakeTheSameIndex(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        BitSet taken = new BitSet();
        Run owner = new Run(Numbering.ofOwner());
        owner.numbering.grant();
        Run standby = standbyOf(owner);
        for (int step = 0; step < 300; step++) {
            step(owner, standby, 5000, random, taken);
        }
    }

    /** Either server sends at any time or is lost and comes back, and any message is delivered late, twice or never. */
    @Property(seed = "1", tries = 200)
    void noTwoServersEverTakeTheSameIndex(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        BitSet taken = new BitSet();
        Run owner = new Run(Numbering.ofOwner());
        take(owner.numbering, random.nextInt(20_000), taken);

        while (owner.numbering.grant()) {
            Run standby = standbyOf(owner);
            for (int step = random.nextInt(60); step > 0; step--) {
                step(owner, standby, 3000, random, taken);
            }
            owner = random.nextBoolean() ? owner : standby;
            take(owner.numbering, random.nextInt(3000), taken);
        }
    }

    @Test
    void aTakeoverAndItsUndoingStayWithinWhatAReceiverFollows() {
        for (int at = 1; at < 30_000; at += 7) {
            Numbering owner = Numbering.ofOwner();
            Numbering standby = Numbering.ofStandby();
            long last = owner.take(at);
            owner.grant();
            standby.onGranted(owner.othersShare(), owner.ownShare());
            standby.overtake(last);

            owner.onReport(standby.take(1), standby.passed());

            assertThat(owner.take(1) - last).isLessThan(1 << 15);
        }
    }

    @Test
    void aStandbyShutsOutAnOwnerThatHasPlayedOnItsReport() {
        for (int at = 1; at < 30_000; at += 7) {
            Numbering owner = Numbering.ofOwner();
            Numbering standby = Numbering.ofStandby();
            for (int restarts = at % 7; restarts >= 0; restarts--) {
                owner.grant();
            }
            standby.onGranted(owner.othersShare(), owner.ownShare());
            standby.overtake(owner.take(at));
            long reported = standby.take(1);
            owner.onReport(reported, standby.passed());
            long answer = owner.take(1);

            standby.passAnswerTo(reported);

            long leap = standby.take(1);
            assertThat(leap - (answer + 100)).as("beyond a replay window").isGreaterThan(1024);
            assertThat(leap - reported).isLessThan(1 << 15);
        }
    }

    private static Run standbyOf(Run owner) {
        Run standby = new Run(Numbering.ofStandby());
        standby.numbering.onGranted(owner.numbering.othersShare(), owner.numbering.ownShare());
        owner.marks.add(owner.numbering.passed());
        standby.numbering.overtake(owner.marks.getLast());
        return standby;
    }

    private static void step(Run owner, Run standby, int burst, SplittableRandom random, BitSet taken) {
        switch (random.nextInt(6)) {
            case 0 -> take(owner.numbering, random.nextInt(burst), taken);
            case 1 -> take(standby.numbering, random.nextInt(burst), taken);
            case 2 -> owner.marks.add(owner.numbering.passed());
            case 3 -> standby.reports.add(new Report(standby.numbering.used(), standby.numbering.passed()));
            case 4 -> standby.numbering.overtake(recent(owner.marks, random));
            default -> {
                Report report = recent(standby.reports, random);
                owner.numbering.onReport(report.used(), report.lent());
            }
        }
    }

    private static <T> T recent(List<T> messages, SplittableRandom random) {
        return messages.get(Math.max(0, messages.size() - 1 - random.nextInt(3)));
    }

    private static void take(Numbering numbering, int count, BitSet taken) {
        for (int i = 0; i < count; i++) {
            int index = Math.toIntExact(numbering.take(1));
            if (taken.get(index)) {
                fail("index %d was taken twice", index);
            }
            taken.set(index);
        }
    }
}
