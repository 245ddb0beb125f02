package com.stagecast.relay.recorder.piece;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;

/** One thing that a recorder has seen of a room. Times are Unix times on the clock of the tape that noted it. */
public sealed interface Note {
    /** Its {@code captureNs} is a Unix time too. */
    record Audio(Frame frame) implements Note {}

    /**
     * By how much a frame's date may be too early: how old it looked when it came. It is noted for one that is much older than the one
     * before, and for a source's first, which is noted again if its successors show less. The least counts.
     */
    record Age(Mark frame, long ms) implements Note {
        public static final long RISE_MS = 80;
    }

    /** Whose the frames of a grant are. */
    record Holder(long grant, String speaker) implements Note {}

    /** For this time, the newest frame of every take that came this way is noted earlier. */
    record Watch(Watched what, long fromMs, long toMs) implements Note {}

    /** What a {@link Watch} covers. */
    sealed interface Watched {}

    /** By a broker's account. */
    enum Lanes implements Watched, Tagged {
        A(0),
        B(1),
        /** One lane, while the other cannot have carried anything else. */
        BOTH(2),
        /** Release 0.4.0 had no accounts, and noted when some lane was alive. */
        EITHER(3);

        private final int tag;

        Lanes(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    /** A bridge that fed the tape, and the number of bridges that its lane then had in all cells. */
    record Bridge(Lane lane, String name, int oneOf) implements Watched {}

    /** The cluster's clock has gone back. Only release 0.4.0, whose tapes had no clocks of their own, noted this. */
    record Setback(long byMs) implements Note {}

    /**
     * Names the tape of the notes around it. A tape's clock is set by the cluster's as it starts, and never steps.
     *
     * @param aheadMs by how much the cluster's clock has since got ahead of it
     * @param wasRunning whether the recording was known to be running. A recorder that is out of touch goes on past a stop
     */
    record Clock(long tape, long atMs, long aheadMs, boolean wasRunning) implements Note {
        /** No other note comes later than this after its tape's last. */
        public static final long EVERY_MS = 1000;
    }

    /** When, by the tape's clock, came the stop that the catalog dates {@code stoppedAtMs}. */
    record Stop(long stoppedAtMs, long atMs) implements Note {}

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

    static Writer writeWatch(Writer out, Lanes lanes, long fromMs, long toMs) {
        return out.u8(5).choice(lanes).varint(fromMs).varint(toMs);
    }

    static Writer writeFed(Writer out, Bridge bridge, long fromMs, long toMs) {
        out.u8(8).choice(bridge.lane()).text(bridge.name()).varint(bridge.oneOf());
        return out.varint(fromMs).varint(toMs);
    }

    static Writer writeClock(Writer out, long tape, long atMs, long aheadMs, boolean wasRunning) {
        return out.u8(6).u64(tape).varint(atMs).varint(atMs + aheadMs).bool(wasRunning);
    }

    static Writer writeStop(Writer out, long stoppedAtMs, long atMs) {
        return out.u8(7).varint(stoppedAtMs).varint(atMs);
    }

    static Note read(Reader in) {
        return switch (in.u8()) {
            case 1 ->
                new Audio(new Frame(
                        in.varint(),
                        in.varint(),
                        in.bool(),
                        in.varint(),
                        in.count(),
                        1000 * in.varint(),
                        Lane.A,
                        0,
                        in.bytes()));
            case 2 -> new Holder(in.varint(), in.text());
            case 3 -> new Watch(Lanes.EITHER, in.varint(), in.varint());
            case 4 -> new Setback(in.varint());
            case 5 -> new Watch(in.choice(Lanes.values()), in.varint(), in.varint());
            case 6 -> {
                long tape = in.u64();
                long atMs = in.varint();
                yield new Clock(tape, atMs, in.varint() - atMs, in.bool());
            }
            case 7 -> new Stop(in.varint(), in.varint());
            case 8 -> new Watch(new Bridge(in.choice(Lane.values()), in.text(), in.count()), in.varint(), in.varint());
            case 9 -> new Age(Mark.read(in), in.varint());
            default -> throw new MalformedException("unknown note");
        };
    }
}
