package com.stagecast.relay.sdk.listen;

/**
 * A listener's quality figures since it was made.
 *
 * @param played frames handed to the application
 * @param lost frames that were skipped between two played ones of the same take
 * @param late frames that arrived, but 400 ms or more after their capture
 * @param repaired frames that filled a hole, having been sent again or overtaken
 * @param datagrams that carried frames, copies included
 * @param switches how often it has changed servers
 * @param rttNs the smoothed round trip to its server, or 0 while it has none
 * @param ageNs at most this long passed between the capture and the play of the last frame
 * @param longestGapNs the longest wait between two played frames, less the speaker's silence
 */
public record ListenerStats(
        long played,
        long lost,
        long late,
        long repaired,
        long datagrams,
        int switches,
        long rttNs,
        long ageNs,
        long longestGapNs) {}
