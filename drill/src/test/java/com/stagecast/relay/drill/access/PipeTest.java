package com.stagecast.relay.drill.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Datagram;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PipeTest {
    @Test
    void keepsEveryParcelThatItTookWholeAndInOrderThroughManyLaps() {
        SplittableRandom random = new SplittableRandom(1);
        Pipe pipe = new Pipe(4096);
        Queue<byte[]> taken = new ArrayDeque<>();
        byte[] read = new byte[Datagram.MAX_BYTES];
        int refused = 0;
        for (int step = 0; step < 20_000; step++) {
            byte[] datagram = new byte[random.nextInt(Datagram.MAX_BYTES + 1)];
            random.nextBytes(datagram);
            int claimed = pipe.claim(Parcel.HEAD_BYTES + datagram.length);
            if (claimed < 0) {
                assertThat(taken).isNotEmpty();
                refused++;
            } else {
                Parcel.write(pipe.bytes, claimed, false, 0, 0, 0, datagram, datagram.length);
                pipe.publish();
                taken.add(datagram);
            }
            boolean empty = pipe.drain(random.nextInt(3), at -> {
                assertThat(Arrays.copyOf(read, Parcel.unpack(pipe.bytes, at, read)))
                        .isEqualTo(taken.remove());
            });
            assertThat(empty).isEqualTo(taken.isEmpty());
        }
        assertThat(pipe.drops()).isPositive().isEqualTo(refused);
    }
}
