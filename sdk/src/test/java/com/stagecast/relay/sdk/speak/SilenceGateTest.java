package com.stagecast.relay.sdk.speak;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.speak.Level;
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
    @ValueSource(ints = {50, 60, 75, Level.SILENCE - 4})
    void aSteadyBackgroundIsNotSent(int level) {
        offer(100, level);

        assertThat(offer(3000, level)).isEmpty();
    }

    @Test
    void aWordGoesAtOnceWithWhatCameJustBeforeAndAfter() {
        offer(200, 60);

        assertThat(offer(1, 25)).containsExactly(198, 199, 200);
        assertThat(offer(100, 60))
                .containsExactlyElementsOf(IntStream.rangeClosed(201, 215).boxed().toList());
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

    @Test
    void aFullScaleSineIsThreeDecibelsDown() {
        short[] sound = new short[960];
        assertThat(Level.of(sound)).isEqualTo(Level.SILENCE);

        IntStream.range(0, 960).forEach(i -> sound[i] = (short) (Short.MAX_VALUE * Math.sin(i * Math.PI / 48)));
        assertThat(Level.of(sound)).isEqualTo(3);
    }

    /** Frames of 20 ms, up to 4 dB quieter than the level. Returns the numbers of those that are sent meanwhile. */
    private List<Integer> offer(int count, int level) {
        List<Integer> sent = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            sent.addAll(gate.pass(frames++, level + random.nextInt(5), 20_000));
        }
        return sent;
    }
}
