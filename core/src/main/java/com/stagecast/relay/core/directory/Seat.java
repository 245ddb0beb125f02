package com.stagecast.relay.core.directory;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** A participant's place in a room: the key of an assignment. */
public record Seat(long room, String participant) {
    /** This seat as held under a generation. Generation 0 means that it is not held. */
    public record At(Seat seat, long generation) {
        public void write(Writer out) {
            out.varint(seat.room).text(seat.participant).varint(generation);
        }

        public static At read(Reader in) {
            return new At(new Seat(in.varint(), in.text()), in.varint());
        }
    }

    public At at(long generation) {
        return new At(this, generation);
    }
}
