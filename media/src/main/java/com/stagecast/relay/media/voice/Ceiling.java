package com.stagecast.relay.media.voice;

import com.stagecast.relay.protocol.wire.Timing;

/**
 * How many datagrams the network takes from this server, learned by overrunning it. Cloud machines and middleboxes limit
 * packets long before bytes, and a server's own load does not show that. The ceiling drops below the rate that proved
 * too much, and rises again, slowly at first: the old rate is tried after about 13 s, and a mistake is gone in a minute.
 */
final class Ceiling {
    /** Six frames hold audio back by 100 ms, which still leaves time to fail over. */
    static final int MOST_FRAMES = 6;

    private static final double CUT = 0.8;
    private static final double DOUBLES_IN_NS = 20.0 * Timing.SECOND;

    /** Long enough for listeners to report on the last cut. */
    private static final long CUT_AGAIN_NS = 400 * Timing.MS;

    private double datagramsPerFrame = Double.POSITIVE_INFINITY;
    private long cutNs = -2 * CUT_AGAIN_NS;

    /** Says whether that lowered the ceiling, rather than being the same news again. */
    boolean onOverrun(long listeners, int frames, long nowNs) {
        if (listeners == 0 || nowNs - cutNs < CUT_AGAIN_NS) {
            return false;
        }
        // A second overrun so soon means that the first cut was too small, and the queue is still growing.
        double cut = nowNs - cutNs < 2 * CUT_AGAIN_NS ? CUT * CUT : CUT;
        datagramsPerFrame = cut * (double) listeners / frames;
        cutNs = nowNs;
        return true;
    }

    /** The smallest bundle that keeps this many listeners under the ceiling. Five would gain too little to be a step. */
    int framesFor(long listeners, long nowNs) {
        double ceiling = datagramsPerFrame * (1 + Math.pow((double) (nowNs - cutNs) / DOUBLES_IN_NS, 3));
        double frames = Math.ceil((double) listeners / ceiling);
        return frames > 4 ? MOST_FRAMES : Math.max(1, (int) frames);
    }
}
