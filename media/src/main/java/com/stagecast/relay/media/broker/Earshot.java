package com.stagecast.relay.media.broker;

import com.stagecast.relay.protocol.speak.Supply;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The time for which a broker has heard everybody whom one room's other broker may air. A speaker sends both the same, so for that time
 * a recording needs only this lane.
 */
final class Earshot {
    /** A holder may take this long to dial after its grant, and may hang up this long before its turn ends. */
    private static final long GRACE_NS = 750 * Timing.MS;

    private static final long NEVER = Long.MAX_VALUE;

    private final Function<String, @Nullable Microphone> microphones;
    private final Map<String, Turn> bySpeaker = new LinkedHashMap<>();
    private long sinceNs = Long.MIN_VALUE;

    private static final class Turn {
        final long dialsByNs;
        long heardNs;
        long endedNs = NEVER;
        long mayBeAiredUntilNs = NEVER;
        /** The last of its sources that was live here, or 0. */
        long source;

        Turn(long nowNs) {
            dialsByNs = nowNs + GRACE_NS;
            heardNs = nowNs;
        }
    }

    Earshot(Function<String, @Nullable Microphone> microphones) {
        this.microphones = microphones;
    }

    void begin(List<String> speakers, long nowNs) {
        for (String speaker : speakers) {
            Turn turn = bySpeaker.computeIfAbsent(speaker, _ -> new Turn(nowNs));
            turn.endedNs = NEVER;
            turn.mayBeAiredUntilNs = NEVER;
        }
    }

    /** Ends all other turns, which the other broker may yet air for a time. */
    void endAllBut(List<String> speakers, long nowNs, long mayBeAiredForNs) {
        bySpeaker.forEach((speaker, turn) -> {
            if (turn.endedNs == NEVER && !speakers.contains(speaker)) {
                turn.endedNs = nowNs;
                turn.mayBeAiredUntilNs = nowNs + mayBeAiredForNs;
                Microphone microphone = microphones.apply(speaker);
                if (microphone != null) {
                    microphone.heardOutUntilNs = turn.mayBeAiredUntilNs;
                }
            }
        });
    }

    void doubtUntil(long ns) {
        sinceNs = Math.max(sinceNs, ns);
    }

    /** For each roll call, once the flows have been collected. */
    void listen() {
        bySpeaker.forEach((speaker, turn) -> {
            Microphone microphone = microphones.apply(speaker);
            if (microphone != null) {
                listen(turn, microphone);
            }
        });
    }

    /** Gives up on the turns that are long over. */
    void forget(long nowNs) {
        bySpeaker.values().removeIf(turn -> {
            boolean isOver = nowNs - GRACE_NS > turn.mayBeAiredUntilNs;
            if (isOver && turn.heardNs < turn.mayBeAiredUntilNs) {
                doubtUntil(turn.mayBeAiredUntilNs);
            }
            return isOver;
        });
    }

    long sinceNs() {
        return sinceNs;
    }

    long untilNs() {
        return bySpeaker.values().stream()
                .filter(turn -> turn.heardNs < turn.mayBeAiredUntilNs)
                .mapToLong(turn -> turn.heardNs)
                .min()
                .orElse(NEVER);
    }

    private void listen(Turn turn, Microphone microphone) {
        Connection left = microphone.lastToHangUp;
        if (left != null) {
            hear(turn, left);
            if (left.heardNs == turn.heardNs && left.heardNs + GRACE_NS >= turn.endedNs) {
                turn.heardNs = turn.mayBeAiredUntilNs;
            }
        }
        microphone.connections.stream().filter(microphone::isLive).forEach(each -> hear(turn, each));
    }

    /** A backup that has nothing to send says nothing of the source that it stands in for. */
    private void hear(Turn turn, Connection connection) {
        boolean isIdleBackup =
                connection.supply == Supply.IDLE && turn.source != 0 && turn.source != connection.hello.source();
        if (isIdleBackup || turn.heardNs >= Math.min(connection.heardNs, turn.mayBeAiredUntilNs)) {
            return;
        }
        if (!connection.hasBeenHeardSince(Math.max(turn.heardNs, turn.dialsByNs))) {
            doubtUntil(Math.min(connection.aliveSinceNs(), turn.mayBeAiredUntilNs));
        }
        turn.heardNs = connection.heardNs;
        turn.source = connection.hello.source();
    }
}
