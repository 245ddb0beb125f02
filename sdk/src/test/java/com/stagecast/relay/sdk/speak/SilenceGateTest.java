package com.stagecast.relay.sdk.speak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SilenceGateTest {
    private final SilenceGate<Integer> gate = new SilenceGate<>();
    private final Random random = new Random(1);
    private int frames;

    @ParameterizedTest
    @ValueSource(ints = {50, 60, 75, 123})
    void aSteadyBackgroundIsNotSent(int level) {
        offer(100, level);

        assertThat(offer(3000, level)).isEmpty();
    }

    @Test
    void aWordGoesAtOnceWithWhatCameJustBeforeAndAfter() {
        offer(200, 60);

        assertThat(offer(1, 25)).containsExactly(198, 199, 200);
        assertThat(offer(100, 60))
                .containsExactlyElementsOf(
                        IntStream.rangeClosed(201, 215).boxed().toList());
    }

    @Test
    void aSoftStartInAQuietRoomOpensIt() {
        offer(200, 75);

        assertThat(offer(1, 60)).contains(200);
    }

    @Test
    void steadyMusicIsNeverTakenForBackground() {
        assertThat(offer(3000, 40)).hasSize(3000);
    }

    /** Frames of 20 ms, from this many decibels below full scale to four more. Returns the numbers of those that are sent meanwhile. */
    private List<Integer> offer(int count, int level) {
        List<Integer> sent = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            sent.addAll(gate.pass(frames++, -level - random.nextInt(5), 20_000));
        }
        return sent;
    }
}
