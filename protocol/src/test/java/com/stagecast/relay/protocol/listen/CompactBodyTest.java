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
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CompactBodyTest {
    private static final long NOW_NS = 1000 * Timing.SECOND;
    private static final Mark PREVIOUS = new Mark(300, 1 << 25);

    private final Random random = new Random(1);
    private final PeerClock clock = new PeerClock();
    private final CompactBody writer = new CompactBody();
    private final CompactBody reader = new CompactBody();

    CompactBodyTest() {
        clock.onAnswer(NOW_NS, NOW_NS / 1000, NOW_NS);
    }

    @Test
    void whateverItAgreesToWriteComesOutUnchangedButUnderAMillisecondOlder() {
        int written = 0;
        for (int trial = 0; trial < 2000; trial++) {
            List<Frame> frames = frames();
            AudioHead head = head(frames.size());
            Reader body = new Reader(write(head, frames));
            if (body.remaining() == 0) {
                continue;
            }
            written++;

            assertThat(CompactBody.isAt(body)).isTrue();
            assertThat(reader.readHead(body, NOW_NS / 1000)).isEqualTo(head);
            for (Frame sent : frames) {
                assertThat(body.remaining()).isPositive();
                Frame got = reader.read(body, clock, NOW_NS);
                assertThat(got)
                        .usingRecursiveComparison()
                        .ignoringFields("captureNs")
                        .isEqualTo(sent);
                assertThat(sent.captureNs() - got.captureNs()).isBetween(0L, Timing.MS * 3 / 4 + 1000);
            }
            assertThat(body.remaining()).isZero();
        }
        assertThat(written).isBetween(500, 1500);
    }

    @Test
    void aDamagedBodyYieldsAtMostSixFramesOrIsCalledMalformed() {
        int malformed = 0;
        for (int trial = 0; trial < 5000; trial++) {
            List<Frame> frames = frames();
            byte[] bytes = write(head(frames.size()), frames);
            if (bytes.length == 0) {
                continue;
            }
            bytes[random.nextInt(Math.min(20, bytes.length))] = (byte) random.nextInt();
            Reader body = new Reader(bytes);
            try {
                assertThat(reader.readHead(body, NOW_NS / 1000).nextMs()).isBetween(0, 400);
                for (int count = 1; body.remaining() > 0; count++) {
                    assertThat(reader.read(body, clock, NOW_NS).captureNs()).isLessThanOrEqualTo(NOW_NS);
                    assertThat(count).isLessThanOrEqualTo(CompactBody.MOST_FRAMES);
                }
            } catch (MalformedException e) {
                malformed++;
            }
        }
        assertThat(malformed).isPositive();
    }

    /** Empty if it is refused. */
    private byte[] write(AudioHead head, List<Frame> frames) {
        List<FrameBuffer> buffers = new ArrayList<>();
        for (Frame frame : frames) {
            FrameBuffer buffer = new FrameBuffer();
            buffer.set(frame);
            buffers.add(buffer);
        }
        int flags = AudioHead.flags(
                head.feedAlive(), head.speaker(), head.busy(), head.tight(), head.lull(), head.unasked());
        Writer out = new Writer();
        boolean written = writer.write(
                flags,
                head.nextMs(),
                head.holdMs(),
                head.previous().grant(),
                head.previous().sequence(),
                buffers,
                NOW_NS / 1000,
                out);
        assertThat(written).isEqualTo(out.length() > 0);
        return out.toBytes();
    }

    private AudioHead head(int count) {
        return new AudioHead(
                !isOdd(),
                isOdd() ? SpeakerState.LOST : SpeakerState.CONNECTED,
                isOdd(),
                random.nextBoolean(),
                isOdd(),
                random.nextBoolean(),
                isOdd() ? 0 : 20 * count + 15 + 7 * random.nextInt(2),
                isOdd() || count == 1 ? 0 : 20 * count - 5,
                isOdd() ? Mark.NONE : PREVIOUS);
    }

    private List<Frame> frames() {
        List<Frame> frames = new ArrayList<>();
        long[] epochs = {1 + 500L * random.nextInt(2), 1 + 700L * random.nextInt(2)};
        long jitterNs = random.nextBoolean() ? Timing.MS / 2 : 5 * Timing.MS;
        boolean varies = random.nextBoolean();
        for (int i = 0, count = 1 + random.nextInt(7); i < count; i++) {
            byte[] payload = new byte[isOdd() ? 1100 * random.nextInt(2) : varies ? 1 + random.nextInt(200) : 80];
            random.nextBytes(payload);
            int lane = random.nextInt(2);
            frames.add(new Frame(
                    PREVIOUS.grant() + odd(),
                    PREVIOUS.sequence() + 1 + i + odd(),
                    isOdd(),
                    123_456_789 + 20_000L * i + odd(),
                    20_000 + odd(),
                    NOW_NS - (200 - 20L * i) * Timing.MS + random.nextLong(jitterNs),
                    Frame.FULL_LIFE_US - odd(),
                    Lane.values()[lane],
                    epochs[lane] + odd(),
                    payload));
        }
        return frames;
    }

    private boolean isOdd() {
        return random.nextInt(70) == 0;
    }

    private int odd() {
        return isOdd() ? 1 : 0;
    }
}
