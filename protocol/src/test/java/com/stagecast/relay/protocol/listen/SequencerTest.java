package com.stagecast.relay.protocol.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SequencerTest {
    private static final long HOLD_NS = 100;

    private final Sequencer sequencer = new Sequencer();
    private final List<Long> released = new ArrayList<>();

    @Test
    void shuffledCopiesComeOutOnceAndInOrder() {
        List<Frame> copies = new ArrayList<>();
        for (long sequence = 2; sequence <= 100; sequence++) {
            copies.add(frame(1, sequence, Lane.A, 1));
            copies.add(frame(1, sequence, Lane.B, 1));
        }
        Collections.shuffle(copies, new Random(1));

        offer(frame(1, 1, Lane.A, 1), 0);
        copies.forEach(copy -> offer(copy, 0));

        assertThat(released).hasSize(100).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void aHoleIsGivenUpOnTimeAndNeverFilledAfterwards() {
        offer(frame(1, 1, Lane.A, 1), 0);
        offer(frame(1, 3, Lane.A, 1), 0);
        assertThat(sequencer.poll(HOLD_NS - 1)).isNull();
        assertThat(sequencer.poll(HOLD_NS)).isNotNull();

        assertThat(offer(frame(1, 2, Lane.B, 1), Long.MAX_VALUE / 2)).isEqualTo(Sequencer.Verdict.COPY);
        assertThat(released).containsExactly(1L);
    }

    @Test
    void noSilenceLetsAFencedSpeakerOrBrokerBackIn() {
        long muchLaterNs = Long.MAX_VALUE / 2;
        offer(frame(5, 1, Lane.A, 9), 0);

        assertThat(offer(frame(4, 2, Lane.A, 9), muchLaterNs)).isEqualTo(Sequencer.Verdict.FENCED);
        assertThat(offer(frame(5, 2, Lane.A, 8), muchLaterNs)).isEqualTo(Sequencer.Verdict.FENCED);
        assertThat(offer(frame(5, 2, Lane.B, 3), muchLaterNs)).isEqualTo(Sequencer.Verdict.TAKEN);
    }

    @Test
    void aWaitingFrameIsFencedByItsBrokersSuccessor() {
        offer(frame(1, 1, Lane.A, 1), 0);
        offer(frame(1, 3, Lane.A, 1), 0);
        offer(frame(1, 2, Lane.A, 2), 0);

        assertThat(released).containsExactly(1L, 2L);
    }

    @Test
    void passesAFrameStraightThroughOnlyWhenOfferingItWouldComeToTheSame() {
        Random random = new Random(1);
        Sequencer shortcut = new Sequencer();
        int passed = 0;
        for (long step = 0; step < 20_000; step++) {
            long nowNs = step * HOLD_NS / 4;
            Frame frame = frame(
                    1 + (step + random.nextInt(4)) / 500,
                    step / 3 + random.nextInt(3),
                    Lane.values()[random.nextInt(2)],
                    (step + random.nextInt(8)) / 300);
            List<Frame> expected = new ArrayList<>();
            List<Frame> actual = new ArrayList<>();
            Sequencer.Verdict verdict = shortcut.pass(frame);
            if (verdict == Sequencer.Verdict.TAKEN) {
                actual.add(frame);
                passed++;
            } else if (verdict == null) {
                verdict = shortcut.offer(frame, Mark.before(frame), nowNs + HOLD_NS);
            }
            assertThat(verdict).isEqualTo(sequencer.offer(frame, Mark.before(frame), nowNs + HOLD_NS));
            Stream.generate(() -> sequencer.poll(nowNs))
                    .takeWhile(Objects::nonNull)
                    .forEach(expected::add);
            Stream.generate(() -> shortcut.poll(nowNs))
                    .takeWhile(Objects::nonNull)
                    .forEach(actual::add);
            assertThat(actual).isEqualTo(expected);
        }
        assertThat(passed).isGreaterThan(1000);
    }

    @Test
    void audioThatComesAgainUnderHigherSequencesComesOutOnce() {
        for (int packet = 2; packet < 4; packet++) {
            offer(rtpPacket(100, packet, packet == 2), 0);
        }
        for (int packet = 1; packet < 5; packet++) {
            offer(rtpPacket(200, packet, packet == 1), 0);
        }

        assertThat(released).containsExactly(102L, 103L, 201L, 204L);
    }

    @Test
    void aServerThatMissedATwinsPacketsDoesNotPlayThemAfterLaterOnes() {
        for (int packet = 2; packet < 4; packet++) {
            offer(twinsPacket(2L << 24, packet, packet == 2), 0);
        }
        for (int packet = 0; packet < 5; packet++) {
            offer(twinsPacket(5L << 24, packet, packet == 0), 0);
        }

        assertThat(released).containsExactly((2L << 24) + 2, (2L << 24) + 3, (5L << 24) + 4);
    }

    private static Frame twinsPacket(long base, int packet, boolean startsTake) {
        long mediaUs = TwinProgress.START_US + packet * 20_000L;
        return new Frame(1, base + packet, startsTake, mediaUs, 20_000, 0, Lane.A, 1, new byte[1]);
    }

    private static Frame rtpPacket(long base, int packet, boolean startsTake) {
        return new Frame(1, base + packet, startsTake, (1000 + packet) * 20_000L, 20_000, 0, Lane.A, 1, new byte[1]);
    }

    private Sequencer.Verdict offer(Frame frame, long nowNs) {
        Sequencer.Verdict verdict = sequencer.offer(frame, Mark.before(frame), nowNs + HOLD_NS);
        for (Frame next = sequencer.poll(nowNs); next != null; next = sequencer.poll(nowNs)) {
            released.add(next.sequence());
        }
        return verdict;
    }

    private static Frame frame(long grant, long sequence, Lane lane, long brokerEpoch) {
        return new Frame(grant, sequence, false, 0, 20_000, 0, lane, brokerEpoch, new byte[0]);
    }
}
