package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Experience;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/** Makes the {@link Experience}s that go with a listener's pings. Each is kept until it has arrived, for the worst are lost most. */
final class Reports {
    /** Pings come faster in trouble, and must not make that listener count for more. */
    private static final long APART_NS = 2 * Timing.SECOND;

    private final Gate gate;
    private @Nullable Experience unanswered;
    private int serial;
    private long madeNs;
    private long played;
    private long lost;

    Reports(Gate gate) {
        this.gate = gate;
    }

    @Nullable
    Experience forPing(long nowNs) {
        long firstAudioNs = gate.gaps.firstAudioNs(nowNs);
        if (unanswered == null && firstAudioNs > 0 && (serial == 0 || nowNs - madeNs >= APART_NS)) {
            ListenerStats stats = gate.stats(0, 0);
            unanswered = new Experience(
                    serial % 255 + 1,
                    count(stats.played() - played),
                    count(stats.lost() - lost),
                    count(gate.gaps.takeRecentNs(nowNs) / Timing.MS),
                    serial == 0 ? count(Math.max(1, firstAudioNs / Timing.MS)) : 0);
            serial = unanswered.serial();
            madeNs = nowNs;
            played = stats.played();
            lost = stats.lost();
        }
        return unanswered;
    }

    void onPong(long askedNs) {
        unanswered = askedNs >= madeNs ? null : unanswered;
    }

    private static int count(long value) {
        return (int) Math.min(value, Integer.MAX_VALUE);
    }
}
