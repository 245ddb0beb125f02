package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Watches a listener's server against its standby. At the first doubt it has the standby cover, which is cheap and moves
 * nothing. The seat follows only when the standby has kept delivering while the server has not, so a blip on the
 * listener's own link, or a fault that both servers share, moves nobody.
 */
final class Failover {
    private static final long TAKE_OVER_AFTER_NS = 500 * Timing.MS;
    private static final long FAILED_AFTER_NS = 60 * Timing.MS;

    /** Any server falls behind while it waits for the slower lane, so only one that never draws level is left. */
    private static final long TAKE_OVER_FROM_LAGGARD_NS = 2 * Timing.SECOND;

    /** Longer than the moments for which a lagging server seems to have caught up. */
    private static final long TRUST_AGAIN_AFTER_NS = 200 * Timing.MS;

    private static final long PING_AFTER_NS = 200 * Timing.MS;
    private static final long PING_ALONE_AFTER_NS = 60 * Timing.MS;
    private static final long PING_AGAIN_AFTER_NS = 500 * Timing.MS;

    private static final long COVER_AGAIN_NS = 25 * Timing.MS;
    private static final long RENEW_COVER_NS = Request.COVER_MS * Timing.MS * 2 / 5;

    private Mark owed = Mark.NONE;
    private long owedByNs;
    private boolean inDoubt;
    private long soundAgainNs;
    private long failedSinceNs;
    private long levelNs;
    private long coverAtNs;
    private long coverAgainNs;

    /** Whether the standby is being asked to cover. */
    boolean isInDoubt() {
        return inDoubt;
    }

    /** The standby has this frame, so the server has a moment to show it too. */
    void onShownByStandby(Mark place, Line server, Line standby, long nowNs) {
        if (place.isAfter(server.newest) && !owed.isAfter(server.newest)) {
            owed = place;
            owedByNs = nowNs + server.holdNs() + Math.min(server.slackNs(), standby.slackNs());
        }
    }

    boolean isSound(@Nullable Line server, long nowNs) {
        return server != null && server.isSound(nowNs) && (nowNs < owedByNs || !owed.isAfter(server.newest));
    }

    /** Asks again at once, of a standby that is new or has just learnt our address. */
    void coverAfresh() {
        coverAtNs = 0;
        coverAgainNs = COVER_AGAIN_NS;
    }

    /** Starts again with a new server. */
    void reset() {
        owed = Mark.NONE;
        inDoubt = false;
        failedSinceNs = 0;
    }

    boolean shouldTakeOver(@Nullable Line server, Line standby, boolean moving, long nowNs) {
        if (!inDoubt || !standby.isSound(nowNs)) {
            return false;
        } else if (server == null || moving) {
            return true;
        }
        boolean failed = failedSinceNs != 0 && nowNs - failedSinceNs >= FAILED_AFTER_NS;
        return failed
                ? nowNs - standby.soundSinceNs() >= TAKE_OVER_AFTER_NS
                : nowNs - Math.max(levelNs, standby.soundSinceNs()) >= TAKE_OVER_FROM_LAGGARD_NS;
    }

    /** Starts, renews or ends the cover, and returns when to call again. */
    long onTick(@Nullable Line server, @Nullable Line standby, Mark mark, boolean moving, long nowNs) {
        boolean keepsPromises = server != null && server.isSound(nowNs);
        failedSinceNs = keepsPromises ? 0 : failedSinceNs == 0 ? nowNs : failedSinceNs;
        if (server != null && (standby == null || !standby.newest.isAfter(server.newest))) {
            levelNs = nowNs;
        }
        if (server == null || moving || !isSound(server, nowNs)) {
            doubt(server, standby, nowNs);
            return standby == null || !standby.hasSaidHello() ? Long.MAX_VALUE : cover(standby, mark, nowNs);
        }
        soundAgainNs = soundAgainNs == 0 ? nowNs : soundAgainNs;
        if (inDoubt && nowNs - soundAgainNs >= TRUST_AGAIN_AFTER_NS) {
            inDoubt = false;
            if (standby != null) {
                standby.send(new Request.Rest());
            }
        }
        long dueNs = Math.min(server.promisedByNs(), owed.isAfter(server.newest) ? owedByNs : Long.MAX_VALUE);
        return inDoubt ? Math.min(dueNs, soundAgainNs + TRUST_AGAIN_AFTER_NS) : dueNs;
    }

    private void doubt(@Nullable Line server, @Nullable Line standby, long nowNs) {
        soundAgainNs = 0;
        if (!inDoubt) {
            inDoubt = true;
            coverAfresh();
        }
        if (server != null && !server.isSound(nowNs) && !server.isUnfed(nowNs)) {
            // A ping finds out whether our address has changed or our seat has ended. But a server that is merely
            // late must not get thousands of them, and a standby notices a new address just as well.
            long waitNs = standby == null ? PING_ALONE_AFTER_NS : PING_AFTER_NS;
            long scatteredNs = server.promisedByNs() + waitNs + Math.floorMod(server.id, waitNs);
            server.pingBy(Math.max(scatteredNs, server.pongedNs() + PING_AGAIN_AFTER_NS));
        }
    }

    private long cover(Line standby, Mark mark, long nowNs) {
        boolean answered = nowNs < standby.promisedByNs();
        if (nowNs >= coverAtNs + (answered && coverAtNs != 0 ? RENEW_COVER_NS : 0)) {
            standby.send(new Request.Cover(mark));
            coverAgainNs = answered ? COVER_AGAIN_NS : Math.min(coverAgainNs * 3 / 2, RENEW_COVER_NS);
            coverAtNs = nowNs + Math.max(coverAgainNs, standby.rttNs() / 3);
        }
        return answered ? Math.min(standby.promisedByNs(), coverAtNs + RENEW_COVER_NS) : coverAtNs;
    }
}
