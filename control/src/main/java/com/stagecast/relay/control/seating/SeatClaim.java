package com.stagecast.relay.control.seating;

import com.stagecast.relay.core.directory.Seat;

/** One of the generations in a server's {@link Seat.Report}. */
public record SeatClaim(ServerLease lease, Kind kind, long generation) {
    /** From the weakest sign that the listener is there to the strongest. */
    public enum Kind {
        JOINING,
        COVERED,
        SEATED;

        boolean hears() {
            return this != JOINING;
        }

        long in(Seat.Report report) {
            return switch (this) {
                case JOINING -> report.joining();
                case COVERED -> report.covered();
                case SEATED -> report.seated();
            };
        }
    }

    /** Whether its client has shown that it is there. */
    public boolean hears() {
        return kind.hears();
    }
}
