package com.stagecast.relay.core.directory;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Comparator;

/** A participant's place in a room: the key of an assignment. */
public record Seat(long room, String participant) {
    /** Before every other, in the {@link #ORDER} in which directories list their seats. */
    public static final Seat FIRST = new Seat(0, "");

    public static final Comparator<Seat> ORDER =
            Comparator.comparingLong(Seat::room).thenComparing(Seat::participant);

    /** This seat as held under a generation. Generation 0 means that it is not held. */
    public record At(Seat seat, long generation) {
        public void write(Writer out) {
            out.varint(seat.room).text(seat.participant).varint(generation);
        }

        public static At read(Reader in) {
            return new At(new Seat(in.varint(), in.text()), in.varint());
        }
    }

    /**
     * What one voice server claims of this seat, with 0 for nothing.
     *
     * @param held the generation of a session that its client has taken up, which ends all lower ones
     * @param bid one that ends none: of a join which may yet be refused or given up, or of a standby that plays
     */
    public record Stake(Seat seat, long held, long bid) {
        public long highest() {
            return Math.max(held, bid);
        }

        public void write(Writer out) {
            seat.at(held).write(out);
            out.varint(bid);
        }

        public static Stake read(Reader in) {
            At held = At.read(in);
            return new Stake(held.seat(), held.generation(), in.varint());
        }
    }

    public At at(long generation) {
        return new At(this, generation);
    }
}
