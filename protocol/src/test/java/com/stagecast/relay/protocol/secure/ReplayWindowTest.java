package com.stagecast.relay.protocol.secure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ReplayWindowTest {
    @Test
    void takesEachNumberOnceUnlessItIs64BehindTheHighest() {
        Random random = new Random(1);
        ReplayWindow window = new ReplayWindow();
        TreeSet<Long> added = new TreeSet<>();
        for (int i = 0; i < 100_000; i++) {
            long highest = added.isEmpty() ? 0 : added.last();
            long number = highest + (random.nextInt(50) == 0 ? random.nextInt(130) : random.nextInt(-70, 3));
            boolean isNew = number >= 0 && number > highest - 64 && added.add(number);

            assertThat(window.isNew(number)).isEqualTo(isNew);
            if (isNew) {
                window.add(number);
            }
        }
        assertThat(window.highest()).isEqualTo(added.last());
    }

    @Test
    void aNegativeNumberIsNeverNewThoughItsDistanceOverflows() {
        ReplayWindow window = new ReplayWindow();
        window.add(5);

        assertThat(window.isNew(Long.MIN_VALUE)).isFalse();
        assertThat(window.isNew(Long.MAX_VALUE)).isTrue();
    }
}
