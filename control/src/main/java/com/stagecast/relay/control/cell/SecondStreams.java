package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.directory.Assignment;
import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The leader's account of the audio that each participant gets besides that of its seat. No single cover or move can be told
 * from a second device on the same ticket, but only such a device needs over half of a stream, minute after minute.
 */
final class SecondStreams {
    private static final long LOOK_EVERY_NS = Timing.SECOND;

    /** A whole second stream gets this far. Some ten failovers in a row would too, if no old seat were given up. */
    private static final long MOST_DEBT_NS = 60 * Timing.SECOND;

    /** Debt goes no further beyond that, so a listener who is confined by mistake soon has a standby again. */
    private static final long PENALTY_NS = 8 * Timing.SECOND;

    private final Directory directory;
    private final Map<Seat, Long> paidAtNs = new HashMap<>();
    private long lookAtNs;

    SecondStreams(Directory directory) {
        this.directory = directory;
    }

    void charge(Seat seat, long audioMs, long nowNs) {
        if (directory.assignment(seat.room(), seat.participant()) != null) {
            long costNs = 2 * Math.min(audioMs, MOST_DEBT_NS / Timing.MS) * Timing.MS;
            long debtNs = Math.max(0, paidAtNs.getOrDefault(seat, nowNs) - nowNs) + costNs;
            paidAtNs.put(seat, nowNs + (debtNs > MOST_DEBT_NS ? MOST_DEBT_NS + PENALTY_NS : debtNs));
        }
    }

    /**
     * Returns those who have had too much, by the server that lists them.
     *
     * @param isCurrent if not, claims may be left over on servers that cannot release them
     */
    Map<String, List<Seat.At>> onRound(long nowNs, boolean isCurrent) {
        Map<String, List<Seat.At>> over = new TreeMap<>();
        if (nowNs < lookAtNs) {
            return over;
        }
        lookAtNs = nowNs + LOOK_EVERY_NS;
        paidAtNs.values().removeIf(atNs -> atNs < nowNs);
        if (isCurrent) {
            directory.forEachFormerHolder((_, held) -> charge(held.seat(), LOOK_EVERY_NS / Timing.MS, nowNs));
            paidAtNs.forEach((seat, atNs) -> {
                Assignment found =
                        atNs - nowNs > MOST_DEBT_NS ? directory.assignment(seat.room(), seat.participant()) : null;
                if (found != null) {
                    over.computeIfAbsent(found.server(), _ -> new ArrayList<>()).add(seat.at(found.generation()));
                }
            });
        }
        return over;
    }
}
