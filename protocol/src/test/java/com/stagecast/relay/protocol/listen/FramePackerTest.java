package com.stagecast.relay.protocol.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.time.PeerClock;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FramePackerTest {
    private static final long NOW_NS = 1000 * Timing.SECOND;
    private static final long SEQUENCE = Frame.MAX_SEQUENCE - 1000;

    private final Random random = new Random(1);
    private final PeerClock clock = new PeerClock();

    FramePackerTest() {
        clock.onAnswer(NOW_NS, NOW_NS / 1000, NOW_NS);
    }

    @Test
    void framesComeOutAsTheyWentInButUpToAQuarterMillisecondOlder() {
        for (int trial = 0; trial < 500; trial++) {
            List<Frame> frames = frames();
            Reader body = new Reader(pack(frames));

            FramePacker packer = start();
            for (Frame sent : frames) {
                Frame got = packer.read(body, clock, NOW_NS);
                assertThat(got)
                        .usingRecursiveComparison()
                        .ignoringFields("captureNs")
                        .isEqualTo(sent);
                assertThat(sent.captureNs() - got.captureNs()).isBetween(0L, Timing.MS / 4 + 1000);
            }
            assertThat(body.remaining()).isZero();
        }
    }

    @Test
    void aDamagedBodyYieldsFramesWithinTheLimitsOrIsCalledMalformed() {
        int refused = 0;
        for (int trial = 0; trial < 5000; trial++) {
            byte[] bytes = pack(frames());
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            Reader body = new Reader(Arrays.copyOf(bytes, 1 + random.nextInt(bytes.length)));
            try {
                for (FramePacker packer = start(); body.remaining() > 0; ) {
                    Frame frame = packer.read(body, clock, NOW_NS);
                    assertThat(frame.captureNs()).isLessThanOrEqualTo(NOW_NS);
                    assertThat(frame.lifeUs()).isBetween(0, Frame.FULL_LIFE_US);
                    assertThat(Math.min(frame.sequence(), frame.mediaUs())).isNotNegative();
                }
            } catch (MalformedException e) {
                refused++;
            }
        }
        assertThat(refused).isPositive();
    }

    private static FramePacker start() {
        return new FramePacker().start(NOW_NS / 1000, 7, SEQUENCE);
    }

    private static byte[] pack(List<Frame> frames) {
        Writer out = new Writer();
        FramePacker packer = start();
        for (int i = 0; i < frames.size(); i++) {
            packer.write(new FrameBuffer().set(frames.get(i)), i == frames.size() - 1, out);
        }
        return out.toBytes();
    }

    private List<Frame> frames() {
        return Stream.generate(this::frame).limit(1 + random.nextInt(6)).toList();
    }

    private Frame frame() {
        int count = usually(random.nextInt(3), random.nextInt(-200, 200));
        byte[] payload = new byte[random.nextInt(usually(4, 200))];
        random.nextBytes(payload);
        return new Frame(
                usually(7, 8),
                SEQUENCE + count,
                random.nextBoolean(),
                (count + 200) * 20_000L + usually(0, random.nextInt(1000)),
                usually(20_000, 2500),
                NOW_NS - random.nextLong(Timing.MAX_AGE_NS),
                usually(Frame.FULL_LIFE_US, random.nextInt(Frame.FULL_LIFE_US)),
                random.nextBoolean() ? Lane.A : Lane.B,
                usually(1, random.nextInt(300)),
                payload);
    }

    private int usually(int usual, int otherwise) {
        return random.nextInt(4) == 0 ? otherwise : usual;
    }
}
