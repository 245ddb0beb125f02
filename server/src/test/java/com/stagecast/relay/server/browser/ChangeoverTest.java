package com.stagecast.relay.server.browser;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.server.browser.Changeover.Arrival;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeoverTest {
    private static final int NEXT_CLOCK = 123_456;

    private final Changeover changeover = new Changeover();

    @Test
    void framesThatTheFormerServerLeftOutAreNotPlayedAfterLaterOnes() {
        IntStream.of(1, 2, 7).forEach(number -> changeover.onHeard(frame(number, 0)));
        IntStream.of(2, 3, 4).forEach(number -> changeover.onUnheard(frame(number, NEXT_CLOCK)));

        assertThat(changeover.isLevel()).isTrue();
        assertThat(changeover.finish()).noneMatch(changeover::onHeard);
        assertThat(IntStream.rangeClosed(5, 9).filter(number -> changeover.onHeard(frame(number, NEXT_CLOCK))))
                .containsExactly(8, 9);
    }

    @Test
    void aSuccessorThatNeverCameLevelHasNothingLeftToPlay() {
        changeover.onUnheard(frame(1, NEXT_CLOCK));
        changeover.onHeard(frame(50, 0));

        assertThat(changeover.finish()).isEmpty();
    }

    @Test
    void aSuccessorThatIsBehindRepeatsNothingThoughTheFormerStoppedBeforeItsFirstFrame() {
        IntStream.of(6, 7).forEach(number -> changeover.onHeard(frame(number, 0)));

        assertThat(changeover.finish()).isEmpty();
        assertThat(IntStream.rangeClosed(5, 9).filter(number -> changeover.onHeard(frame(number, NEXT_CLOCK))))
                .containsExactly(8, 9);
    }

    private static Arrival frame(int number, int clock) {
        return new Arrival(new byte[0], clock + 960 * number, () -> OptionalInt.of(clock), 0);
    }
}
