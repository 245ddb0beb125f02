package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.SpeakerState;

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
 * @param longestGapNs the longest wait for audio since the first frame, the present one included. The time for which
 *     the speaker was lost or changed encoders counts; the silence of a connected speaker or of a free floor does not
 * @param silentNs the time since the last played frame, whatever the reason, or since the listener was made
 * @param speaker what is known of the speaker now, which gives the reason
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
        long longestGapNs,
        long silentNs,
        SpeakerState speaker) {}
