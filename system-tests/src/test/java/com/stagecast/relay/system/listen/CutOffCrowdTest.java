package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two thirds of a sold-out cell lose their network while as many others wait. They are away for long enough to ask their standbys
 * and spares too, so they come back to other servers than they left.
 */
@Slow
class CutOffCrowdTest {
    private static final int SEATS = 270;
    private static final int CUT_OFF = 180;

    @ParameterizedTest
    @CsvSource({"1, 2, 3000", "1, 2, 3500", "2, 2, 4000", "2, 20, 4000"})
    void allKeepTheirSeatsAndTheCellIsNotOverbooked(int seed, int rttMs, int downMs) {
        Show show = new Show(Scale.of(1, 3, SEATS / 3), seed);
        List<Phone> seated = arrive(show, "fan", SEATS, rttMs);
        show.run(6000);
        List<Phone> waiting = arrive(show, "next", CUT_OFF, rttMs);
        show.run(2000);

        seated.subList(0, CUT_OFF).forEach(phone -> phone.offline = true);
        show.run(downMs);
        seated.forEach(phone -> phone.offline = false);
        show.run(10_000);

        assertThat(show.listed()).isEqualTo(SEATS);
        assertThat(seated).allMatch(phone -> phone.machine.state() == ListenerState.LISTENING);
        assertThat(waiting).allMatch(phone -> phone.played == 0);
    }

    private static List<Phone> arrive(Show show, String names, int count, int rttMs) {
        return IntStream.range(0, count)
                .mapToObj(n -> show.phone(show.token(names + n), ListenerOptions.DEFAULT, rttMs))
                .toList();
    }
}
