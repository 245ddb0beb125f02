package com.stagecast.relay.edge.whep;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PackerTest {
    private static final byte[] HYBRID = {0x78, 1, 2, 3};

    private final List<Frame> given = new ArrayList<>();
    private Packer packer = packer(Frame.MAX_DURATION_US);

    @Test
    void cutsAtTheSameFramesWhereverItBegins() {
        LongStream.range(1, 9).forEach(sequence -> add(frame(sequence, HYBRID)));

        assertThat(runs()).hasToString("[[1, 2], [3, 4, 5], [6, 7, 8]]");
    }

    @Test
    void neverJoinsAcrossAChangeOfModeOrChannels() {
        add(frame(0, HYBRID), frame(1, new byte[] {0x7c, 1, 2}), frame(2, new byte[] {(byte) 0xfc, 1, 2}));

        assertThat(runs()).hasToString("[[0], [1], [2]]");
    }

    @Test
    void neverJoinsAcrossALossASilenceATakeOrAGrant() {
        add(frame(0, HYBRID), frame(2, HYBRID));
        add(frame(3, HYBRID), new Frame(1, 4, false, 400_000, 20_000, 0, Lane.A, 1, HYBRID));
        add(frame(6, HYBRID), new Frame(1, 7, true, 140_000, 20_000, 0, Lane.A, 1, HYBRID));
        add(new Frame(2, 8, false, 160_000, 20_000, 0, Lane.A, 1, HYBRID));

        assertThat(runs()).hasToString("[[0], [2], [3], [4], [6], [7], [8]]");
    }

    @Test
    void keepsTheFramesOfAPauseApartFromSpeech() {
        add(frame(0, HYBRID), frame(1, new byte[] {0x78}), frame(2, new byte[] {0x78}));

        assertThat(runs()).hasToString("[[0], [1, 2]]");
    }

    @Test
    void sendsAloneWhatIsNotOpusOfItsDuration() {
        add(frame(0, new byte[] {0x79, 1}), frame(1, new byte[] {0x70, 1}), frame(3, new byte[0]));

        assertThat(runs()).hasToString("[[0], [1], [3]]");
    }

    @Test
    void keepsWithinADatagramAndWhatThePlayerTakes() {
        byte[] large = new byte[400];
        large[0] = HYBRID[0];
        add(frame(0, large), frame(1, large), frame(2, large));
        assertThat(runs()).hasToString("[[0, 1], [2]]");

        given.clear();
        packer = packer(40_000);
        add(frame(4, HYBRID), frame(5, HYBRID), frame(6, HYBRID), frame(7, HYBRID));

        assertThat(runs()).hasToString("[[4, 5], [6, 7]]");
    }

    @Test
    void holdsNoFrameThatWouldExpire() {
        assertThat(packer.endsBundle(frame(1, HYBRID), 3, 0)).isFalse();
        assertThat(packer.endsBundle(frame(2, HYBRID), 3, 0)).isTrue();
        assertThat(packer.endsBundle(new Frame(1, 1, false, 20_000, 20_000, 0, 100_000, Lane.A, 1, HYBRID), 3, 0))
                .isTrue();
    }

    @Test
    void joinsAWholeBundleOfShortFrames() {
        byte[] shortest = {(byte) 0xe0, 1, 2};
        LongStream.range(0, 48).forEach(n -> add(new Frame(1, n, false, 2500 * n, 2500, 0, Lane.A, 1, shortest)));

        assertThat(packer.runsOf(given, 24)).extracting(List::size).containsExactly(24, 24);
    }

    private List<List<Long>> runs() {
        return packer.runsOf(given, 3).stream()
                .map(run -> run.stream().map(Frame::sequence).toList())
                .toList();
    }

    private static Packer packer(long longestUs) {
        return new Packer(0, longestUs);
    }

    private void add(Frame... frames) {
        given.addAll(List.of(frames));
    }

    private static Frame frame(long sequence, byte[] payload) {
        return new Frame(1, sequence, false, 20_000 * sequence, 20_000, 0, Lane.A, 1, payload);
    }
}
