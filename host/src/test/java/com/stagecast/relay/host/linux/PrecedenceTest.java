package com.stagecast.relay.host.linux;

import static com.stagecast.relay.host.linux.PriorityTest.nice;
import static com.stagecast.relay.host.linux.PriorityTest.onNewThread;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PrecedenceTest {
    private static final int MOST_LOOKS = 5000;

    @BeforeEach
    void needsThePrivilege() throws Exception {
        assumeTrue(onNewThread(Priority.AUDIO::take));
    }

    @Test
    void aThreadThatStandsStillIsLoweredButNotForGood() throws Exception {
        boolean wentDownAndUp = onNewThread(() -> {
            try (Precedence precedence = new Precedence(() -> 1)) {
                precedence.take();
                precedence.advance();
                return becomes(0) && becomes(-15);
            }
        });

        assertThat(wentDownAndUp).isTrue();
    }

    @Test
    void aThreadThatRestsKeepsItsPriority() throws Exception {
        Set<Integer> seen = onNewThread(() -> {
            try (Precedence precedence = new Precedence(() -> 1)) {
                precedence.advance();
                precedence.rest();
                precedence.take();
                Set<Integer> values = new HashSet<>();
                for (int look = 0; look < 400; look++) {
                    values.add(nice());
                    Thread.sleep(1);
                }
                return values;
            }
        });

        assertThat(seen).containsExactly(-15);
    }

    private static boolean becomes(int wanted) throws IOException, InterruptedException {
        for (int look = 0; look < MOST_LOOKS; look++) {
            if (nice() == wanted) {
                return true;
            }
            Thread.sleep(1);
        }
        return false;
    }
}
