package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The audio of sessions that a rejoining crowd has left takes the time that its joins need. */
@Slow
class LeftBehindTest {
    private static final int CROWD = 800;

    private Show show;
    private List<Phone> seated;

    @Test
    void itStopsWithinHalfASecondAndThoseWhoStayedLoseNoFrame() {
        seatOn(1);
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
        seatOn(1);
        rush(200);
        long untilNs = show.world.nowNs() + 300 * Timing.MS;
        show.accessNs = (from, _) -> show.byAddress.containsKey(from) ? Math.max(0, untilNs - show.world.nowNs()) : 0;
        show.run(1500);

        assertThat(seated).allMatch(phone -> phone.missed == 0 && phone.gapMs() < 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 600})
    void itsStandbysDoNotPlayForAServerThatDiesButThoseOfTheOthersDo(int diesAfterMs) {
        seatOn(2);
        show.run(3500); // until every standby has had a routine ping
        List<Phone> stayed = seated.subList(0, CROWD / 10);
        List<Phone> gone = seated.subList(CROWD / 10, 2 * CROWD);
        gone.forEach(phone -> phone.process.kill());
        show.world.after(
                diesAfterMs * Timing.MS,
                () -> show.kill(show.nodes(Role.VOICE, 0).getFirst()));

        rush(800);
        gone.forEach(Phone::startCounting);
        show.run(1000);

        assertThat(gone.stream().mapToLong(phone -> phone.receivedAudio).sum()).isZero();
        assertThat(stayed.stream().mapToLong(Phone::gapMs).max().orElseThrow()).isLessThan(300);
    }

    private void seatOn(int servers) {
        show = new Show(Scale.of(1, servers, 4 * CROWD), 1);
        seated = show.seat(servers * CROWD, 20);
    }

    private void rush(int ms) {
        show.nodes(Role.VOICE, 0).forEach(server -> server.process().setWorkNs(2 * Timing.MS));
        for (int n = 0; n < ms; n++) {
            show.phone(show.token("newcomer" + n), ListenerOptions.DEFAULT, 20);
            show.run(1);
        }
    }
}
