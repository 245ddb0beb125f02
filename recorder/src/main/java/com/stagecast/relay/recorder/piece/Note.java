package com.stagecast.relay.recorder.piece;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** One thing that a recorder has seen of a room. Times are Unix times on the cluster's clock. */
public sealed interface Note {
    /** Its {@code captureNs} is a Unix time too. */
    record Audio(Frame frame) implements Note {}

    /** Whose the frames of a grant are. */
    record Holder(long grant, String speaker) implements Note {}

    /** The room's feed was alive for this time, and every frame that came in it is noted earlier. */
    record Watch(long fromMs, long toMs) implements Note {}

    /** The cluster's clock has gone back, so times no longer say what came before the stop. */
    record Setback(long byMs) implements Note {}

    /** Writes an {@link Audio} without making one. */
    static Writer writeAudio(Writer out, FrameBuffer frame, long capturedAtUs) {
        out.u8(1).varint(frame.grant()).varint(frame.sequence()).bool(frame.startsTake());
        out.varint(frame.mediaUs()).varint(frame.durationUs()).varint(capturedAtUs);
        frame.writePayload(out.varint(frame.payloadBytes()));
        return out;
    }

    static Writer writeHolder(Writer out, long grant, String speaker) {
        return out.u8(2).varint(grant).text(speaker);
    }

    static Writer writeWatch(Writer out, long fromMs, long toMs) {
        return out.u8(3).varint(fromMs).varint(toMs);
    }

    static Writer writeSetback(Writer out, long byMs) {
        return out.u8(4).varint(byMs);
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
            case 3 -> new Watch(in.varint(), in.varint());
            case 4 -> new Setback(in.varint());
            default -> throw new MalformedException("unknown note");
        };
    }
}
