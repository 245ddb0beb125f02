package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A server's listeners all report a queue for 2 s, so it takes the network for full. Then some of them leave. */
class DepartedCrowdTest {
    private static final int LISTENERS = 60;

    private final Show show = new Show(1, 1, 1);

    @Test
    void aNewcomerIsSeatedAtOnceAndHearsEveryFrameIfFewAreLeft() {
        Phone newcomer = newcomerAfter(LISTENERS * 9 / 10);

        assertThat(newcomer.awaitFirstFrameMs()).isLessThan(1000);
        show.run(3000);
        assertThat(newcomer.missed).isZero();
    }

    @Test
    void aNewcomerStillWaitsIfManyAreLeft() {
        Phone newcomer = newcomerAfter(LISTENERS / 3);

        show.run(3000);

        assertThat(newcomer.played).isZero();
    }

    @Test
    void aNewcomerIsSeatedSoonAfterMostHaveVanished() {
        Phone newcomer = newcomerAfter(LISTENERS * 9 / 10, phone -> phone.process.kill());

        assertThat(newcomer.awaitFirstFrameMs()).as("the newcomer's wait").isLessThan(5000);
    }

    private Phone newcomerAfter(int leavers) {
        return newcomerAfter(leavers, Phone::leave);
    }

    private Phone newcomerAfter(int leavers, Consumer<Phone> goes) {
        List<Phone> crowd = show.seat(LISTENERS, 20);
        show.run(3000);
        for (int ms = 0; ms < 2000; ms += 20) {
            long downlinkNs = (10 + Math.min(ms / 2, 600)) * MS;
            crowd.forEach(phone -> phone.downlinkNs = downlinkNs);
            show.run(20);
        }
        crowd.subList(0, leavers).forEach(goes);
        crowd.forEach(phone -> phone.downlinkNs = 10 * MS);
        show.run(100);
        return show.phone(show.token("newcomer"), ListenerOptions.DEFAULT, 20);
    }
}
