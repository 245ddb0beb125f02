package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.protocol.listen.Experience;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * The congestion control of one listener: whether the way to it is <i>slow</i>, and how many frames it then has room for.
 *
 * <p>At first a full link looks just like a host that is held up for a moment, and whose queue will drain by itself. So there are two
 * steps. A link with a queue is slow at once, which costs it no frame. Frames are left out only when that queue has lasted, and is so long
 * that they are about to expire in it. Less than the link carries is then sent while there is a queue, and more is tried in each round
 * without one. A queue that drains by itself ends all this at once. See journal/decisions/a-queue-may-drain-by-itself.md.
 */
public final class Downlink {
    /** The change at which a listener reports, if it is asked to. */
    static final int NEWS_MS = 25;

    /** A report of just this tells of loss, and a higher one of a queue. */
    static final int LOSS_MS = Request.MOST_STRAIN_FROM_LOSS_MS;

    /** With the way itself and a bundle, frames expire in such a queue. */
    static final int EXPIRING_MS = 300;

    /** A queue that is this long, beyond the link's jitter, will be so by the time that sending less can show. */
    private static final int HARMFUL_MS = 230;

    /** How long a queue is given to drain by itself. */
    static final long PATIENCE_NS = 400 * Timing.MS;

    private static final int FIRST_JITTER_MS = 50;
    private static final int MOST_JITTER_MS = 150;

    /** A queue grows at most this many times while its report is on the way. */
    private static final int MOST_HELD_UP = 4;

    /** Longer than the burst that follows a stall, in which the reports fall. */
    private static final long STANDING_NS = 40 * Timing.MS;

    /** From a change until a report can show it, if there is no queue: a cycle and a round trip. */
    private static final long ANSWER_NS = 200 * Timing.MS;

    /** A crowd that rejoins is sent everything twice for about this long. */
    private static final long NEW_FOR_NS = 2 * Timing.SECOND;

    /** Thinning drains a queue in about this long. */
    private static final float DRAIN_MS = 450;

    /** Sizes are in frames for each {@link Thinning#CYCLE}. These are a datagram's headers, and the least and the most that is sent. */
    private static final float HEADERS = 0.65f;

    private static final float LEAST = 1 + HEADERS;
    private static final float WHOLE = Thinning.CYCLE + HEADERS;

    /** Reports are noisy, so the queue's growth takes at least and at most this share off. */
    private static final float LEAST_CUT = 0.15f;

    private static final float MOST_CUT = 0.45f;

    /** A link that carries this much more than all frames has room for repairs too. */
    private static final float LEAST_DRAIN = 0.25f;

    /** A queue in which frames expire says little of what the link will carry once it has drained. At least this is tried then. */
    private static final float LEAST_GUESS = (1 - MOST_CUT) * WHOLE;

    /** What is left after a round in which the queue has not drained. */
    private static final float BACK_OFF = 0.9f;

    /** The first calm round adds this much, and each further one so many times more. */
    private static final float FIRST_PROBE = 0.1f;

    private static final double PROBE_GROWTH = 1.6;

    /** A link that gets every frame is slow no longer after so many calm rounds, or in a crowd so many with loss. */
    private static final int CALM_ROUNDS = 2;

    private static final int LOSSY_ROUNDS = 8;

    /** A delay that so many rounds have not shortened is somebody else's queue, or a longer way. */
    private static final int STUCK_ROUNDS = 4;

    /** A steady link reports a few changes at once. One with jitter would never stop. */
    private static final Allowance.Rate NEWS = new Allowance.Rate(5 * Timing.SECOND, 20 * Timing.SECOND);

    private final float lot;
    private State state = State.CLEAR;
    private float carries = WHOLE; // as far as is known
    private long newsUntilNs;
    private long cutNs;
    private long roseNs = Long.MIN_VALUE / 2;
    private long usualTransitNs = Long.MAX_VALUE; // of a ping, offset by the two clocks' difference
    private long lastAskedNs;
    private long fromNs; // when the present queue was first reported
    private long peakNs;
    private short fromMs; // 0 if there is none
    private short peakMs;
    private short lastMs;
    private short roundMs; // the last report before this round
    private short leastMs; // in this round
    private short jitterMs = FIRST_JITTER_MS;
    private short baseMs; // the part of the delay that being sent less has not shortened
    private boolean isNew;
    private boolean isLosing;
    private boolean hasRelapsed;
    private byte calmRounds;
    private byte stuckRounds;

    private enum State {
        CLEAR,
        /** It is sent every frame, and nothing else. */
        SLOW,
        /** Frames are left out, or have been until now. */
        THINNED,
        /** Its first queue has drained, perhaps by itself, so it gets every frame again. Another queue is given no time. */
        ON_TRIAL
    }

    /** The lot is from 0 to 1. It rounds the frames that are kept, so that a crowd's total changes smoothly. */
    public Downlink(float lot) {
        this.lot = lot;
    }

    public float lot() {
        return lot;
    }

    public boolean isSlow() {
        return state != State.CLEAR;
    }

    /** Of each {@link Thinning#CYCLE} frames. */
    public int kept() {
        int queueMs = lastMs == LOSS_MS ? 0 : Math.max(0, lastMs - baseMs - Math.clamp(jitterMs, NEWS_MS, LOSS_MS));
        float sent = carries * (1 - queueMs / DRAIN_MS);
        return state == State.THINNED ? Math.clamp((int) (sent - HEADERS + lot), 1, Thinning.CYCLE) : Thinning.CYCLE;
    }

    public boolean isThinned() {
        return state == State.THINNED;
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
     * @param isCellQueued whether most listeners have a queue, and no standby can help. No one host explains that, so it is given no time
     * @return whether it differs from the last by enough to have been the ping's reason
     */
    public boolean onReport(int reportedMs, long askedNs, boolean isCellQueued, long nowNs) {
        if (askedNs < lastAskedNs) {
            return false; // It was overtaken.
        }
        lastAskedNs = askedNs;
        short ms = (short) Math.min(reportedMs, Short.MAX_VALUE);
        boolean isNews = Math.abs(ms - lastMs) >= NEWS_MS;
        if (isNews && !isSlow()) {
            newsUntilNs = NEWS.spend(Math.min(newsUntilNs, nowNs + 2 * NEWS.burstNs()), nowNs);
            jitterMs = (short) Math.clamp(lastMs - ms, jitterMs, MOST_JITTER_MS);
        }
        roseNs = isNews && ms > Math.max(lastMs, jitterMs) ? nowNs : roseNs;
        lastMs = ms;
        leastMs = (short) Math.min(leastMs, ms);
        baseMs = (short) Math.min(baseMs, ms);
        if (ms - baseMs <= Math.max(jitterMs, 2 * NEWS_MS)) {
            onDrained(askedNs);
        } else {
            onQueue(askedNs, isCellQueued, nowNs);
        }
        return isNews;
    }

    /** A queue that is too short for frames to expire in shows its harm as loss. */
    public void onExperience(Experience heard) {
        isLosing = isSlow() && heard.lost() > LEAST_CUT * (heard.played() + heard.lost());
    }

    /** Its listener has only now been asked for news, so its last report says nothing of the time since. */
    public void onAskedForNews() {
        fromMs = 0;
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
            isLosing = false;
            cut(State.SLOW, WHOLE, nowNs);
        }
    }

    /**
     * Call it about twice a second.
     *
     * @param areMostLosing see {@link Links#areMostLosing}
     * @param isCrowdSlow see {@link Links#isCrowdSlow}. Their queue drains only once all of them are sent less
     */
    public void endRound(boolean areMostLosing, boolean isCrowdSlow, long nowNs) {
        isNew &= nowNs < cutNs;
        int standingMs = leastMs - baseMs;
        int drainedMs = roundMs - lastMs;
        roundMs = lastMs;
        leastMs = lastMs;
        boolean isCalm = lastMs == LOSS_MS || lastMs - baseMs <= Math.max(jitterMs, 2 * NEWS_MS);
        if (!isSlow()) {
            // Silence shows that a link is steady only if its listener has been asked for news.
            jitterMs -= (short) (NEWS.isSpent(newsUntilNs, nowNs) ? 0 : Math.ceilDiv(jitterMs, 16));
        } else if (!showsLastCut(nowNs)) {
            return;
        } else if (standingMs <= LOSS_MS && isCalm) {
            boolean isOver = (carries >= WHOLE || state == State.ON_TRIAL)
                    && calmRounds >= (standingMs < LOSS_MS || !isCrowdSlow ? CALM_ROUNDS : LOSSY_ROUNDS);
            carries = Math.min(WHOLE, carries + FIRST_PROBE * (float) Math.pow(PROBE_GROWTH, calmRounds));
            state = isOver && !areMostLosing ? State.CLEAR : state;
            calmRounds = (byte) Math.min(calmRounds + 1, 2 * LOSSY_ROUNDS);
            stuckRounds = 0;
        } else if (drainedMs >= NEWS_MS || standingMs <= 2 * NEWS_MS) {
            stuckRounds = 0;
        } else if (lastMs >= (areMostLosing ? EXPIRING_MS : Timing.MAX_AGE_NS / Timing.MS)
                || ++stuckRounds < (isCrowdSlow ? 3 : 1) * STUCK_ROUNDS) {
            if (state != State.SLOW || isHarmful()) {
                cut(State.THINNED, carries * BACK_OFF, nowNs);
            }
        } else {
            baseMs = lastMs;
            calmRounds = STUCK_ROUNDS - 1;
            stuckRounds = 0;
        }
    }

    private void onQueue(long askedNs, boolean isCellQueued, long nowNs) {
        if (fromMs == 0 || (!isSlow() && askedNs - fromNs > Timing.SECOND)) {
            fromMs = lastMs;
            fromNs = askedNs;
            peakMs = 0;
        }
        if (lastMs + NEWS_MS > peakMs) {
            peakMs = (short) Math.max(peakMs, lastMs);
            peakNs = askedNs;
        }
        long lastedNs = askedNs - fromNs;
        if (lastedNs < STANDING_NS || (isNew && !showsLastCut(nowNs))) {
            return;
        } else if (!isSlow() && lastMs - baseMs > LOSS_MS + jitterMs * 3 / 2) {
            isLosing = false;
            cut(State.SLOW, WHOLE, nowNs);
        }
        if (state == State.ON_TRIAL && lastMs - baseMs > LOSS_MS + jitterMs) {
            cut(State.THINNED, carries, nowNs);
        } else if (state == State.SLOW
                && lastMs == peakMs
                && (isCellQueued || (lastedNs >= PATIENCE_NS && isHarmful()))) {
            // By the listener's clock, a queue grows by the share of what is sent that the link does not carry.
            float excess = (float) (lastMs - fromMs) * Timing.MS / lastedNs;
            cut(State.THINNED, WHOLE * (1 - Math.clamp(excess, LEAST_CUT, MOST_CUT)), nowNs);
        }
    }

    /** By the listener's clock, a queue shrinks by as many times what is sent as the link carries besides. */
    private void onDrained(long askedNs) {
        if (isSlow() && lastMs - baseMs < LOSS_MS && peakMs - lastMs > LOSS_MS) {
            float drain = (float) (peakMs - lastMs) * Timing.MS / Math.max(1, askedNs - peakNs);
            carries = Math.clamp(LEAST * (1 + drain), carries, WHOLE);
            if (state == State.SLOW && drain > LEAST_DRAIN) {
                state = State.CLEAR;
            } else if (state == State.THINNED && !hasRelapsed) {
                state = State.ON_TRIAL;
                calmRounds = 0;
            }
            peakMs = 0;
        }
        fromMs = 0;
    }

    private boolean isHarmful() {
        return isLosing || lastMs - baseMs >= Math.min(HARMFUL_MS + jitterMs, EXPIRING_MS);
    }

    private boolean showsLastCut(long nowNs) {
        return nowNs - lastMs * Timing.MS - ANSWER_NS >= cutNs;
    }

    private void cut(State next, float to, long nowNs) {
        hasRelapsed = isSlow() && (hasRelapsed || state == State.ON_TRIAL);
        state = next;
        isNew = false;
        carries = Math.max(to, lastMs < EXPIRING_MS ? LEAST : Math.min(carries, LEAST_GUESS));
        cutNs = nowNs;
        calmRounds = 0;
    }
}
