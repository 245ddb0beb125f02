package com.stagecast.relay.drill.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DelayLineTest {
    private final Counter overflow = new Counter();
    private final DelayLine line = new DelayLine(4, overflow);
    private final List<Integer> released = new ArrayList<>();

    @Test
    void releasesByTimeAndThenByArrivalAndRefusesWhatDoesNotFit() {
        hold(20, 1);
        hold(10, 2);
        hold(10, 3);
        hold(30, 4);
        assertThat(hold(5, 5)).isFalse();
        assertThat(overflow.value()).isOne();

        line.release(20, (_, bytes, _) -> released.add((int) bytes[0]));
        assertThat(released).containsExactly(2, 3, 1);
        assertThat(line.nextNs()).isEqualTo(30);

        line.release(30, (_, bytes, _) -> released.add((int) bytes[0]));
        assertThat(released).endsWith(4);
        assertThat(line.isEmpty()).isTrue();
    }

    private boolean hold(long dueNs, int number) {
        return line.hold(dueNs, Address.ipv4(1, 1), new byte[] {(byte) number}, 0, 1);
    }
}
