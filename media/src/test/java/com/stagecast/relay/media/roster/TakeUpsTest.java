package com.stagecast.relay.media.roster;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TakeUpsTest {
    private static final Seat ANA = new Seat(1, "ana");
    private static final Seat BO = new Seat(1, "bo");

    @Test
    void giveWayToACrowdOfJoinsForASecondAtMost() {
        TakeUps takeUps = new TakeUps();
        List<Seat> reported = new ArrayList<>();
        takeUps.add(ANA, 0);
        takeUps.add(BO, Timing.SECOND / 2);

        takeUps.report(500, Timing.SECOND, reported::add);
        assertThat(reported).containsExactly(ANA);

        takeUps.report(5, Timing.SECOND, reported::add);
        assertThat(reported).containsExactly(ANA, BO);
    }
}
