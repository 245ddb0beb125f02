package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.server.config.Table;

/** How a speaker talks: a frame every 20 ms for {@code spurtS}, then {@code pauseS} of silence, and so on. */
public record Talk(Draw frameBytes, Silence silence, Draw spurtS, Draw pauseS) {
    /** What the drill's stamp needs of a frame of speech. */
    public static final int MIN_SPEECH_BYTES = 8;

    public static final Talk STEADY = new Talk(Draw.of(80), Silence.NONE, Draw.of(3), Draw.of(1));

    /** What is sent in a pause. */
    public enum Silence {
        /** There are no pauses. */
        NONE,
        /** Three bytes every 400 ms, as from an Opus encoder with discontinuous transmission. */
        DTX,
        NOTHING
    }

    static Talk read(Table in) {
        return new Talk(
                Draw.read(in, "frame_bytes", STEADY.frameBytes, MIN_SPEECH_BYTES, Frame.MAX_PAYLOAD_BYTES),
                in.choice("silence", Silence.NONE),
                Draw.read(in, "spurt_s", STEADY.spurtS, 0.02, Table.MAX),
                Draw.read(in, "pause_s", STEADY.pauseS, 0, Table.MAX));
    }
}
