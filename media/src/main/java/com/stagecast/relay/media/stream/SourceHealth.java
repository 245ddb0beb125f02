package com.stagecast.relay.media.stream;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/** What an upstream neighbour claims in its pulses, held against what really arrives from it. */
final class SourceHealth {
    /** More than one burst of loss would take. */
    private static final int MISSED_FRAMES_OF_A_DEAD_PATH = 5;

    /** In a silence nothing can show that the path has mended, so the doubt wears off. */
    private static final long DOUBT_NS = Timing.SECOND;

    /** When it last sent a frame or a pulse. Its other messages go on after our leases have run out. */
    long heardNs;

    private final IntSet liveSlots = new IntOpenHashSet();
    private boolean deliveredSincePulse;
    private long missedFrames;
    private long missedAtNs;

    void onPulse(Reader in, long nowNs) {
        int sent = in.count();
        if (sent > 0 && !deliveredSincePulse) {
            missedFrames += sent;
            missedAtNs = nowNs;
        }
        deliveredSincePulse = false;
        liveSlots.clear();
        while (in.remaining() > 0) {
            liveSlots.add(in.count());
        }
    }

    void onTimelyFrame() {
        deliveredSincePulse = true;
        missedFrames = 0;
    }

    boolean carries(int slot, long nowNs) {
        boolean doubted = missedFrames >= MISSED_FRAMES_OF_A_DEAD_PATH && nowNs - missedAtNs < DOUBT_NS;
        return !doubted && liveSlots.contains(slot);
    }
}
