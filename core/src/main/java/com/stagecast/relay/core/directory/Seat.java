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

    /**
     * All that one voice server claims of this seat: its highest generation of each kind, or 0.
     *
     * @param seated of a session that its client has taken up, which ends all lower ones in the cell
     * @param covered of a standby that plays
     * @param joining of a join that may yet be refused or given up
     * @param rejoins whether a joining device has shown its receipt
     */
    public record Report(Seat seat, long seated, long covered, long joining, boolean rejoins) {
        public Report(Seat seat, long seated, long covered, long joining) {
            this(seat, seated, covered, joining, false);
        }

        public long highest() {
            return Math.max(seated, Math.max(covered, joining));
        }

        public boolean hasClaimBelow(long generation) {
            return isBelow(seated, generation) || isBelow(covered, generation) || isBelow(joining, generation);
        }

        public void write(Writer out) {
            seat.at(seated).write(out);
            out.varint(covered).varint(joining).bool(rejoins);
        }

        public static Report read(Reader in) {
            At seated = At.read(in);
            return new Report(seated.seat(), seated.generation(), in.varint(), in.varint(), in.bool());
        }

        private static boolean isBelow(long claimed, long generation) {
            return claimed != 0 && claimed < generation;
        }
    }

    public At at(long generation) {
        return new At(this, generation);
    }
}
