package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.AudioHead;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Failover.Grade;

/** What one server's audio has shown of that server and of the way from it, and how long its next is waited for. */
final class Reception {
    /** On a clean link of up to 20 ms: a 35 ms promise, this, and a round trip to the standby come to 80 ms. */
    private static final long LEAST_SLACK_NS = 25 * Timing.MS;

    /** The cell notices a death without us, so a nearly full server can be given this much, rather than all ask for help. */
    private static final long HICCUP_NS = 60 * Timing.MS;

    /** By how much a server's timer may miss a promise. */
    private static final long TIMER_NS = 5 * Timing.MS;

    /** A new address may cost two round trips and 200 ms. */
    private static final long KNOCK_NS = 160 * Timing.MS;

    /** How long a lost datagram counts against a server, and how far behind the other it may be. */
    static final long FLAW_NS = 100 * Timing.MS;

    /** The quickest transit and the longest queue are forgotten at this rate, which outruns any clock's drift. */
    private static final int FORGET_DIVISOR = 200;

    /** The share of frames lost is a mean over about this many. */
    private static final int LOSS_FRAMES = 32;

    /** More loss than a phone has for long. */
    private static final double STRAINING_LOSS = 0.06;

    final Seen seen = new Seen();

    private long stampUs;
    private long audioNs;
    private long promisedByNs;
    private long lastChanceNs;
    private long overdueNs = Long.MAX_VALUE;
    private long promiseNs;
    private long holdNs;
    private long ageNs;
    private long newFrameNs;
    private long gapSinceNs;
    private long missedNs;
    private long notBusyNs;
    private long flawedUntilNs;
    private long quickestNs = Long.MAX_VALUE;
    private long queueNs;
    private long longestQueueNs;
    private double lostShare;
    private double lostShareBefore; // the last run of losses
    private boolean playing;
    private boolean feedAlive = true;
    private boolean busy;
    private boolean tight;
    private boolean unasked;

    /** Whether a frame would reach us from this server now, as far as can be told. */
    boolean isSound(long nowNs) {
        return feedAlive && nowNs < promisedByNs;
    }

    /** Whether it keeps its promises, and says that it has no feed. */
    boolean isUnfed(long nowNs) {
        return !feedAlive && nowNs < promisedByNs;
    }

    /** Whether it is sending us every frame, as a standby does only while it covers. */
    boolean isPlaying(long nowNs) {
        return playing && nowNs - audioNs < Timing.MAX_AGE_NS;
    }

    /** Whether it has lately said that it is busy. */
    boolean isBusy(long nowNs) {
        return busy && nowNs - audioNs < Timing.SECOND;
    }

    /** Whether it has only now begun to say so. What is missing then was not shed, and its standby may have time to send it. */
    boolean hasJustTurnedBusy(long nowNs) {
        return busy && nowNs - notBusyNs < FLAW_NS;
    }

    /** Whether it has said so for longer than a stall explains, so that its network or the listener's is full. */
    boolean staysBusy(long nowNs) {
        return busy && nowNs - notBusyNs > Timing.SECOND;
    }

    /** Whether it was too short of CPU, when it was last heard, to play to everybody within a frame's life. */
    boolean isOverloaded() {
        return busy && promiseNs > Timing.MAX_AGE_NS;
    }

    /** Whether it was busy when it was last heard, however long ago. */
    boolean wasBusy() {
        return busy;
    }

    /** Whether its audio now takes longer on the way than it did, by more than jitter. */
    boolean hasSlowedDown() {
        return queueNs > FLAW_NS;
    }

    /** How much longer than the quickest the datagram with this stamp has taken. */
    long queueNs(long datagramStampUs, long nowNs) {
        long transitNs = nowNs - datagramStampUs * 1000;
        return transitNs - Math.min(transitNs, quickestNs);
    }

    /** The most that this has been lately. */
    long jitterNs() {
        return longestQueueNs;
    }

    boolean isLosing() {
        return lostShare > STRAINING_LOSS;
    }

    /** How old its last new frame looked when it came. */
    long ageNs() {
        return ageNs;
    }

    /** When its last datagram came. */
    long audioNs() {
        return audioNs;
    }

    boolean isUnasked() {
        return unasked;
    }

    /** Whether the link has shown loss or jitter, so that it is waited for longer, and asked through more often. */
    boolean isUnsteady() {
        return overdueNs != Long.MAX_VALUE;
    }

    boolean isTight() {
        return tight;
    }

    /** Whether any datagram has come in time. */
    boolean hasSounded() {
        return promiseNs != 0;
    }

    Grade grade(Reception other, long nowNs) {
        if (!isSound(nowNs)) {
            return Grade.FAILING;
        }
        boolean behind = other.isSound(nowNs) && ageNs - holdNs - other.ageNs > FLAW_NS;
        boolean missedByCell = other.unasked && other.isSound(nowNs) && isLosing();
        return behind || missedByCell || isOverdue(nowNs) || nowNs < flawedUntilNs ? Grade.FLAWED : Grade.WHOLE;
    }

    /** Whether its next datagram is missing on a link that loses them. It is asked again before its standby is. */
    boolean isOverdue(long nowNs) {
        return nowNs >= overdueNs && nowNs < promisedByNs;
    }

    /** When it next turns overdue or breaks its promise. */
    long dueNs(long nowNs) {
        return nowNs >= promisedByNs
                ? Long.MAX_VALUE
                : nowNs < overdueNs ? Math.min(overdueNs, promisedByNs) : promisedByNs;
    }

    /** When its next datagram is later than any has lately been. */
    long lateNs() {
        return audioNs - queueNs + promiseNs + longestQueueNs + (tight ? HICCUP_NS : TIMER_NS);
    }

    long promisedByNs() {
        return promisedByNs;
    }

    /** After this, no other server can be asked in time to keep a gap within the promise. */
    long lastChanceNs() {
        return lastChanceNs;
    }

    /** How long it may keep a frame back to bundle it. */
    long holdNs() {
        return holdNs;
    }

    /** How long its audio waits on the way. A shallow queue shows only as loss, so that counts as a short wait. */
    int strainMs() {
        long queueMs = queueNs / Timing.MS;
        long ms = isLosing() ? Math.max(queueMs, Request.MOST_STRAIN_FROM_LOSS_MS) : queueMs;
        return (int) Math.min(Short.MAX_VALUE, ms);
    }

    /** A server that has just seated us is waited for until then. */
    void expectBy(long timeNs) {
        promisedByNs = timeNs;
        lastChanceNs = timeNs;
    }

    /** What it sent to our old address says nothing about the link. */
    void onNewAddress() {
        playing = false;
    }

    /** If it is missed, that is not its fault, and it is waited for until then. */
    void excuseUntil(long byNs, long nowNs) {
        if (nowNs >= Math.min(overdueNs, promisedByNs)) {
            expectBy(byNs);
            overdueNs = isUnsteady() ? byNs : overdueNs;
        }
    }

    /** When to ask whether our address has changed: once a standby would have started unasked, were the server dead. */
    long knockAtNs() {
        long silentNs = Math.min(promisedByNs, audioNs + Math.max(KNOCK_NS, promiseNs));
        return playing ? silentNs + LEAST_SLACK_NS / 2 : Long.MAX_VALUE;
    }

    /** Frames that it sent came, or never did. The second count is a difference of sequences, which may have jumped. */
    void count(int came, long missed, long nowNs) {
        if (missed > 0) {
            // One run of losses is usually a burst on the listener's own link.
            flawedUntilNs = nowNs - missedNs < Timing.MAX_AGE_NS ? nowNs + FLAW_NS : 0;
            missedNs = nowNs;
            lostShareBefore = lostShare;
            lostShare += (1 - lostShare) * (double) Math.min(missed, LOSS_FRAMES / 4) / LOSS_FRAMES;
        }
        lostShare -= lostShare * Math.min(Math.max(1, came), LOSS_FRAMES) / LOSS_FRAMES;
    }

    /**
     * It has sent a frame that it had not sent before.
     *
     * @param newestNs when the listener last got a newer frame than it had, from any server
     */
    void onNewFrame(long captureNs, long newestNs, long nowNs) {
        ageNs = nowNs - captureNs;
        newFrameNs = nowNs;
        gapSinceNs = newestNs;
    }

    /**
     * Notes an audio datagram. One that was overtaken or replayed says nothing of the present.
     *
     * @param unreadNs how long it waited on this device, which is neither the server's fault nor the link's
     * @param lossy whether silence on this link is more likely a burst of loss than a server's fault
     * @param namesMissing whether it is a beacon behind frames that never came
     */
    void onAudio(
            AudioHead head,
            long datagramStampUs,
            long unreadNs,
            boolean inTime,
            boolean lossy,
            boolean namesMissing,
            long rttNs,
            long nowNs) {
        if (datagramStampUs <= stampUs) {
            boolean wasTakenForLost = datagramStampUs < stampUs && audioNs == missedNs;
            lostShare = wasTakenForLost ? Math.min(lostShare, lostShareBefore) : lostShare;
            return;
        }
        measureQueue(nowNs - datagramStampUs * 1000, unreadNs, nowNs - audioNs);
        stampUs = datagramStampUs;
        audioNs = nowNs;
        playing = head.nextMs() > 0;
        notBusyNs = busy ? notBusyNs : nowNs;
        busy = head.busy();
        tight = head.tight();
        unasked = head.unasked();
        if (inTime && playing) {
            feedAlive = head.feedAlive();
            holdNs = head.holdMs() * Timing.MS;
            promiseNs = head.nextMs() * Timing.MS;
            long slackNs = Math.max(LEAST_SLACK_NS, 15 * Timing.MS + rttNs / 2);
            boolean unsteady = lossy || longestQueueNs > LEAST_SLACK_NS / 2;
            // Where nothing is lost, the standby is asked while the frames that a stall holds up can still be played.
            long wantedNs = lossy || busy
                    ? Budgets.LONGEST_DETOUR_NS
                    : promiseNs + slackNs + (unsteady ? FLAW_NS : tight ? HICCUP_NS : 0);
            // The server is obeyed within what the round trip leaves, but a bundle or a beacon is always waited for.
            // So is an overloaded server, whose death the cell would notice.
            long leastNs = (head.lull() || isOverloaded() ? promiseNs : Math.min(promiseNs, holdNs + FLAW_NS))
                    + LEAST_SLACK_NS;
            // In speech the gap runs from the last new frame: a beacon, a copy or a late answer does not start it
            // afresh.
            long detourNs = Budgets.LONGEST_DETOUR_NS - rttNs - (head.lull() ? 0 : nowNs - gapSinceNs);
            promisedByNs = nowNs + Math.max(leastNs, head.lull() && !unsteady ? 0 : Math.min(wantedNs, detourNs));
            if (feedAlive) { // copies buy no time, nor does a beacon in speech where datagrams are lost
                boolean mayOwe = !head.lull()
                        && !isOverloaded()
                        && gapSinceNs != nowNs
                        && (lossy || namesMissing || newFrameNs == nowNs);
                lastChanceNs = Math.max(nowNs + detourNs, mayOwe ? lastChanceNs : promisedByNs);
            }
            overdueNs = unsteady && !busy ? nowNs + promiseNs + LEAST_SLACK_NS + longestQueueNs : Long.MAX_VALUE;
        }
    }

    /** A transit is offset by the two clocks' difference, which cancels out. */
    private void measureQueue(long transitNs, long unreadNs, long elapsedNs) {
        long forgottenNs = elapsedNs / FORGET_DIVISOR;
        quickestNs = quickestNs == Long.MAX_VALUE ? transitNs : Math.min(transitNs, quickestNs + forgottenNs);
        queueNs = Math.max(0, transitNs - unreadNs - quickestNs);
        longestQueueNs = Math.max(Math.min(queueNs, FLAW_NS), longestQueueNs - forgottenNs);
    }
}
