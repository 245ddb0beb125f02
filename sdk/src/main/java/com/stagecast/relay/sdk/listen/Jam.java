package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Whether the listener's datagrams are standing in a long queue. Then silence does not mean loss, and whatever is sent
 * again joins the same queue: a crowd that asks for help at the usual pace keeps it full for good. So while this lasts,
 * nothing is repeated sooner than its answer could have come.
 */
final class Jam {
    /** No link on which audio can be played takes this long. */
    static final long SLOW_NS = 330 * Timing.MS;

    private static final long REMEMBER_NS = 3 * Timing.SECOND;
    private static final long LONGEST_WAIT_NS = 2 * Timing.SECOND;

    /** A device that has stalled reads old audio too, but all at once. */
    private static final long BACKLOG_NS = 50 * Timing.MS;

    final Settling settling = new Settling();
    final Ration ration = new Ration();
    final OwnLag ownLag = new OwnLag();

    private long slowSession;
    private long slowAloneUntilNs;
    private long slowSinceNs;
    private long slowNs;
    private long waitNs;
    private long untilNs;
    private long overloadedUntilNs;
    private boolean isOutage;

    /**
     * A session's audio has come after this long on its way. If it is prompt, whatever is slow is not the whole path. So a
     * server that is slow beside a prompt one proves nothing, even if that one has just fallen silent.
     */
    void onAudio(long session, long delayNs, long nowNs) {
        if (delayNs < SLOW_NS) {
            slowSession = session == slowSession ? 0 : slowSession;
            slowAloneUntilNs = slowSession == 0 ? 0 : nowNs + REMEMBER_NS;
            untilNs = 0;
            slowSinceNs = 0;
            return;
        } else if (session == slowSession && nowNs < slowAloneUntilNs) {
            return;
        }
        slowSession = session;
        slowAloneUntilNs = 0;
        if (slowSinceNs == 0 || nowNs - slowNs > REMEMBER_NS) {
            slowSinceNs = nowNs;
        } else if (nowNs - slowSinceNs >= BACKLOG_NS) {
            onAnswer(delayNs, nowNs);
        }
        slowNs = nowNs;
    }

    /** An answer has come this long after its question. */
    void onAnswer(long delayNs, long nowNs) {
        if (delayNs >= SLOW_NS) {
            waitNs = Math.min(LONGEST_WAIT_NS, 3 * delayNs);
            untilNs = nowNs + REMEMBER_NS;
            isOutage = false;
        }
    }

    /** Some server has answered a newcomer this quickly. If that is prompt, an earlier door's slowness was its own. */
    void onOffer(long delayNs) {
        untilNs = delayNs < SLOW_NS ? 0 : untilNs;
    }

    /** Nothing has been heard for a whole lease. The fault is most likely the listener's own link, and haste is no use. */
    void onOutage(long nowNs) {
        waitNs = Backoff.LONGEST_NS;
        untilNs = nowNs + Request.LEASE_MS * Timing.MS;
        isOutage = true;
    }

    /** A door has answered, so the link is not out. A full cell keeps free seats only for the displaced who go on asking. */
    void onDoor() {
        untilNs = isOutage ? 0 : untilNs;
    }

    /** A server says that it is {@linkplain Reception#isOverloaded overloaded}. Each request takes time from its audio. */
    void onOverload(long nowNs) {
        overloadedUntilNs = nowNs + LONGEST_WAIT_NS;
    }

    boolean isOverload(long nowNs) {
        return nowNs < overloadedUntilNs;
    }

    boolean isOn(long nowNs) {
        return nowNs < untilNs;
    }

    /** The least time between repeats: 0 unless there is a jam, an overloaded server, a {@link Ration} or an {@link OwnLag}. */
    long waitNs(long nowNs) {
        long onTheWayNs = isOverload(nowNs) ? LONGEST_WAIT_NS : isOn(nowNs) ? waitNs : ration.waitNs(nowNs);
        return Math.max(onTheWayNs, ownLag.ns(nowNs));
    }
}
