package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sold-out cell whose listeners fall silent, while others want their seats. */
@Slow
class SilentCrowdTest {
    private static final int SEATS = 450;

    private final Show show = new Show(Scale.of(1, 3, SEATS / 3), 1);
    private final List<Phone> first = arrive("fan", SEATS);

    SilentCrowdTest() {
        show.run(6000);
        assertThat(first).allMatch(phone -> phone.machine.state() == ListenerState.LISTENING);
    }

    @Test
    @KnownIssue("the next crowd after 2 s")
    void theNextCrowdHasTheSeatsOfOneThatLeftWithoutAnyGoodbye() {
        first.forEach(phone -> phone.process.kill());
        List<Phone> next = arrive("next", SEATS);
        show.run(2000);

        assertThat(next).as("the next crowd after 2 s").allMatch(phone -> phone.played > 0);
        show.run(10_000);
        assertThat(next).allMatch(phone -> phone.moves == 1 && phone.missed == 0);
        assertThat(show.listed()).isEqualTo(SEATS);
    }

    @Test
    void itHasThemOnceTheLeasesHaveEnded() {
        first.forEach(phone -> phone.process.kill());
        List<Phone> next = arrive("next", SEATS);
        show.run(12_000);

        assertThat(next).allMatch(phone -> phone.played > 0 && phone.missed == 0);
        assertThat(next).allMatch(phone -> phone.machine.state() == ListenerState.LISTENING);
        assertThat(show.listed()).isEqualTo(SEATS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1500, 2000, 2500, 3000})
    void thoseWhoseNetworkWasOnlyDownHaveTheirSeatsBack(int downMs) {
        List<Phone> next = arrive("next", SEATS / 2);
        first.forEach(phone -> phone.offline = true);
        show.run(downMs);
        first.forEach(phone -> phone.offline = false);
        show.run(8000);

        assertThat(first).allMatch(phone -> phone.machine.state() == ListenerState.LISTENING);
        assertThat(first).noneMatch(phone -> phone.causes.contains(Cause.OVERLOADED) && phone.moves > 1);
        assertThat(next).allMatch(phone -> phone.played == 0);
        assertThat(show.listed()).isEqualTo(SEATS);
    }

    @Test
    void pingsThatAreOnlyDelayedFreeNoSeat() {
        List<Phone> next = arrive("next", SEATS / 2);
        for (int ms = 0; ms < 700; ms += 10) {
            first.forEach(phone -> phone.uplinkNs += 5 * Timing.MS);
            show.run(10);
        }
        show.run(5000);

        assertThat(next).allMatch(phone -> phone.played == 0);
    }

    @Test
    void anAppThatComesBackWithItsReceiptNeedsNoFreeSeat() {
        arrive("next", 20);
        Phone before = first.getFirst();
        ListenerOptions options = ListenerOptions.DEFAULT.resuming(before.machine.receipt());
        before.process.kill();

        assertThat(show.phone(show.token("fan0"), options, 20).awaitFirstFrameMs())
                .isLessThan(500);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void norDoesOneThatHasOnlyAToken(int waiting) {
        List<Phone> next = arrive("next", waiting);
        show.run(3000);
        first.getFirst().process.kill();

        assertThat(show.phone(show.token("fan0"), ListenerOptions.DEFAULT, 20).awaitFirstFrameMs())
                .isLessThan(500);
        show.run(8000);
        assertThat(next).allMatch(phone -> phone.played == 0);
        assertThat(show.listed()).isEqualTo(SEATS);
    }

    /** An outage that comes with many goodbyes is taken for the end of a show. Its listeners then compete with the newcomers. */
    @ParameterizedTest
    @CsvSource({"1500, 2", "3000, 2", "4000, 20"})
    void aCrowdThatIsWronglyTakenToHaveLeftDoesNotOverbookTheCell(int downMs, int rttMs) {
        List<Phone> next = IntStream.range(0, SEATS)
                .mapToObj(n -> show.phone(show.token("next" + n), ListenerOptions.DEFAULT, rttMs))
                .toList();
        List<Phone> offline = first.subList(SEATS / 3, SEATS);
        first.subList(0, SEATS / 3).forEach(Phone::leave);
        offline.forEach(phone -> phone.offline = true);
        show.run(downMs);
        offline.forEach(phone -> phone.offline = false);
        show.run(12_000);

        assertThat(show.listed()).isEqualTo(SEATS);
        assertThat(Stream.concat(offline.stream(), next.stream()))
                .filteredOn(phone -> phone.machine.state() == ListenerState.LISTENING)
                .hasSize(SEATS);
        assertThat(next)
                .filteredOn(phone -> phone.played > 0)
                .hasSizeGreaterThan(SEATS / 3)
                .allMatch(phone -> phone.machine.state() == ListenerState.LISTENING);
    }

    @Test
    void aReceiptWhoseSeatIsGoneIsTriedOnceAndThenWaitsLikeAnyNewcomer() {
        arrive("next", 20);
        Phone before = first.getFirst();
        ListenerOptions options = ListenerOptions.DEFAULT.resuming(before.machine.receipt());
        before.leave();
        show.run(5000);
        long refused = show.count("refused_total:overloaded");
        Phone after = show.phone(show.token("fan0"), options, 20);
        show.run(8000);

        assertThat(after.played).isZero();
        assertThat(show.count("refused_total:overloaded") - refused).isEqualTo(1);
    }

    private List<Phone> arrive(String names, int count) {
        return IntStream.range(0, count)
                .mapToObj(n -> show.phone(show.token(names + n), ListenerOptions.DEFAULT, 20))
                .toList();
    }
}
