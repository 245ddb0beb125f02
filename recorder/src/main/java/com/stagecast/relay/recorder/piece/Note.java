package com.stagecast.relay.recorder.piece;

import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.media.recording.AirReport;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One thing that a recorder has seen of a room. Times are Unix times on the clock of the tape that noted it.
 *
 * <p>Each begins with its kind. From {@link #FIRST_SIZED_KIND} on, the length of the rest follows. So a later release can add kinds, and
 * fields at the end of one, and a recorder that does not know them can still ship them.
 */
public sealed interface Note {
    int FIRST_SIZED_KIND = 10;

    /** A lone holder's frame, or that of a voice's {@link Track}. Its {@code captureNs} is a Unix time too. */
    record Audio(Frame frame) implements Note {
        /** The floor's grant under which it was aired. */
        public long floorGrant() {
            return Track.is(frame.grant()) ? Track.read(frame).floorGrant() : frame.grant();
        }
    }

    /**
     * By how much a frame's date may be too early: how old it looked when it came. It is noted for one that is much older than the one
     * before, and for a source's first, which is noted again if its successors show less. The least counts.
     */
    record Age(Mark frame, long ms) implements Note {
        public static final long RISE_MS = 80;
    }

    /** Whose the frames of a grant are. */
    record Holder(long grant, String speaker) implements Note {}

    record Report(AirReport report) implements Note {}

    /**
     * A frame that one broker aired without the recording's flag. The other may have heard of the start earlier, or of the stop later, so it
     * belongs in the file if a report has its number.
     */
    record Unflagged(Audio audio) implements Note {}

    /**
     * Names the tape of the notes around it. A tape's clock is set by the cluster's as it starts, and never steps.
     *
     * @param aheadMs by how much the cluster's clock has since got ahead of it
     * @param hasFlaggedFrames false in format 2, whose tapes ran on past the stop
     */
    record Clock(long tape, long atMs, long aheadMs, boolean hasFlaggedFrames) implements Note {
        /** No other note comes later than this after its tape's last. */
        public static final long EVERY_MS = 1000;
    }

    /** When, by the tape's clock, came the stop that the catalog dates {@code stoppedAtMs}. */
    record Stop(long stoppedAtMs, long atMs) implements Note {}

    /** Formats 1 and 2 had these in place of reports: a time for which the tape had all that was aired. */
    record Watch(Lanes lanes, long fromMs, long toMs) implements Note {}

    /** What a {@link Watch} covers. */
    enum Lanes implements Tagged {
        A(0),
        B(1),
        BOTH(2),
        /** Format 1 noted when some lane was alive. */
        EITHER(3),
        /** Format 2 also noted which bridges fed it. */
        NEITHER(4);

        private final int tag;

        Lanes(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    /** The cluster's clock has gone back. Only format 1, whose tapes had no clocks of their own, noted this. */
    record Setback(long byMs) implements Note {}

    /** Its sender has no name here. Only {@link Levels#MESSAGES} has messages, so no recorder that is too old for them meets one. */
    record Message(RoomMessage message) implements Note {}

    /** Names the speaker who sends under a grant and a source. */
    record Sender(MessageSender sender) implements Note {}

    /** A kind that a later release has added. */
    record Unknown(int kind) implements Note {}

    /** Writes an {@link Audio} without making one. */
    static Writer writeAudio(Writer out, FrameBuffer frame, long capturedAtUs) {
        out.u8(1).varint(frame.grant()).varint(frame.sequence()).bool(frame.startsTake());
        out.varint(frame.mediaUs()).varint(frame.durationUs()).varint(capturedAtUs);
        frame.writePayload(out.varint(frame.payloadBytes()));
        return out;
    }

    static Writer writeAge(Writer out, Mark frame, long ms) {
        return frame.write(out.u8(9)).varint(ms);
    }

    static Writer writeHolder(Writer out, long grant, String speaker) {
        return out.u8(2).varint(grant).text(speaker);
    }

    static Writer writeStop(Writer out, long stoppedAtMs, long atMs) {
        return out.u8(7).varint(stoppedAtMs).varint(atMs);
    }

    static Writer writeClock(Writer out, long tape, long atMs, long aheadMs) {
        return out.u8(10)
                .bytes(new Writer()
                        .u64(tape)
                        .varint(atMs)
                        .varint(atMs + aheadMs)
                        .toBytes());
    }

    static Writer writeReport(Writer out, AirReport report, long atMs) {
        return out.u8(11).bytes(report.write(new Writer().varint(atMs)).toBytes());
    }

    static Writer writeUnflagged(Writer out, FrameBuffer frame, long capturedAtUs) {
        return out.u8(12).bytes(writeAudio(new Writer(), frame, capturedAtUs).toBytes());
    }

    /** The capture time is 0 if it has none. */
    static Writer writeMessage(Writer out, RoomMessage message, long sentAtUs, long capturedAtUs) {
        Writer note = message.sender()
                .write(new Writer())
                .varint(message.number())
                .varint(sentAtUs)
                .varint(capturedAtUs);
        return out.u8(13)
                .bytes(note.text(message.topic())
                        .bytes(message.data())
                        .bool(message.retain())
                        .toBytes());
    }

    static Writer writeSender(Writer out, MessageSender sender) {
        return out.u8(14)
                .bytes(sender.write(new Writer()).text(sender.participant()).toBytes());
    }

    static Note read(Reader whole) {
        int kind = whole.u8();
        Reader in = kind >= FIRST_SIZED_KIND ? new Reader(whole.bytes()) : whole;
        return switch (kind) {
            case 0 -> throw new MalformedException("a note of no kind");
            case 1 -> readAudio(in);
            case 2 -> new Holder(in.varint(), in.text());
            case 3 -> new Watch(Lanes.EITHER, in.varint(), in.varint());
            case 4 -> new Setback(in.varint());
            case 5 -> new Watch(in.choice(Lanes.values()), in.varint(), in.varint());
            case 6 -> {
                Clock clock = readClock(in, false);
                in.skip(1);
                yield clock;
            }
            case 7 -> new Stop(in.varint(), in.varint());
            case 8 -> {
                in.skip(1); // the bridge's lane, its name, and how many that lane had
                var _ = in.text();
                var _ = in.count();
                yield new Watch(Lanes.NEITHER, in.varint(), in.varint());
            }
            case 9 -> new Age(Mark.read(in), in.varint());
            case 10 -> readClock(in, true);
            case 11 -> {
                long atNs = in.varint() * Timing.MS;
                yield new Report(AirReport.read(in, atNs));
            }
            case 12 -> {
                in.skip(1);
                yield new Unflagged(readAudio(in));
            }
            case 13 -> readMessage(in);
            case 14 -> new Sender(new MessageSender(in.varint(), in.varint(), in.text()));
            default -> new Unknown(kind);
        };
    }

    /** The frame of an {@link Audio} or an {@link Unflagged}, and null for any other note. */
    static @Nullable Audio audioOf(Note note) {
        return note instanceof Unflagged(Audio audio) ? audio : note instanceof Audio audio ? audio : null;
    }

    /** Whether these notes of one piece are of format 3 or later. Earlier ones' frames are cut at the stop's date. */
    static boolean areFlagged(List<Note> notes) {
        return notes.stream().anyMatch(note -> note instanceof Clock clock && clock.hasFlaggedFrames());
    }

    private static Audio readAudio(Reader in) {
        return new Audio(new Frame(
                in.varint(),
                in.varint(),
                in.bool(),
                in.varint(),
                in.count(),
                1000 * in.varint(),
                Lane.A,
                0,
                in.bytes()));
    }

    private static Message readMessage(Reader in) {
        MessageSender sender = MessageSender.read(in);
        long number = in.varint();
        long sentNs = 1000 * in.varint();
        long capturedAtUs = in.varint();
        long captureNs = capturedAtUs == 0 ? RoomMessage.NO_CAPTURE : 1000 * capturedAtUs;
        return new Message(new RoomMessage(sender, number, sentNs, captureNs, in.text(), in.bytes(), in.bool()));
    }

    private static Clock readClock(Reader in, boolean hasFlaggedFrames) {
        long tape = in.u64();
        long atMs = in.varint();
        return new Clock(tape, atMs, in.varint() - atMs, hasFlaggedFrames);
    }
}
