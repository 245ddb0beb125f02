package com.stagecast.relay.drill.record;

import com.stagecast.relay.drill.programme.Script;
import com.stagecast.relay.protocol.wire.Timing;

/** What one listener's own link and device have done to it since its last frame of speech. */
public final class Excuses {
    private static final int MOST_FRAMES_A_DATAGRAM = 3;

    private long stallFromNs = Long.MIN_VALUE;
    private long stallUntilNs = Long.MIN_VALUE;
    private long earlierStallsNs;
    private long sinceNs;
    private int lostFrames;
    private int framesInLastDatagram = 1;
    private int framesInThisDatagram;
    private boolean addressChanged;

    /** The link or the device holds everything back for this stretch. */
    public void onStall(long fromNs, long untilNs) {
        if (fromNs > stallUntilNs) {
            earlierStallsNs += stalledNs(fromNs);
            stallFromNs = fromNs;
        }
        stallUntilNs = Math.max(stallUntilNs, untilNs);
    }

    public void onAudioDatagram() {
        if (framesInThisDatagram > 0) {
            framesInLastDatagram = Math.min(MOST_FRAMES_A_DATAGRAM, framesInThisDatagram);
            framesInThisDatagram = 0;
        }
    }

    /** A lost datagram is taken to have held as many frames as the last that arrived. */
    public void onAudioDatagramLost() {
        lostFrames += framesInLastDatagram;
    }

    public void onAddressChange() {
        addressChanged = true;
    }

    int lostFrames() {
        return lostFrames;
    }

    boolean hasAddressChanged() {
        return addressChanged;
    }

    boolean wasStalled(long fromNs, long toNs) {
        return fromNs < stallUntilNs && toNs > stallFromNs;
    }

    /**
     * From when a silence that never ended is the relay's. A stall that began with nothing overdue excuses all before
     * its end, pauses in speech included, and any other just its own length.
     */
    long blamedFromNs(long silentSinceNs, long nowNs, Script script) {
        boolean upToDate =
                wasStalled(sinceNs, nowNs) && script.speechNs(silentSinceNs, stallFromNs - Timing.MAX_AGE_NS) == 0;
        long shiftedNs = silentSinceNs + excusedNs(nowNs);
        return upToDate ? Math.max(shiftedNs, stallUntilNs) : shiftedNs;
    }

    long excusedNs(long nowNs) {
        return earlierStallsNs + stalledNs(nowNs) + lostFrames * Script.SLOT_NS;
    }

    void onSpeech(long nowNs) {
        framesInThisDatagram++;
        restart(nowNs);
    }

    void restart(long nowNs) {
        sinceNs = nowNs;
        earlierStallsNs = 0;
        lostFrames = 0;
        addressChanged = false;
    }

    private long stalledNs(long nowNs) {
        return wasStalled(sinceNs, nowNs) ? Math.min(nowNs, stallUntilNs) - Math.max(sinceNs, stallFromNs) : 0;
    }
}
