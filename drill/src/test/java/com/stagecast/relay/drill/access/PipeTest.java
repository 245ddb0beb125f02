package com.stagecast.relay.drill.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.host.linux.BootClock;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.testing.RealTime;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PipeTest {
    @Test
    @RealTime
    void aReaderWhoNeverEmptiesItStillLearnsHowFarItHasGot() {
        Pipe pipe = new Pipe(4096);
        long beforeNs = BootClock.nowNs();
        publish(pipe, 3);
        long betweenNs = BootClock.nowNs();
        publish(pipe, 2);
        long afterNs = BootClock.nowNs();

        pipe.drain(2, _ -> assertThat(pipe.publishedNs()).isBetween(beforeNs, betweenNs));
        assertThat(pipe.readUpToNs()).isBetween(beforeNs, betweenNs);

        assertThat(pipe.drain(2, _ -> {})).isFalse();
        assertThat(pipe.readUpToNs()).isBetween(betweenNs, afterNs);
    }

    private static void publish(Pipe pipe, int parcels) {
        for (int i = 0; i < parcels; i++) {
            Parcel.write(pipe.bytes, pipe.claim(Parcel.HEAD_BYTES), false, 0, 0, 0, new byte[0], 0);
        }
        pipe.publish();
    }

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
