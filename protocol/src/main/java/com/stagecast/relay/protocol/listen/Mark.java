package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** A frame's place in its room's order, which is the same at every server. */
public record Mark(long grant, long sequence) {
    /** Before every frame, since no grant is 0. */
    public static final Mark NONE = new Mark(0, 0);

    /** Before every frame too, for a request that wants them all: {@link #NONE} asks for none. */
    public static final Mark FIRST = new Mark(0, 1);

    /** After every frame. */
    public static final Mark LAST = new Mark(Long.MAX_VALUE, Long.MAX_VALUE);

    public static Mark of(FrameHead frame) {
        return new Mark(frame.grant(), frame.sequence());
    }

    /** The frame that was spoken just before this one, or {@link #NONE} if it starts a take. */
    public static Mark before(FrameHead frame) {
        return frame.startsTake() || frame.sequence() == 0 ? NONE : new Mark(frame.grant(), frame.sequence() - 1);
    }

    public boolean isAfter(Mark other) {
        return grant > other.grant || (grant == other.grant && sequence > other.sequence);
    }

    /** Whether it is of the frame's grant, and further ahead than one source can count in a frame's life. */
    public boolean isFarAbove(FrameHead frame) {
        return grant == frame.grant() && sequence - Sequencer.MAX_WAITING > frame.sequence();
    }

    public Writer write(Writer out) {
        return out.varint(grant).varint(sequence);
    }

    public static Mark read(Reader in) {
        return new Mark(in.varint(), in.varint());
    }
}
