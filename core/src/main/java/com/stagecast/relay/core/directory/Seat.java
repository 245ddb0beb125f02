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

    /** A room's {@code max_listeners}, or 0, and the number of cells that share them. */
    public record Cap(int listeners, int cells) {
        public static final Cap NONE = new Cap(0, 0);

        int bytes() {
            return Writer.varintBytes(listeners) + (listeners == 0 ? 0 : Writer.varintBytes(cells));
        }

        void write(Writer out) {
            out.varint(listeners);
            if (listeners != 0) {
                out.varint(cells);
            }
        }

        static Cap read(Reader in) {
            int listeners = in.count();
            return listeners == 0 ? NONE : new Cap(listeners, in.count());
        }
    }

    /** What a server knows of a claim's past, which a new leader cannot know. A later one has the better right to a seat. */
    public enum Standing {
        /** Its listener has only just come, and may have been away for long. */
        NEW,
        /** Its listener kept a standby here, and so is most likely failing over. */
        STOOD_BY,
        /** A leader has admitted it. */
        ADMITTED;

        private static final Standing[] ALL = values();
    }

    /**
     * All that one voice server claims of this seat: its highest generation of each kind, or 0.
     *
     * @param seated of a session that its client has taken up, which ends all lower ones in the cell
     * @param covered of a standby that plays
     * @param joining of a join that may yet be refused or given up
     * @param rejoins whether a joining device has shown its receipt
     * @param standing the best among its claims
     * @param cap by the server's catalog, which has the room even when the directory's does not
     */
    public record Report(
            Seat seat, long seated, long covered, long joining, boolean rejoins, Standing standing, Cap cap) {
        public Report(Seat seat, long seated, long covered, long joining) {
            this(seat, seated, covered, joining, false, Standing.NEW, Cap.NONE);
        }

        public long highest() {
            return Math.max(seated, Math.max(covered, joining));
        }

        /** Whether the server is sending audio for it already. */
        public boolean hears() {
            return seated != 0 || covered != 0;
        }

        public boolean hasClaimBelow(long generation) {
            return isBelow(seated, generation) || isBelow(covered, generation) || isBelow(joining, generation);
        }

        public void write(Writer out) {
            seat.at(seated).write(out);
            out.varint(covered).varint(joining).bool(rejoins).choice(standing);
            cap.write(out);
        }

        public static Report read(Reader in) {
            At seated = At.read(in);
            return new Report(
                    seated.seat(),
                    seated.generation(),
                    in.varint(),
                    in.varint(),
                    in.bool(),
                    in.choice(Standing.ALL),
                    Cap.read(in));
        }

        private static boolean isBelow(long claimed, long generation) {
            return claimed != 0 && claimed < generation;
        }
    }

    public At at(long generation) {
        return new At(this, generation);
    }
}
