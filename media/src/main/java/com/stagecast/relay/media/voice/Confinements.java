package com.stagecast.relay.media.voice;

import com.stagecast.relay.core.directory.Seat.At;
import com.stagecast.relay.media.roster.Roster;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * Keeps a ticket from serving a second device for long. The directory is told what standbys play on request, and names the
 * participants who have had too much. Those get no session here while their own server is present. Without a directory nobody is named.
 */
final class Confinements {
    /** The directory says it every second. */
    private static final long LIFE_NS = 2500 * Timing.MS;

    private final Env env;
    private final String self;
    private final Roster roster;
    private final Audiences audiences;
    private final Predicate<String> isAbsent;
    private final SequencedMap<com.stagecast.relay.core.directory.Seat, Confinement> bySeat = new LinkedHashMap<>();

    private record Confinement(String server, long untilNs) {}

    Confinements(Env env, String self, Roster roster, Audiences audiences, Predicate<String> isAbsent) {
        this.env = env;
        this.self = self;
        this.roster = roster;
        this.audiences = audiences;
        this.isAbsent = isAbsent;
        roster.setOnConfined(this::onConfined);
    }

    /** Whether this server is closed to a ticket for now. */
    boolean bars(Pass pass) {
        Confinement found = bySeat.get(pass.assignment().seat());
        return found != null
                && env.nowNs() < found.untilNs()
                && !found.server().equals(self)
                && !isAbsent.test(found.server());
    }

    /** A standby has sent frames that were missed. */
    void onMadeUp(Seat seat, long audioNs) {
        if (seat.state() == Seat.State.STANDING_BY) {
            roster.onPlayed(seat.pass().assignment().seat(), audioNs);
        }
    }

    /** A standby has been asked to play, or was dialled behind a server that is absent. */
    void onCover(Seat seat) {
        if (seat.state() == Seat.State.STANDING_BY && seat.coveredSinceNs == Seat.NOT_COVERED && seat.plays()) {
            seat.coveredSinceNs = env.nowNs();
        }
    }

    /** Reports what such a standby has played since the last call. Call it when that stops, and now and then before. */
    void settle(Seat seat) {
        if (seat.coveredSinceNs != Seat.NOT_COVERED) {
            roster.onPlayed(seat.pass().assignment().seat(), env.nowNs() - seat.coveredSinceNs);
            seat.coveredSinceNs = Seat.NOT_COVERED;
            onCover(seat);
        }
    }

    void step(long nowNs) {
        while (!bySeat.isEmpty() && bySeat.firstEntry().getValue().untilNs() <= nowNs) {
            bySeat.pollFirstEntry();
        }
    }

    private void onConfined(At over, String server) {
        bySeat.putLast(over.seat(), new Confinement(server, env.nowNs() + LIFE_NS));
        Audience audience = audiences.find(over.seat().room());
        Seat seat = audience == null ? null : audience.seats.get(over.seat().participant());
        if (seat != null && seat.generation == over.generation() && bars(seat.pass())) {
            env.counters().get("sessions_confined_total").increment();
            seat.seats().close(seat, Reason.OVERLOADED);
        }
    }
}
