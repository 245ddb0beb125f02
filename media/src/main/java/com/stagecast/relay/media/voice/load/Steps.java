package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.protocol.wire.Timing;

/**
 * The ways in which a server can send, each cheaper than the one before, whether datagrams or bytes are short. Steps 1 to 6
 * bundle that many frames. Steps 7 to 12 shed: they send 6 frames in 7, then 6 in 8, and so on down to 2 in 8.
 */
final class Steps {
    /** Six frames hold audio back by 100 ms, which still leaves time to fail over. */
    static final int MOST_FRAMES = 6;

    /** 160 ms between datagrams, so that two in a row may come too late within a gap of 500 ms. */
    static final int LONGEST_CYCLE = 8;

    static final int LAST = 12;

    /** Long enough for a step to show, in the load and in the wait. */
    static final long ROUND_NS = 120 * Timing.MS;

    private Steps() {}

    /** Of how many frames in a row {@link #kept} are sent. */
    static int cycle(int step) {
        return Math.min(step, LONGEST_CYCLE);
    }

    static int kept(int step) {
        return Math.min(step, MOST_FRAMES) - Math.max(0, step - LONGEST_CYCLE);
    }
}
