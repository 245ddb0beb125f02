package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Listeners whose requests stand in a long queue, while their audio is lost or reordered now and then. */
class SlowAnswersTest {
    private static final int LISTENERS = 12;

    private final Show show = new Show(1, 4, 1);

    @ParameterizedTest
    @CsvSource({"700, 5, 0", "400, 5, 0.2", "200, 200, 0.05"})
    void sendLittleUntilTheQueueHasGone(long uplinkMs, long downlinkMs, double loss) {
        List<Phone> crowd = show.seat(LISTENERS, 10);
        setLinks(uplinkMs, downlinkMs, 50, loss);
        show.run(4000);
        crowd.forEach(Phone::startCounting);
        show.run(5000);

        assertThat(crowd.stream().mapToLong(phone -> phone.sent).sum()).isLessThan(7 * 5 * LISTENERS);

        setLinks(5, 5, 0, 0.05);
        show.run(4000);
        crowd.forEach(Phone::startCounting);
        show.run(5000);

        assertThat(crowd.stream().mapToLong(phone -> phone.played).sum()).isGreaterThan(245 * LISTENERS);
    }

    private void setLinks(long uplinkMs, long downlinkMs, long jitterMs, double loss) {
        for (Phone phone : show.phones) {
            phone.uplinkNs = uplinkMs * Timing.MS;
            phone.downlinkNs = downlinkMs * Timing.MS;
            phone.jitterNs = jitterMs * Timing.MS;
            phone.loss = loss;
            phone.burstPackets = 2;
        }
    }
}
