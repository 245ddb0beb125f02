package com.stagecast.relay.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WindowTest {
    private final Window window = new Window();
    private final List<Integer> sent = new ArrayList<>();

    @Test
    void sendsABurstInOrderAndOpensOneMoreConnectionForEachAnswer() {
        offer(100);
        assertThat(sent).hasSize(Window.LEAST);

        answer(3);
        assertThat(sent)
                .isEqualTo(IntStream.range(0, Window.LEAST + 2 * 3).boxed().toList());
    }

    @Test
    void hardlyWidensWhileAnswersAreSlow() {
        offer(100);
        IntStream.range(0, 10).forEach(_ -> window.leave(Window.Outcome.SLOW));

        assertThat(sent).hasSize(Window.LEAST + 10 + 1);
    }

    @Test
    void doesNotWidenForCallsThatComeOneAtATime() {
        for (int i = 0; i < 50; i++) {
            offer(1);
            answer(1);
        }
        offer(100);

        assertThat(sent).hasSize(50 + Window.LEAST);
    }

    @Test
    void stopsWideningAtItsLimitAndNarrowsWhenAMemberFails() {
        offer(2000);
        answer(1000);
        assertThat(sent).hasSize(1000 + Window.MOST);

        IntStream.range(0, Window.MOST).forEach(_ -> window.leave(Window.Outcome.NO_ANSWER));
        assertThat(sent).hasSize(1000 + Window.MOST + Window.LEAST);
    }

    @Test
    void neverSendsACallThatWasAnsweredElsewhereWhileItWaited() {
        offer(Window.LEAST);
        Runnable copy = () -> sent.add(-1);
        window.enter(copy);
        window.withdraw(copy);
        answer(1);

        assertThat(sent).doesNotContain(-1);
    }

    @Test
    void refusesPastItsBound() {
        offer(Window.LEAST + Window.MAX_WAITING);

        assertThat(window.enter(() -> sent.add(-1))).isFalse();
    }

    private void offer(int requests) {
        IntStream.range(0, requests)
                .forEach(i -> assertThat(window.enter(() -> sent.add(i))).isTrue());
    }

    private void answer(int requests) {
        IntStream.range(0, requests).forEach(_ -> window.leave(Window.Outcome.PROMPT));
    }
}
