package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.recorder.ogg.PacketSink;
import com.stagecast.relay.recorder.ogg.Soundtrack;
import com.stagecast.relay.recorder.piece.Contents;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads one voice of a stage out of the pieces, as its mix needs it, and gives each packet its place as for a lone holder. */
final class VoiceReader implements PacketSink {
    final Survey.Voice voice;

    private final Recording recording;
    private final Survey survey;
    private final Gaps gaps;
    private final Contents contents;
    private final Timeline timeline;
    private final Soundtrack track = new Soundtrack(this);
    private final Pauses pauses = new Pauses(this::place);
    private final Takeovers takeovers;
    private final Queue<Map.Entry<String, Long>> unread;
    private final Queue<Packet> packets = new ArrayDeque<>();

    /** In dB, by the sequence from which each holds. */
    private final NavigableMap<Long, Integer> gains = new TreeMap<>(Map.of(0L, 0));

    private boolean hasEnded;
    private int gainDb;
    private long endUs;

    /** It has no bytes if it stands for a loss that is to be hidden. */
    record Packet(long startUs, int durationUs, byte[] bytes, int gainDb) {}

    VoiceReader(Recording recording, Survey survey, Survey.Voice voice, Strays strays, Gaps gaps, Contents contents) {
        this.recording = recording;
        this.survey = survey;
        this.voice = voice;
        this.gaps = gaps;
        this.contents = contents;
        timeline = new Timeline(recording, survey::stepNs);
        takeovers = new Takeovers(strays, gaps, frame -> pauses.add(frame, timeline.takeAgeNs(frame)));
        unread = new ArrayDeque<>(voice.lowestByPiece.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList());
    }

    /** The next packet, or null after the last. */
    @Nullable
    Packet peek() throws IOException {
        while (packets.isEmpty() && !hasEnded) {
            timeline.addPiece(survey.notesOf(unread.remove().getKey(), voice.track));
            hasEnded = unread.isEmpty();
            for (Frame frame : timeline.takeBefore(
                    hasEnded
                            ? Mark.LAST
                            : new Mark(voice.track, unread.element().getValue()))) {
                pass(frame);
            }
            if (hasEnded) {
                takeovers.flush();
                pauses.flush();
            }
        }
        return packets.peek();
    }

    void remove() {
        packets.remove();
    }

    @Override
    public long endUs() {
        return endUs;
    }

    @Override
    public void write(byte[] packet) {
        add(packet, Opus.durationUs(packet));
    }

    @Override
    public void concealUntil(long untilUs) {
        while (untilUs - endUs >= Encoder.PACKET_US) {
            add(new byte[0], Encoder.PACKET_US);
        }
    }

    @Override
    public void silenceUntil(long untilUs) {
        endUs = Math.max(endUs, untilUs);
    }

    private void add(byte[] bytes, int durationUs) {
        packets.add(new Packet(endUs, durationUs, bytes, gainDb));
        endUs += durationUs;
    }

    /** A muted voice's frames have numbers and no sound. */
    private void pass(Frame frame) throws IOException {
        contents.addFrame(frame);

        gaps.onFrame(frame);
        Track said = Track.read(frame);
        if (said.gainDb() != gains.lastEntry().getValue()) {
            gains.put(frame.sequence(), said.gainDb());
        }
        if (said.packet().length > 0) {
            takeovers.add(frame.withPayload(said.packet()), Takeovers.Kind.VOICE, timeline.doubtNs(frame));
        }
    }

    private void place(Frame frame, long ageNs) throws IOException {
        long before = track.packets();
        if (before == 0) {
            track.startAt(frame.captureNs() / 1000 - 1000 * recording.startedAtMs());
        }
        gainDb = Objects.requireNonNull(gains.floorEntry(frame.sequence())).getValue();
        track.add(frame, ageNs);
        if (track.packets() == before) {
            gaps.onUnusable(frame.captureNs(), frame.durationUs());
        }
    }
}
