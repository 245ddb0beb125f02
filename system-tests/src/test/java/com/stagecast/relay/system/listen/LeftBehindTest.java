package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The audio of sessions that a rejoining crowd has left takes the time that its joins need. */
class LeftBehindTest {
    private static final int CROWD = 1000;

    private final Show show = new Show(Scale.of(1, 1, 3 * CROWD), 1);
    private final List<Phone> seated = show.seat(CROWD, 20);

    @Test
    void itStopsWithinHalfASecondAndThoseWhoStayedLoseNoFrame() {
        List<Phone> stayed = seated.subList(0, CROWD / 20);
        List<Phone> gone = seated.subList(CROWD / 20, CROWD);
        gone.forEach(phone -> phone.process.kill());

        rush(500);
        gone.forEach(Phone::startCounting);
        show.run(1000);

        assertThat(gone.stream().mapToLong(phone -> phone.receivedAudio).sum()).isZero();
        assertThat(stayed).allMatch(phone -> phone.missed == 0 && phone.gapMs() < 200);
    }

    @Test
    void aWayInThatStandsStillDuringARushHoldsNobodysAudio() {
        rush(200);
        long untilNs = show.world.nowNs() + 300 * Timing.MS;
        show.accessNs = (from, _) -> show.byAddress.containsKey(from) ? Math.max(0, untilNs - show.world.nowNs()) : 0;
        show.run(1500);

        assertThat(seated).allMatch(phone -> phone.missed == 0 && phone.gapMs() < 100);
    }

    private void rush(int ms) {
        show.nodes(Role.VOICE, 0).getFirst().process().setWorkNs(Timing.MS);
        for (int n = 0; n < ms; n++) {
            show.phone(show.token("newcomer" + n), ListenerOptions.DEFAULT, 20);
            show.run(1);
        }
    }
}
