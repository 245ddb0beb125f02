package com.stagecast.relay.control.registry.audience;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.registry.audience.QuotaPlan.Target;
import com.stagecast.relay.core.catalog.Quotas;
import com.stagecast.relay.core.catalog.Quotas.Phase;
import com.stagecast.relay.core.catalog.Quotas.Quota;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QuotaPlanTest {
    private static final int BYTES = 750;

    @Test
    void aSmallRoomHasOneCell() {
        assertThat(next(Quotas.NONE, 1999, cells(1, 6)).cells()).containsExactly(new Quota("cell-1", 1999, 0));
    }

    @Test
    void aMillionIsSpreadOverSixCellsAndFitsInFiveWhenOneIsLost() {
        Quotas six = next(Quotas.NONE, 1_000_000, cells(1, 6));
        assertThat(six.cells()).hasSize(6).allMatch(quota -> Math.abs(quota.seats() - 166_667) < 6);
        assertThat(six.seats()).isEqualTo(1_000_000);

        Quotas five = next(six, 1_000_000, cells(2, 6));

        assertThat(five.phase()).isEqualTo(Phase.FENCING);
        assertThat(five.cells()).hasSize(5).allMatch(quota -> quota.seats() == 200_000);
        assertThat(five.reserved()).isEqualTo(six.seatsIn("cell-1"));
    }

    @Test
    void seatsThatFitNowhereGoToACellThatComesBack() {
        Quotas five = next(next(Quotas.NONE, 1_200_000, cells(1, 6)), 1_200_000, cells(2, 6));
        assertThat(five.seats()).isEqualTo(1_000_000);

        Quotas six = next(QuotaPlan.advance(QuotaPlan.advance(five)), 1_200_000, cells(1, 6));

        assertThat(six.phase()).isEqualTo(Phase.STEADY);
        assertThat(six.cells()).hasSize(6).allMatch(quota -> quota.seats() == 200_000 && quota.reserved() == 0);
    }

    @Test
    void aQuotaOnlyGrowsOrMovesWholeAndNoneIsOpenToNewcomersInAMove() {
        SplittableRandom random = new SplittableRandom(1);
        for (int room = 0; room < 2000; room++) {
            int cap = (int) Math.exp(random.nextDouble(16));
            Quotas old = Quotas.NONE;
            for (int step = 0; step < 12; step++) {
                List<Target> targets = IntStream.range(0, 8)
                        .filter(_ -> random.nextInt(4) > 0)
                        .mapToObj(n -> new Target("cell-" + n, random.nextInt(1, 300_000)))
                        .toList();
                Quotas next = QuotaPlan.next(old, cap, targets, _ -> random.nextBoolean(), 160);
                assertThat(next.seats()).isLessThanOrEqualTo(cap);
                assertThat(next.bytes()).isLessThanOrEqualTo(160);
                for (Quota quota : next.cells()) {
                    int before = old.seatsIn(quota.cell());
                    assertThat(quota.seats() == 0 || quota.seats() >= before).isTrue();
                    assertThat(next.phase() == Phase.STEADY || quota.seats() - quota.reserved() <= before)
                            .isTrue();
                }
                old = next.phase() != Phase.STEADY && random.nextBoolean() ? QuotaPlan.advance(next) : next;
            }
        }
    }

    private static Quotas next(Quotas old, int cap, List<Target> targets) {
        return QuotaPlan.next(old, cap, targets, _ -> true, BYTES);
    }

    private static List<Target> cells(int first, int last) {
        return IntStream.rangeClosed(first, last)
                .mapToObj(n -> new Target("cell-" + n, 200_000))
                .toList();
    }
}
