package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.protocol.wire.Timing;

/**
 * How much of a server's recent work was audio, which stays, and not a rush of joins, which passes. Work is counted in
 * datagrams of audio, so the share is the same on any processor. Joins are counted at their least, which errs towards
 * a full server.
 */
public final class AudioShare {
    /** With the door's answer, a join is some 9 datagrams, each dearer than audio. */
    private static final int JOIN = 12;

    /** Counted apart, since a new server gets thousands of them before it has listeners of its own. */
    private static final int STANDBY = 6;

    /** As long as the load is measured over. */
    private static final long MEMORY_NS = 120 * Timing.MS;

    private double audio;
    private double owed;
    private double joins;

    void onAudio(int datagrams) {
        audio += datagrams;
    }

    /** What the seated would be sent if their speaker talked, which stands in for what an edge sends them. */
    public void onOwed(int datagrams) {
        owed += datagrams;
    }

    /** A server that has just started is busy with little else than these. */
    public void onReceived() {
        joins++;
    }

    public void onJoin() {
        joins += JOIN;
    }

    public void onStandby() {
        joins += STANDBY;
    }

    /** Returns the share, from 0 to 1, and lets this much time pass. */
    double next(long elapsedNs) {
        double stays = Math.max(audio, owed);
        double share = stays / (stays + joins + 1);
        double kept = Math.exp((double) -elapsedNs / MEMORY_NS);
        audio *= kept;
        owed *= kept;
        joins *= kept;
        return share;
    }
}
