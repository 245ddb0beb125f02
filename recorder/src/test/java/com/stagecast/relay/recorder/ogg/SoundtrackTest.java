package com.stagecast.relay.recorder.ogg;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.testing.KnownIssue;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class SoundtrackTest {
    /** 20 ms, and longer than any filling. */
    private static final byte[] SPEECH = {0x48, 1, 2, 3, 4};

    private final ByteArrayOutputStream file = new ByteArrayOutputStream();
    private final OpusWriter writer = new OpusWriter(file, 1);
    private final Soundtrack recording = new Soundtrack(writer);

    @Test
    void followsTheSpeakersTimelineWhateverTheClockJitters() throws IOException {
        recording.add(frame(1, 10, 5000, 70_000));
        recording.add(frame(1, 11, 5020, 70_031));
        recording.add(frame(1, 12, 8055, 73_049));

        assertThat(startsMs(SPEECH.length)).containsExactly(0L, 20L, 3055L);
    }

    @Test
    void placesTheNextSpeakerByTheClockAndNeverOverlaps() throws IOException {
        recording.add(frame(1, 10, 5000, 70_000));
        recording.add(frame(2, 1, 0, 71_500));
        recording.add(frame(3, 1, 0, 71_505));
        recording.add(frame(3, 2, 20, 71_525));

        assertThat(startsMs(SPEECH.length)).containsExactly(0L, 1500L, 1520L, 1540L);
    }

    @Test
    void noticesANewTakeWhoseFirstFrameWasLost() throws IOException {
        recording.add(frame(1, 10, 0, 70_000));
        recording.add(frame(1, 9000, 20, 75_000));

        assertThat(startsMs(SPEECH.length)).containsExactly(0L, 5000L);
    }

    @Test
    void marksLostFramesForTheDecoderToHide() throws IOException {
        recording.add(frame(1, 10, 0, 70_000));
        recording.add(frame(1, 13, 60, 70_060));

        assertThat(startsMs(1)).containsExactly(20L, 40L);
    }

    @Test
    void writesALivePauseAsItPassesYetLeavesRoomForFramesOnTheWay() throws IOException {
        recording.add(frame(1, 10, 0, 70_000));
        recording.catchUp(72_000_000_000L);
        assertThat(writer.endUs()).isEqualTo(1_600_000);
        recording.add(frame(1, 11, 1700, 71_700));

        assertThat(startsMs(SPEECH.length)).containsExactly(0L, 1700L);
    }

    @Test
    void writesNoSilenceForTheTimeThatALiveOutputStoodStill() throws IOException {
        recording.add(frame(1, 10, 0, 70_000));
        recording.onStall(70_000_000_000L, 75_000_000_000L);
        recording.catchUp(75_000_000_000L);
        recording.add(frame(1, 250, 4800, 74_800));
        recording.add(frame(1, 251, 5800, 75_800));

        assertThat(startsMs(SPEECH.length)).containsExactly(0L, 20L, 1020L);
    }

    @Test
    void keepsTheRestOfAPauseInWhichItStoodStill() throws IOException {
        recording.add(frame(1, 10, 0, 70_000));
        recording.catchUp(71_000_000_000L);
        recording.onStall(71_000_000_000L, 71_600_000_000L);
        recording.catchUp(80_000_000_000L);
        assertThat(writer.endUs()).isEqualTo(9_000_000);
        recording.add(frame(1, 11, 12_000, 82_000));

        assertThat(startsMs(SPEECH.length)).containsExactly(0L, 11_400L);
    }

    @Test
    void hasTwoChannelsThoughItsFirstSpeakerHasOne() throws IOException {
        recording.add(frame(1, 10, 0, 70_000));
        recording.add(frame(2, 1, 0, 70_020).withPayload(new byte[] {0x4c, 1, 2, 3, 4}));
        writer.close();

        assertThat(file.toByteArray()).containsSequence("OpusHead\1\2".getBytes(US_ASCII));
    }

    @Test
    void countsFramesThatAreNotOpus() throws IOException {
        recording.add(new Frame(1, 1, true, 0, 20_000, 0, Lane.A, 1, new byte[0]));

        assertThat(recording.notOpus()).isOne();
        assertThat(startsMs(SPEECH.length)).isEmpty();
    }

    @Test
    void leavesOutPacketsWhoseLengthsDoNotAddUp() throws IOException {
        for (byte[] head : List.of(new byte[] {(byte) 0xf1}, new byte[] {(byte) 0xf2, (byte) 0xc8})) {
            recording.add(frame(1, 10, 0, 70_000).withPayload(Arrays.copyOf(head, 42)));
        }

        assertThat(recording.notOpus()).isEqualTo(2);
        assertThat(startsMs(42)).isEmpty();
    }

    @Test
    void keepsTimeThroughTheUnbrokenSpeechOfASlowSource() throws IOException {
        for (int i = 0; i < 6000; i++) {
            recording.add(frame(1, i, 20L * i, 201L * i / 10));
        }

        assertThat(startsMs(SPEECH.length)).hasSize(6000).last().matches(ms -> Math.abs(ms - 120_580) <= 120);
    }

    @Test
    void keepsAPauseThatTheSourcesTimelineLeavesOutInOnePiece() throws IOException {
        for (int i = 0; i < 300; i++) {
            recording.add(frame(1, i, 20L * i, 20L * i + (i < 100 ? 0 : 250)));
        }

        assertThat(startsMs(SPEECH.length)).containsSequence(1980L, 2250L).endsWith(6230L);
    }

    @Test
    void cutsNoHoleWhereOnlyTheDatesImprove() throws IOException {
        for (int i = 0; i < 200; i++) {
            recording.add(frame(1, i, 20L * i, 20L * i + (i < 100 ? 0 : 120)), i < 100 ? 260_000_000 : 20_000_000);
        }

        assertThat(startsMs(SPEECH.length)).hasSize(200).endsWith(3980L);
    }

    @Test
    void makesUpInTheNextPauseForAllThatCameFasterThanRealTime() throws IOException {
        for (int i = 0; i < 250; i++) {
            recording.add(frame(1, i, 20L * i, 4L * i));
        }
        recording.add(frame(2, 1, 0, 11_000));

        assertThat(startsMs(SPEECH.length)).hasSize(251).endsWith(11_000L);
    }

    @Test
    @KnownIssue("the file's length")
    void keepsTimeThroughTheUnbrokenSpeechOfAFastSource() throws IOException {
        for (int i = 0; i < 6000; i++) {
            recording.add(frame(1, i, 20L * i, 199L * i / 10));
        }

        assertThat(writer.endUs() / 1000).as("the file's length").isLessThan(119_400 + 120);
    }

    private static Frame frame(long grant, long sequence, long mediaMs, long captureMs) {
        return new Frame(grant, sequence, false, mediaMs * 1000, 20_000, captureMs * 1_000_000, Lane.A, 1, SPEECH);
    }

    private List<Long> startsMs(int ofPacketsThisLong) throws IOException {
        writer.close();
        OpusReader reader = new OpusReader(new ByteArrayInputStream(file.toByteArray()));
        List<Long> starts = new ArrayList<>();
        for (OpusReader.Packet packet = reader.next(); packet != null; packet = reader.next()) {
            if (packet.bytes().length == ofPacketsThisLong) {
                starts.add(packet.startUs() / 1000);
            }
        }
        return starts;
    }
}
