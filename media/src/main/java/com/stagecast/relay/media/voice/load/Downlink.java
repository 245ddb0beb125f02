package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * The congestion control of one listener: whether the way to it is <i>slow</i>, and how many frames it then has room for.
 *
 * <p>A link is slow once its listener reports a queue that keeps growing, or one in which frames expire. A delay that merely varies or
 * stays is no reason, since sending less would not shorten it. The queue's growth gives a first measure of what the link carries. Less than
 * that is sent while there is a queue, and more is tried in each round without one. See journal/decisions/a-slow-link-gets-less.md.
 */
public final class Downlink {
    /** The change at which a listener reports, if it is asked to. */
    static final int NEWS_MS = 25;

    /** A report of just this tells of loss, and a higher one of a queue. */
    static final int LOSS_MS = Request.MOST_STRAIN_FROM_LOSS_MS;

    /** With the way itself and a bundle, frames expire in such a queue. */
    private static final int EXPIRING_MS = 300;

    private static final int FIRST_JITTER_MS = 50;
    private static final int MOST_JITTER_MS = 150;

    /** A delay that is this much longer all at once is more likely a new route than a queue. */
    private static final int JUMP_MS = 90;

    /** A queue grows at most this many times while its report is on the way. */
    private static final int MOST_HELD_UP = 4;

    /** Longer than the burst that follows a stall, in which the reports fall. */
    private static final long STANDING_NS = 40 * Timing.MS;

    /** From a change until a report can show it, if there is no queue: a cycle and a round trip. */
    private static final long ANSWER_NS = 200 * Timing.MS;

    /** A crowd that rejoins is sent everything twice for about this long. */
    private static final long NEW_FOR_NS = 2 * Timing.SECOND;

    private static final float ROUND_MS = 500;

    /** A queue is given this long to drain. */
    private static final float DRAIN_MS = 450;

    /** Sizes are in frames for each {@link Thinning#CYCLE}. These are a datagram's headers, and the least and the most that is sent. */
    private static final float HEADERS = 0.65f;

    private static final float LEAST = 1 + HEADERS;
    private static final float WHOLE = Thinning.CYCLE + HEADERS;

    /** A queue in which frames expire says little of what the link will carry once it has drained. At least this is tried then. */
    private static final float LEAST_GUESS = 0.55f * WHOLE;

    /** Reports are noisy, so their growth takes at most this share off at first, and this later. */
    private static final float MOST_FIRST_CUT = 0.5f;

    private static final float MOST_LATER_CUT = 0.15f;

    /** What is left after a round in which the queue has not drained. */
    private static final float BACK_OFF = 0.92f;

    /** The first calm round adds this much, and each further one so many times more. Behind a server's own link, reports come later. */
    private static final float FIRST_PROBE = 0.1f;

    private static final double PROBE_GROWTH = 1.7;
    private static final double GENTLE_PROBE_GROWTH = 1.45;

    /** A link that gets every frame is slow no longer after so many calm rounds, or in a crowd so many with loss. */
    private static final int CALM_ROUNDS = 2;

    private static final int LOSSY_ROUNDS = 8;

    /** A delay that so many cuts have not shortened is somebody else's queue, or a longer way. */
    private static final int STUCK_ROUNDS = 4;

    /** A steady link reports a few changes at once. One with jitter would never stop. */
    private static final Allowance.Rate NEWS = new Allowance.Rate(5 * Timing.SECOND, 20 * Timing.SECOND);

    private final float lot;
    private float carries; // as far as is known. 0 unless it is slow
    private long newsUntilNs;
    private long cutNs;
    private long roseNs = Long.MIN_VALUE / 2;
    private long usualTransitNs = Long.MAX_VALUE; // of a ping, offset by the two clocks' difference
    private long lastAskedNs;
    private long fromAskedNs;
    private short fromMs = -1; // the report from which growth is measured
    private short lastMs;
    private short roundMs; // the last report before this round
    private short leastMs; // in this round
    private short jitterMs = FIRST_JITTER_MS;
    private short baseMs; // the part of the delay that thinning has not shortened
    private boolean isNew;
    private byte calmRounds;
    private byte stuckRounds;

    /** The lot is from 0 to 1. It rounds the frames that are kept, so that a crowd's total changes smoothly. */
    public Downlink(float lot) {
        this.lot = lot;
    }

    public float lot() {
        return lot;
    }

    public boolean isSlow() {
        return carries > 0;
    }

    /** Of each {@link Thinning#CYCLE} frames. */
    public int kept() {
        int queueMs = lastMs == LOSS_MS ? 0 : Math.max(0, lastMs - baseMs - Math.clamp(jitterMs, NEWS_MS, LOSS_MS));
        float sent = carries * (1 - queueMs / DRAIN_MS);
        return isSlow() ? Math.clamp((int) (sent - HEADERS + lot), 1, Thinning.CYCLE) : Thinning.CYCLE;
    }

    int lastMs() {
        return lastMs;
    }

    public boolean showsQueue() {
        return lastMs > LOSS_MS;
    }

    /** Whether a queue has just appeared, or has grown. */
    public boolean isFilling(long nowNs) {
        return lastMs != LOSS_MS && nowNs - roseNs < ANSWER_NS && !isNew;
    }

    /** Whether the listener should report each change at once. Loss alone comes and goes, and its news would add to it. */
    public boolean wantsNews(long nowNs) {
        return isSlow()
                ? lastMs != LOSS_MS
                : lastMs > Math.max(LOSS_MS, jitterMs + NEWS_MS) || !NEWS.isSpent(newsUntilNs, nowNs);
    }

    /** The queue that a newcomer meets is most likely that of the joins, which drains by itself. */
    public void onJoined(long nowNs) {
        cutNs = nowNs + NEW_FOR_NS;
        isNew = true;
    }

    /** A listener at a new address measures its queue against its old way, which may have been much shorter. */
    public void onMoved() {
        jitterMs = MOST_JITTER_MS;
    }

    public boolean isNew() {
        return isNew;
    }

    /**
     * Where both directions share a queue, news of its growth is held up by it. How much longer a ping took than the last calm one is then
     * the fresher measure.
     */
    public int heldUpMs(int reportedMs, long transitNs) {
        usualTransitNs = reportedMs < NEWS_MS ? transitNs : Math.min(usualTransitNs, transitNs);
        return Math.clamp(
                (transitNs - usualTransitNs) / Timing.MS, 0, MOST_HELD_UP * Math.min(reportedMs, Short.MAX_VALUE));
    }

    /**
     * Takes a ping's {@code strainMs}.
     *
     * @param askedNs when it was sent, by the listener's clock
     * @param bundle the frames in each datagram for a link that is not slow
     * @param areMostLosing see {@link Links#areMostLosing}. A sudden delay is then no new route
     * @return whether it differs from the last by enough to have been the ping's reason
     */
    public boolean onReport(int reportedMs, long askedNs, int bundle, boolean areMostLosing, long nowNs) {
        if (askedNs < lastAskedNs) {
            return false; // It was overtaken.
        }
        lastAskedNs = askedNs;
        short ms = (short) Math.min(reportedMs, Short.MAX_VALUE);
        boolean isNews = Math.abs(ms - lastMs) >= NEWS_MS;
        if (isNews && !isSlow()) {
            newsUntilNs = NEWS.spend(Math.min(newsUntilNs, nowNs + 2 * NEWS.burstNs()), nowNs);
            int swingMs = ms < lastMs
                    ? lastMs - ms
                    : fromMs < 0 && ms - lastMs > JUMP_MS && !areMostLosing ? (ms - lastMs) / 2 : 0;
            jitterMs = (short) Math.clamp(swingMs, jitterMs, MOST_JITTER_MS);
        }
        roseNs = isNews && ms > Math.max(lastMs, jitterMs) ? nowNs : roseNs;
        lastMs = ms;
        leastMs = (short) Math.min(leastMs, ms);
        baseMs = (short) Math.min(baseMs, ms);
        measureGrowth(askedNs, bundle, areMostLosing, nowNs);
        return isNews;
    }

    /** Takes what others on the same link report, for a whole round. */
    public void follow(int reportedMs) {
        lastMs = (short) reportedMs;
        leastMs = lastMs;
        baseMs = (short) Math.min(baseMs, lastMs);
    }

    /** Its loss is that of a full link, although no queue shows. */
    public void onFull(long nowNs) {
        if (!isSlow() && !isNew) {
            cut(WHOLE, nowNs);
        }
    }

    /**
     * Call it about twice a second.
     *
     * @param areMostLosing see {@link Links#areMostLosing}
     * @param isCrowdSlow see {@link Links#isCrowdSlow}. Their queue drains only once all of them are sent less
     * @param isOwnLinkFull see {@link OwnLink#isFull}
     */
    public void endRound(boolean areMostLosing, boolean isCrowdSlow, boolean isOwnLinkFull, long nowNs) {
        isNew &= nowNs < cutNs;
        int standingMs = leastMs - baseMs;
        int drainedMs = roundMs - lastMs;
        if (isSlow() && roundMs >= EXPIRING_MS) {
            // By the listener's clock, a queue shrinks by as many times what is sent as the link carries besides.
            carries = Math.clamp(LEAST * (1 + drainedMs / ROUND_MS), carries, WHOLE);
        }
        roundMs = lastMs;
        leastMs = lastMs;
        boolean isCalm = lastMs == LOSS_MS || lastMs - baseMs <= Math.max(jitterMs, 2 * NEWS_MS);
        if (!isSlow()) {
            // Silence shows that a link is steady only if its listener has been asked for news.
            jitterMs -= (short) (NEWS.isSpent(newsUntilNs, nowNs) ? 0 : Math.ceilDiv(jitterMs, 16));
        } else if (!showsLastCut(nowNs)) {
            return;
        } else if (standingMs <= LOSS_MS && isCalm) {
            boolean isOver = carries >= WHOLE
                    && calmRounds >= (standingMs < LOSS_MS || !isCrowdSlow ? CALM_ROUNDS : LOSSY_ROUNDS);
            float probe =
                    FIRST_PROBE * (float) Math.pow(isOwnLinkFull ? GENTLE_PROBE_GROWTH : PROBE_GROWTH, calmRounds);
            carries = isOver && !areMostLosing ? 0 : Math.min(WHOLE, carries + probe);
            calmRounds = (byte) Math.min(calmRounds + 1, 2 * LOSSY_ROUNDS);
            stuckRounds = 0;
        } else if (drainedMs >= NEWS_MS || standingMs <= 2 * NEWS_MS) {
            stuckRounds = 0;
        } else if (lastMs >= (areMostLosing ? EXPIRING_MS : Timing.MAX_AGE_NS / Timing.MS)
                || ++stuckRounds < (isCrowdSlow ? 3 : 1) * STUCK_ROUNDS) {
            cut(carries * BACK_OFF, nowNs);
        } else {
            baseMs = lastMs;
            calmRounds = STUCK_ROUNDS - 1;
            stuckRounds = 0;
        }
    }

    private void measureGrowth(long askedNs, int bundle, boolean areMostLosing, long nowNs) {
        long elapsedNs = askedNs - fromAskedNs;
        int grownMs = lastMs - fromMs;
        // A listener doubles the queue that it reports while it loses datagrams.
        boolean mayBeDoubled = !isSlow() && Math.abs(grownMs - fromMs) <= 4;
        if (lastMs <= Math.max(jitterMs, NEWS_MS - 1) || !showsLastCut(nowNs)) {
            fromMs = -1;
        } else if (!isSlow()
                && !areMostLosing
                && fromMs > JUMP_MS
                && 3 * jitterMs > fromMs
                && Math.abs(grownMs - fromMs) <= jitterMs) {
            fromAskedNs = askedNs; // The same, on a way that has suddenly got longer and jitters.
        } else if (fromMs < 0 || lastMs < Math.min(fromMs, EXPIRING_MS) || elapsedNs > Timing.SECOND || mayBeDoubled) {
            fromMs = lastMs;
            fromAskedNs = askedNs;
        } else if (elapsedNs >= STANDING_NS
                && lastMs > LOSS_MS + (isSlow() ? 0 : jitterMs * 3 / 2)
                && (fromMs - baseMs >= EXPIRING_MS || grownMs >= Math.max(NEWS_MS, jitterMs))) {
            // By the listener's clock, a queue grows by the share of what is sent that the link does not carry.
            float excess = Math.clamp(
                    (float) grownMs * Timing.MS / elapsedNs,
                    lastMs < EXPIRING_MS ? 0 : MOST_LATER_CUT,
                    isSlow() ? MOST_LATER_CUT : MOST_FIRST_CUT);
            cut((isSlow() ? carries : Thinning.CYCLE * (1 + HEADERS / bundle)) * (1 - excess), nowNs);
        }
    }

    private boolean showsLastCut(long nowNs) {
        return nowNs - lastMs * Timing.MS - ANSWER_NS >= cutNs;
    }

    private void cut(float to, long nowNs) {
        float least = lastMs < EXPIRING_MS ? LEAST : Math.min(isSlow() ? carries : WHOLE, LEAST_GUESS);
        isNew = false;
        carries = Math.clamp(to, least, WHOLE);
        cutNs = nowNs;
        fromMs = -1;
        calmRounds = 0;
    }
}
