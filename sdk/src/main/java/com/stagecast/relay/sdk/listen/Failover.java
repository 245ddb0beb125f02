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

    /** A lost server's claims in one burst would hold up the standbys' audio. A server that bundles has more listeners. */
    private static final long SCATTER_CLAIMS_NS = 150 * Timing.MS;

    private static final long SCATTER_BUNDLED_CLAIMS_NS = 500 * Timing.MS;

    /** Where both servers lose datagrams, a shorter run of them says nothing about which is the better. */
    private static final int DATAGRAMS_BEYOND_LUCK = 12;

    /** Any server falls behind while it waits for the slower lane, so only one that never draws level is left. */
    private static final long TAKE_OVER_FROM_LAGGARD_NS = 2 * Timing.SECOND;

    /** Longer than the moments for which a lagging server seems to have caught up. */
    private static final long TRUST_AGAIN_AFTER_NS = 200 * Timing.MS;

    /** A server is allowed this much more while it is busy, and for a while after its standby proved no better. */
    private static final long PATIENCE_NS = 120 * Timing.MS;

    /** What patience, slack and the trip to the standby may take together, leaving time to ask again within 500 ms. */
    private static final long LONGEST_DETOUR_NS = 280 * Timing.MS;

    private static final long PATIENT_FOR_NS = 2 * Timing.SECOND;

    /** Once the standby has proved as leaky as the server, loss is put down to the listener's side for this long. */
    private static final long EXCUSE_LEAKS_NS = 10 * Timing.SECOND;

    /** The promise is 500 ms, and a request for cover may have to be repeated. */
    private static final long LONGEST_GAP_NS = 420 * Timing.MS;

    private static final long PING_AFTER_NS = 200 * Timing.MS;
    private static final long PING_ALONE_AFTER_NS = 60 * Timing.MS;
    private static final long PING_AGAIN_AFTER_NS = 500 * Timing.MS;

    private static final long QUICK_COVER_NS = 15 * Timing.MS;
    private static final long COVER_AGAIN_NS = 25 * Timing.MS;
    private static final long LONGEST_COVER_AGAIN_NS = Timing.SECOND;
    private static final long RENEW_COVER_NS = Request.COVER_MS * Timing.MS * 2 / 5;

    private final Gate gate;
    private Mark owed = Mark.NONE;
    private long owedByNs;
    private boolean inDoubt;
    private long doubtedNs;
    private long restedNs;
    private long newAddressNs;
    private long patientUntilNs;
    private long leaksExcusedUntilNs;
    private long soundAgainNs;
    private long failedSinceNs;
    private long levelNs;
    private long coverAtNs;
    private long coveredNs;
    private int coversUnanswered;

    Failover(Gate gate) {
        this.gate = gate;
    }

    /** Whether the standby is being asked to cover. */
    boolean isInDoubt() {
        return inDoubt;
    }

    /** The standby has this frame, so the server has a moment to show it too. */
    void onShownByStandby(Mark place, Line server, Line standby, long nowNs) {
        if (!standby.isBusy() && place.isAfter(server.newest) && !owed.isAfter(server.newest)) {
            owed = place;
            owedByNs = nowNs + server.holdNs() + Math.min(server.slackNs(), standby.slackNs());
        }
    }

    boolean isSound(@Nullable Line server, long nowNs) {
        return server != null && server.isSound(nowNs) && nowNs < owedByNs(server);
    }

    /** A server that loses much of its audio may still keep its promises, with the datagrams that do get through. */
    boolean isLeaking(@Nullable Line server, long nowNs) {
        return server != null
                && (server.isLeaky(nowNs) || nowNs >= starvedAtNs(server))
                && nowNs >= leaksExcusedUntilNs;
    }

    /** Asks again at once, of a standby that is new. */
    void coverAfresh() {
        coverAtNs = 0;
        coversUnanswered = 0;
    }

    /** A server has asked us to prove a new address, which explains its silence. */
    void onNewAddress(long nowNs) {
        newAddressNs = nowNs;
        coverAfresh();
    }

    /** Starts again with a new server. */
    void reset() {
        owed = Mark.NONE;
        inDoubt = false;
        failedSinceNs = 0;
        patientUntilNs = 0;
    }

    boolean shouldTakeOver(@Nullable Line server, Line standby, boolean moving, long nowNs) {
        if (!inDoubt || !standby.isSound(nowNs)) {
            return false;
        } else if (server == null || moving) {
            return true;
        }
        long beyondLuckNs = Math.max(TAKE_OVER_AFTER_NS, DATAGRAMS_BEYOND_LUCK * server.holdNs());
        if (isLeaking(server, nowNs)
                && server.missedNs() - Math.max(standby.soundSinceNs(), standby.missedNs()) >= beyondLuckNs) {
            return true;
        }
        long scatterNs =
                Math.floorMod(standby.id, standby.holdNs() == 0 ? SCATTER_CLAIMS_NS : SCATTER_BUNDLED_CLAIMS_NS);
        long proofNs =
                standby.isBusy() ? beyondLuckNs + scatterNs : gate.isLossy(nowNs) ? beyondLuckNs : FAILED_AFTER_NS;
        boolean failed = failedSinceNs != 0 && nowNs - failedSinceNs >= proofNs;
        return failed
                ? nowNs - Math.max(standby.soundSinceNs(), doubtedNs + scatterNs) >= TAKE_OVER_AFTER_NS
                : nowNs - Math.max(levelNs, standby.soundSinceNs()) >= TAKE_OVER_FROM_LAGGARD_NS;
    }

    /** Starts, renews or ends the cover, and returns when to call again. */
    long onTick(@Nullable Line server, @Nullable Line standby, boolean moving, long nowNs) {
        long dueNs = watch(server, standby, moving, nowNs);
        return server == null || starvedAtNs(server) <= nowNs ? dueNs : Math.min(dueNs, starvedAtNs(server));
    }

    private long watch(@Nullable Line server, @Nullable Line standby, boolean moving, long nowNs) {
        boolean keepsPromises = server != null && server.isSound(nowNs);
        failedSinceNs = keepsPromises ? 0 : failedSinceNs == 0 ? nowNs : failedSinceNs;
        if (server != null && (standby == null || !standby.newest.isAfter(server.newest))) {
            levelNs = nowNs;
        }
        if (inDoubt && standby != null && (standby.isLeaky(nowNs) || standby.isBusy())) {
            leaksExcusedUntilNs = nowNs + EXCUSE_LEAKS_NS;
        }
        boolean wantsCover = moving || (standby != null && isLeaking(server, nowNs));
        if (server != null && standby != null && !wantsCover && isNoBetter(standby, server, nowNs)) {
            rest(standby, nowNs);
            patientUntilNs = nowNs + PATIENT_FOR_NS;
        }
        if (!inDoubt && standby != null && standby.isPlaying(nowNs)) {
            restAgain(standby, nowNs);
        }
        long patienceNs = server == null || wantsCover || inDoubt ? 0 : patienceNs(server, nowNs);
        if (server != null && patienceNs > 0) {
            long waitUntilNs = Math.max(server.promisedByNs(), server.audioNs()) + patienceNs;
            owed = nowNs < patientUntilNs ? Mark.NONE : owed;
            waitUntilNs = Math.min(waitUntilNs, owedByNs(server));
            if (nowNs < waitUntilNs && !server.isUnfed(nowNs)) {
                if (nowNs < patientUntilNs && nowNs >= server.promisedByNs()) {
                    patientUntilNs = nowNs + PATIENT_FOR_NS; // it lasts for as long as it is needed
                }
                return nowNs < server.promisedByNs() ? Math.min(waitUntilNs, server.promisedByNs()) : waitUntilNs;
            }
        }
        if (server == null || wantsCover || !isSound(server, nowNs)) {
            doubt(server, standby, nowNs);
            return standby == null || !standby.hasSaidHello() ? Long.MAX_VALUE : cover(server, standby, nowNs);
        }
        soundAgainNs = soundAgainNs == 0 ? nowNs : soundAgainNs;
        boolean mayRest = inDoubt && (standby == null || hasCaughtUp(server, standby, nowNs));
        if (mayRest && nowNs - soundAgainNs >= TRUST_AGAIN_AFTER_NS) {
            // One needless cover is the price of a short gap. Several in a row mean that everything is a little late.
            boolean needlessAgain = nowNs - restedNs < PATIENT_FOR_NS && nowNs - newAddressNs > PATIENT_FOR_NS;
            patientUntilNs = needlessAgain ? nowNs + PATIENT_FOR_NS : patientUntilNs;
            rest(standby, nowNs);
        }
        long dueNs = Math.min(server.promisedByNs(), owedByNs(server));
        return inDoubt && mayRest ? Math.min(dueNs, soundAgainNs + TRUST_AGAIN_AFTER_NS) : dueNs;
    }

    /**
     * A server that wakes from a pause keeps its promises with old frames, and skips others, until it has read its socket,
     * and then still lags. A slow one keeps them with beacons, for as long as nobody speaks.
     */
    private static boolean hasCaughtUp(Line server, Line standby, long nowNs) {
        boolean worse = (server.skips() && !standby.skips())
                || (server.isSlow() && !standby.isSlow())
                || server.lagsMoreThan(standby);
        return !standby.newest.isAfter(server.newest) && !(worse && standby.isPlaying(nowNs));
    }

    /**
     * Whether a server that has sent again since it fell into doubt is as good as its standby. Then the trouble is loss
     * on the way, or a shortage in the cell or on this device, and two streams would make it worse.
     */
    private boolean isNoBetter(Line standby, Line server, long nowNs) {
        if (!inDoubt || server.audioNs() <= doubtedNs) {
            return false;
        }
        boolean standbyAnswered = standby.audioNs() > doubtedNs;
        boolean recovered = failedSinceNs == 0 && hasCaughtUp(server, standby, nowNs);
        return (standbyAnswered && standby.isLate())
                || (recovered && (server.missedNs() > doubtedNs || (standbyAnswered && standby.isBusy())));
    }

    /** On a lossy link, one missing bundle is no reason to ask for a second stream. */
    private long patienceNs(Line server, long nowNs) {
        if (server.isBusy()) {
            long spentNs = Math.max(0, server.holdNs() - PATIENCE_NS / 2); // by bundles of more than three frames
            // A far listener's slack and trip to the standby leave no time. A queue on the way does not make it far.
            long leftNs = LONGEST_GAP_NS - server.holdNs() - 2 * server.clock.bestRttNs();
            return Math.min(leftNs, (gate.isLossy(nowNs) ? 2 * PATIENCE_NS : PATIENCE_NS) - spentNs);
        }
        long wantedNs = nowNs < patientUntilNs ? PATIENCE_NS : gate.isLossy(nowNs) ? server.holdNs() : 0;
        return Math.min(wantedNs, LONGEST_DETOUR_NS - server.holdNs() - server.slackNs() - server.rttNs());
    }

    /** While frames are known to be missing, the last moment at which the standby can still end the gap in time. */
    private long starvedAtNs(Line server) {
        boolean missing = server.missed() > 0 && server.seen.isAfter(gate.mark());
        return missing ? gate.lastPlayedNs() + LONGEST_GAP_NS - server.rttNs() : Long.MAX_VALUE;
    }

    private long owedByNs(Line server) {
        return owed.isAfter(server.newest) ? owedByNs : Long.MAX_VALUE;
    }

    /** A standby that plays on has missed the word. */
    private void restAgain(Line standby, long nowNs) {
        if (standby.audioNs() - restedNs > standby.rttNs() + standby.slackNs()) {
            rest(standby, nowNs);
        }
    }

    private void rest(@Nullable Line standby, long nowNs) {
        restedNs = nowNs;
        inDoubt = false;
        if (standby != null) {
            standby.send(new Request.Rest());
        }
    }

    private void doubt(@Nullable Line server, @Nullable Line standby, long nowNs) {
        soundAgainNs = 0;
        if (!inDoubt) {
            inDoubt = true;
            doubtedNs = nowNs;
            coverAfresh();
        }
        if (server != null && !server.isSound(nowNs) && !server.isUnfed(nowNs)) {
            // A ping finds out whether our address has changed or our seat has ended. But a server that is merely
            // late or paused must not get thousands of them, so with a standby it is not set before its time.
            boolean alone = standby == null || standby.keys() == null;
            long waitNs = (alone ? PING_ALONE_AFTER_NS : PING_AFTER_NS) * (server.isBusy() ? 2 : 1);
            long scatteredNs = server.promisedByNs() + waitNs + Math.floorMod(server.id, waitNs);
            if (alone || nowNs >= scatteredNs) {
                server.pingBy(Math.max(scatteredNs, server.pongedNs() + PING_AGAIN_AFTER_NS));
            }
        }
    }

    private long cover(@Nullable Line server, Line standby, long nowNs) {
        boolean answered = nowNs < standby.promisedByNs();
        if (answered && coversUnanswered > 0) {
            coversUnanswered = 0;
            coverAtNs = coveredNs;
        }
        if (!answered && gate.jam.isOn(nowNs) && coveredNs != 0) {
            coverAtNs = Math.max(coverAtNs, coveredNs + 2 * gate.jam.waitNs(nowNs));
        }
        if (nowNs >= coverAtNs + (answered ? RENEW_COVER_NS : 0)) {
            standby.send(new Request.Cover(gate.mark()));
            coveredNs = nowNs;
            coverAtNs = answered ? nowNs : nowNs + coverAgainNs(server, standby, nowNs);
        }
        return answered ? Math.min(standby.promisedByNs(), coverAtNs + RENEW_COVER_NS) : coverAtNs;
    }

    /**
     * On a link that loses datagrams, the request is repeated quickly, to outlast a burst. On a clean one a late answer
     * means a busy standby, which repeats would only make busier. But if the server is silent too, the link may just have
     * had its first burst, so a request that is overdue is repeated a few times.
     */
    private long coverAgainNs(@Nullable Line server, Line standby, long nowNs) {
        boolean overdueInSilence = coversUnanswered > 0 && (server == null || server.audioNs() <= doubtedNs);
        if ((gate.isLossy(nowNs) || overdueInSilence) && (server == null || !server.isBusy()) && gate.mayAsk(0)) {
            coversUnanswered = 1;
            return QUICK_COVER_NS;
        }
        if (standby.keys() == null && coversUnanswered == 0) {
            coversUnanswered = 1;
            return COVER_AGAIN_NS; // it followed the hello so closely that the standby was still opening that
        }
        long backOffNs = COVER_AGAIN_NS << Math.min(coversUnanswered++, 6);
        return Math.min(standby.rttNs() + backOffNs, LONGEST_COVER_AGAIN_NS);
    }
}
