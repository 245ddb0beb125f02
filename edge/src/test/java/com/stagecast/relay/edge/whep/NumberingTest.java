package com.stagecast.relay.edge.whep;

import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class NumberingTest {
    private record Report(long used, long lent) {}

    /** Either server sends at any time, and any message is delivered late, twice or never. */
    @Property(seed = "1", tries = 200)
    void twoServersNeverTakeTheSameIndex(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Numbering owner = Numbering.ofOwner();
        Numbering standby = Numbering.ofStandby();
        List<Long> beats = new ArrayList<>(List.of(0L));
        List<Report> reports = new ArrayList<>(List.of(new Report(0, 0)));
        BitSet taken = new BitSet();
        for (int step = 0; step < 300; step++) {
            switch (random.nextInt(6)) {
                case 0 -> take(owner, random.nextInt(5000), taken);
                case 1 -> take(standby, random.nextInt(5000), taken);
                case 2 -> beats.add(owner.passed());
                case 3 -> reports.add(new Report(standby.used(), standby.passed()));
                case 4 -> standby.overtake(beats.get(Math.max(0, beats.size() - 1 - random.nextInt(3))));
                default -> {
                    Report report = reports.get(Math.max(0, reports.size() - 1 - random.nextInt(3)));
                    owner.onReport(report.used(), report.lent());
                }
            }
        }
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
