package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Tells the waits that a listener suffers from the silences that a speaker chooses. Frames show a wait only once it is
 * over, and never show that the speaker was gone, so the servers' word on the speaker counts too.
 */
final class Gaps {
    private static final long NO_OUTAGE = Long.MAX_VALUE;
    private static final long NEVER = Long.MAX_VALUE;

    /** The last bound of the servers' histogram. A wait that has passed it need not be over to be counted. */
    private static final long ENDLESS_NS = 10 * Timing.SECOND;

    private static final long LOSS_REPORTED_WITHIN_NS = SpeakerState.LOST_AFTER_NS + 2 * SpeakerState.ROLL_CALL_NS;

    private final long startedNs;
    private SpeakerState said = SpeakerState.UNKNOWN;
    private long lastSoundNs;
    private long wellNs;
    private long outageSinceNs = NO_OUTAGE;
    private long longestNs;
    private long recentNs;
    private long longestOfPeriodNs;
    private boolean isReported;
    private long firstWordNs = NEVER;
    private long firstPlayedNs = NEVER;

    Gaps(long nowNs) {
        startedNs = nowNs;
        lastSoundNs = nowNs;
    }

    /** Takes the word of a server that has a feed. */
    void onWord(SpeakerState word, long nowNs) {
        if (word == SpeakerState.LOST) {
            startOutage(wellNs - (said == SpeakerState.CONNECTED ? SpeakerState.LOST_AFTER_NS : 0));
        } else {
            endOutage(nowNs);
            wellNs = nowNs;
        }
        said = word;
        firstWordNs = Math.min(firstWordNs, nowNs);
    }

    void onCutOff() {
        startOutage(wellNs);
        said = SpeakerState.UNKNOWN;
    }

    /** Nobody waits for a listener that has ended. */
    void onEnded(long nowNs) {
        endOutage(nowNs);
        said = SpeakerState.UNKNOWN;
    }

    void onPlayed(long nowNs) {
        endOutage(nowNs);
        isReported = false;
        lastSoundNs = nowNs;
        firstPlayedNs = Math.min(firstPlayedNs, nowNs);
    }

    /**
     * Call it before {@link #onPlayed}, for a frame under the same grant as the last one played. Within a take, the
     * sequences show how much of the wait was silence. Between two takes they do not, so the whole wait counts, unless it
     * was so long that the servers would have reported a lost speaker.
     */
    void onNextOfSpeaker(Frame last, Frame next, long nowNs) {
        long waitNs = nowNs - lastSoundNs;
        long betweenNs = next.captureNs() - last.captureNs();
        long frames = next.sequence() - last.sequence();
        long frameNs = next.durationUs() * 1000L;
        // A take's first frame may be lost. Then the sequence has jumped further than the time allows.
        boolean isNewTake = next.startsTake() || frames > (betweenNs + Timing.MAX_AGE_NS) / frameNs;
        if (!isNewTake) {
            note(waitNs - Math.max(0, betweenNs - frames * frameNs));
        } else if (waitNs <= LOSS_REPORTED_WITHIN_NS) {
            note(waitNs);
        }
    }

    SpeakerState speaker() {
        return said;
    }

    long silentNs(long nowNs) {
        return nowNs - lastSoundNs;
    }

    long longestNs(long nowNs) {
        return outageSinceNs == NO_OUTAGE ? longestNs : Math.max(longestNs, nowNs - outageSinceNs);
    }

    /** The longest of those that have ended since the last call, or have come to look endless. Each is taken once. */
    long takeRecentNs(long nowNs) {
        if (outageSinceNs != NO_OUTAGE && nowNs - outageSinceNs > ENDLESS_NS) {
            note(nowNs - outageSinceNs);
            isReported = true;
        }
        long takenNs = recentNs;
        recentNs = 0;
        return takenNs;
    }

    /** Since the last {@link #endPeriod}. */
    long longestOfPeriodNs(long nowNs) {
        return outageSinceNs == NO_OUTAGE ? longestOfPeriodNs : Math.max(longestOfPeriodNs, nowNs - outageSinceNs);
    }

    /** Returns the longest of those that have ended in it. */
    long endPeriod() {
        long endedNs = longestOfPeriodNs;
        longestOfPeriodNs = 0;
        return endedNs;
    }

    /** The wait for the first frame or, in a silent room, for the first word of it. 0 while neither is over. */
    long firstAudioNs(long nowNs) {
        boolean wasSilent = Math.min(firstPlayedNs, nowNs) - Timing.MAX_AGE_NS > firstWordNs;
        return wasSilent ? firstWordNs - startedNs : firstPlayedNs == NEVER ? 0 : firstPlayedNs - startedNs;
    }

    private void startOutage(long sinceNs) {
        if (firstPlayedNs != NEVER && outageSinceNs == NO_OUTAGE) {
            outageSinceNs = Math.max(sinceNs, lastSoundNs);
        }
    }

    private void endOutage(long nowNs) {
        note(outageSinceNs == NO_OUTAGE ? 0 : nowNs - outageSinceNs);
        outageSinceNs = NO_OUTAGE;
    }

    private void note(long gapNs) {
        longestNs = Math.max(longestNs, gapNs);
        longestOfPeriodNs = Math.max(longestOfPeriodNs, gapNs);
        recentNs = isReported ? recentNs : Math.max(recentNs, gapNs);
    }
}
