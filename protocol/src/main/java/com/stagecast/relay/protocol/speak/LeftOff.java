package com.stagecast.relay.protocol.speak;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/** How far a mixer that has stopped had mixed each voice under this grant, so that the next can go on from there. */
public record LeftOff(long grant, List<Voice> voices) {
    public record Voice(long id, long nextSequence) {}

    public Writer write(Writer out) {
        return SpeakMessage.LEFT_OFF
                .start(out)
                .varint(grant)
                .list(voices, (to, voice) -> to.varint(voice.id()).varint(voice.nextSequence()));
    }

    public static LeftOff read(Reader in) {
        return new LeftOff(in.varint(), in.list(from -> new Voice(from.varint(), from.varint())));
    }
}
