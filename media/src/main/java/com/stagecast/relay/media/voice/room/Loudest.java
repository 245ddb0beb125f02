package com.stagecast.relay.media.voice.room;

import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;

/** Gives a stage's {@link Track#LOUDEST} places to its voices, frame by frame and with no wait. */
final class Loudest {
    /** A peak is remembered across the gap between two words, at a cost of 5 dB or so. */
    private static final double DECAY_DB_PER_S = 25;

    /** By how much a voice must be louder to take a place. With less, voices of equal strength would cut each other's syllables. */
    private static final double MARGIN_DB = 6;

    /** A voice whose next frame is this late has stopped, and its place is free. */
    private static final long STOPPED_AFTER_NS = 100 * Timing.MS;

    private final List<Meter> placed = new ArrayList<>(Track.LOUDEST);

    /** How loud one voice has lately been. */
    static final class Meter {
        private double peakDb = Double.NEGATIVE_INFINITY;
        private long peakNs;
        private long stopsAtNs;

        private double db(long nowNs) {
            return peakDb - DECAY_DB_PER_S * (nowNs - peakNs) / Timing.SECOND;
        }
    }

    /** Takes the loudness of a voice's next frame, after its gain, and says whether that frame is to be heard. */
    boolean admits(Meter voice, int db, long durationNs, long nowNs) {
        voice.peakDb = Math.max(db, voice.db(nowNs));
        voice.peakNs = nowNs;
        voice.stopsAtNs = nowNs + durationNs + STOPPED_AFTER_NS;
        if (placed.contains(voice)) {
            return true;
        }
        Meter weakest = null;
        for (int i = placed.size() - 1; i >= 0; i--) {
            Meter each = placed.get(i);
            if (nowNs >= each.stopsAtNs) {
                placed.remove(i);
            } else if (weakest == null || each.db(nowNs) < weakest.db(nowNs)) {
                weakest = each;
            }
        }
        if (weakest != null && placed.size() == Track.LOUDEST) {
            if (db < weakest.db(nowNs) + MARGIN_DB) {
                return false;
            }
            placed.remove(weakest);
        }
        return placed.add(voice);
    }
}
