package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers and links that half work, which is harder to act on than a plain death. */
class FlakyPathTest {
    @ParameterizedTest
    @ValueSource(doubles = {0.35, 0.5, 0.65, 0.85})
    void aServerThatLosesMuchOfItsTrafficCostsNoMoreThanADeadOne(double loss) {
        Show show = new Show(1, 2, 2);
        for (int rttMs : new int[] {10, 80, 140, 200}) {
            show.seat(20, rttMs);
        }

        show.impose(show.serverOf(show.phones.getFirst()), Show.lossy(loss));
        show.run(5000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(500);
    }

    @Test
    void aClaimForTheSeatOutlastsABurstOfLossWhileTheCoverDoes() {
        Show show = new Show(1, 2, 1);
        Phone phone = show.seat(1, 50).getFirst();
        int[] toLose = {10};
        show.loses = (from, _, _) -> phone.moves > 0 && show.byAddress.containsKey(from) && toLose[0]-- > 0;

        show.kill(show.serverOf(phone));
        show.run(4000);

        assertThat(toLose[0]).isNegative();
        assertThat(phone.missed).isZero();
        assertThat(phone.moves).isOne();
    }

    @ParameterizedTest
    @CsvSource({"false, 350", "true, 375"})
    void aFarListenerIsCoveredThoughItsServerDiesBeforeItHasAStandby(boolean races, int gapMs) {
        Show show = new Show(1, 2, 1);
        show.seat(1, 10);
        Phone phone = show.phone(show.token("ann"), ListenerOptions.DEFAULT, 190);
        show.world.runUntil(() -> phone.machine.seating() != null, 3 * Timing.SECOND);

        // The first request for cover may follow the hello so closely that the standby has no session for it yet.
        boolean[] helloed = {false};
        show.loses = (from, _, datagram) -> {
            boolean raced = false;
            if (show.byAddress.containsKey(from)) {
                raced = helloed[0] && datagram[0] == Datagram.SEALED;
                helloed[0] = datagram[0] == Datagram.HELLO;
            }
            return races && raced;
        };

        show.kill(show.serverOf(phone));
        show.run(2000);

        assertThat(phone.played).isGreaterThan(50);
        assertThat(phone.gapMs()).isLessThan(gapMs);
    }

    @Test
    void aServerThatHasJustRestartedNamesAStandbyToItsFirstListener() {
        Show show = new Show(1, 2, 1);
        SimNode server = show.serverOf(show.seat(1, 10).getFirst());
        show.kill(server);
        show.cluster.fleet().start(server.node());

        Phone phone = show.phone(show.token("ann"), ListenerOptions.DEFAULT, 2);
        assertThat(show.world.runUntil(() -> phone.machine.seating() != null, 3 * Timing.SECOND))
                .isTrue();
        show.run(20);

        assertThat(phone.machine.seating().server()).isEqualTo(server.node().name());
        assertThat(phone.machine.standby()).isNotNull();
    }
}
