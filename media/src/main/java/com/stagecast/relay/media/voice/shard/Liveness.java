package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Finds the listeners of a crowd that has left without a goodbye, long before their leases end. They keep their seats,
 * unless many others have just said goodbye: a show that ends has goodbyes, and a network that fails has none.
 *
 * <p>Each listener pings every 3 s at a moment of its own, so a thread's pings are a steady stream, which thins out at once when many
 * leave. If it does while joins are short of time or of seats, all are challenged. Those who have not answered 600 ms later are <i>silent</i>,
 * unless the stream has recovered: a queue in the network delays pings, but does not stop them. If hardly any pings come while the crowd's
 * other datagrams do, each listener's audio waits for its answer, since the joins need that time.
 *
 * <p>Time here is the arrival of the last datagram that was read, so answers that wait in the socket make nobody silent.
 */
final class Liveness {
    private static final double PINGS_PER_NS = 1.0 / (3 * Timing.SECOND);

    /** Pings count as missing only below this share of their rate. */
    private static final double USUAL_SHARE = 0.8;

    /** A check begins when this many are missing, which chance does not explain, and as many again as are due in this time. */
    private static final int MISSING_BY_CHANCE = 16;

    private static final long JITTER_NS = 50 * Timing.MS;

    private static final double SKIPPED_AFTER_NEWS = 1.0 / 6;

    /** With under this share of their pings, while other datagrams arrive, most have surely gone. */
    private static final double DESERTED_SHARE = 0.25;

    private static final int CHALLENGES = 3;
    private static final long ROUND_NS = 150 * Timing.MS;

    /** A round's challenges are spread over this many steps, so that audio does not wait for them. */
    private static final int STEPS_PER_ROUND = 6;

    /** The silent have left too if there was a goodbye for every ten of them. The usual turnover has a hundred times fewer. */
    private static final int SILENT_PER_GOODBYE = 10;

    /** Goodbyes fade over this time. */
    private static final double GOODBYES_COUNT_FOR_NS = 3 * Timing.SECOND;

    private final Iterable<? extends Listener> all;
    private final Set<Listener> unanswered = new LinkedHashSet<>();
    private final Set<Listener> silent = new LinkedHashSet<>();
    private final Queue<Listener> toChallenge = new ArrayDeque<>();
    private int watched;
    private double missing;
    private double excused;
    private double goodbyes;
    private double missingAtStart;
    private long waitedNs;
    private long readUpToNs;
    private long roundEndsNs;
    private int rounds;
    private int challengesPerStep;
    private boolean holdsAudio;
    private boolean holdsUnanswered;
    private boolean hasRead; // in this step
    private int pings; // in this step
    private double pingShare = 1; // of those that were lately due

    /** A listener's session. */
    interface Listener {
        /** Whether its pings are expected. */
        boolean isWatched();

        void challenge();

        /** Until it is next heard. */
        void holdAudio();

        /** If it stands by, its server's absence starts no audio until it is next heard. */
        void holdStandby();

        /** Ends its lease now. */
        void expire();
    }

    Liveness(Iterable<? extends Listener> all, long nowNs) {
        this.all = all;
        readUpToNs = nowNs;
    }

    /** A listener has been seated for long enough to ping at the usual rate. */
    void watch() {
        watched++;
    }

    /** A watched listener's session has ended. */
    void forget(Listener listener) {
        watched--;
        unanswered.remove(listener);
        silent.remove(listener);
    }

    /** A watched listener has left its seat. */
    void onGoodbye() {
        goodbyes++;
    }

    /** Any datagram of a client has been read, after this long in the socket. */
    void onRead(long afterNs) {
        waitedNs = afterNs;
        hasRead = true;
    }

    /** A watched listener has sent something. */
    void onHeard(Listener listener, boolean mayBePing) {
        missing = Math.max(0, missing - (mayBePing ? 1 : 0));
        pings += mayBePing ? 1 : 0;
        if (unanswered() > 0 && !unanswered.remove(listener)) {
            silent.remove(listener);
        }
    }

    /** A listener has pinged out of turn, and so skips a ping that would be due in the next half second. */
    void onNews() {
        excused = Math.min(excused + SKIPPED_AFTER_NEWS, watched * SKIPPED_AFTER_NEWS);
    }

    /** How many listeners are silent, or may turn out to be. */
    int unanswered() {
        return unanswered.size() + silent.size();
    }

    /** How many are sent no audio, for their silence. */
    int held() {
        return (holdsAudio ? silent.size() : 0) + (holdsUnanswered ? unanswered.size() : 0);
    }

    /**
     * @param mayCheck whether newcomers are kept waiting, so that a check is worth its datagrams
     * @param lacksTime whether joins need the time or the bandwidth that the audio of the silent takes
     */
    void step(boolean mayCheck, boolean lacksTime, long nowNs) {
        long elapsedNs = Math.max(0, nowNs - waitedNs - readUpToNs);
        readUpToNs += elapsedNs;
        waitedNs = 0;
        double perNs = USUAL_SHARE * PINGS_PER_NS * (watched - silent.size());
        double due = perNs * (double) elapsedNs;
        missing += Math.max(0, due - excused);
        excused = Math.max(0, excused - due);
        double tooMany = MISSING_BY_CHANCE + perNs * JITTER_NS;
        pingShare = pingShare * Math.exp(hasRead ? -due / tooMany : 0) + pings / tooMany;
        pings = 0;
        hasRead = false;
        if (!unanswered.isEmpty()) {
            if (lacksTime && !holdsUnanswered && pingShare < DESERTED_SHARE) {
                holdsUnanswered = true;
                unanswered.forEach(Listener::holdAudio);
                all.forEach(Listener::holdStandby);
            }
            check();
        } else {
            holdsUnanswered = false;
            missing = rounds > 0 ? 0 : Math.min(missing, tooMany); // A check has just ended.
            rounds = 0;
            if (missing == tooMany && mayCheck) {
                begin();
            }
        }
        goodbyes *= Math.exp(-elapsedNs / GOODBYES_COUNT_FOR_NS);
        if (mayCheck
                && !silent.isEmpty()
                && goodbyes >= Math.max(MISSING_BY_CHANCE, (double) silent.size() / SILENT_PER_GOODBYE)) {
            List<Listener> gone = List.copyOf(silent);
            silent.clear();
            gone.forEach(Listener::expire);
        }
        holdsAudio &= !silent.isEmpty();
        if (lacksTime && !holdsAudio && !silent.isEmpty()) {
            holdsAudio = true;
            silent.forEach(Listener::holdAudio);
        }
    }

    private void begin() {
        for (Listener listener : all) {
            if (listener.isWatched() && !silent.contains(listener)) {
                unanswered.add(listener);
            }
        }
        missingAtStart = missing;
        nextRound();
    }

    private void check() {
        for (int left = challengesPerStep; left > 0 && !toChallenge.isEmpty(); left--) {
            Listener listener = toChallenge.remove();
            if (unanswered.contains(listener)) {
                listener.challenge();
            }
        }
        if (missing < missingAtStart / 2) {
            unanswered.clear();
        } else if (toChallenge.isEmpty() && readUpToNs >= roundEndsNs) {
            nextRound();
        }
    }

    /** The last round only waits for answers. */
    private void nextRound() {
        roundEndsNs = readUpToNs + ROUND_NS;
        toChallenge.clear();
        if (++rounds <= CHALLENGES) {
            toChallenge.addAll(unanswered);
            challengesPerStep = Math.ceilDiv(toChallenge.size(), STEPS_PER_ROUND);
        } else if (rounds > CHALLENGES + 1) {
            if (missing > missingAtStart) {
                silent.addAll(unanswered);
            }
            unanswered.clear();
            holdsAudio = false;
        }
    }
}
