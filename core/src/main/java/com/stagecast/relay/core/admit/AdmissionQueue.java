package com.stagecast.relay.core.admit;

import com.stagecast.relay.core.Suspects;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Where joins wait for one thread's time or for a seat, before any costly work is done on them. Displaced listeners go before
 * newcomers, and within each kind the {@linkplain Waiting last heard from} goes first. It takes a join that it expects to reach within two seconds, at the rate
 * that it has lately kept, unless other servers would reach it much sooner. Any other is told to go there or to come back, and nothing
 * is remembered of it. So nobody rests outside unless every server has work for longer than that rest.
 */
public final class AdmissionQueue {
    /** In place of a time to stay away: the client should try another server. It is 0 ms on the wire. */
    public static final long ELSEWHERE = 1;

    /** How long those who find the queue full stay away at most, unless they are a flood. */
    public static final long RETRY_NS = Timing.SECOND;

    /** Keeps the workers busy until those are back, even if the rate doubles. */
    public static final long LONGEST_WAIT_NS = 2 * RETRY_NS;

    /** A join is dropped if the queue has slowed down this much. Its client may do better elsewhere. */
    public static final long DEADLINE_NS = 3 * Timing.SECOND;

    /** Until a queue has stood for this long it knows neither its rate, nor how long the same crowd has made the others' queues. */
    private static final long MEASURED_AFTER_NS = 400 * Timing.MS;

    /**
     * While a crowd arrives, its datagrams can leave the workers a tenth of their usual time. So until then a low rate sends nobody
     * away, unless other servers are running out of work.
     */
    private static final long SETTLED_AFTER_NS = 800 * Timing.MS;

    private static final long SWEEP_NS = 60 * Timing.MS;

    /** Far longer than any check of a token. A turn that a bug has left open ends then, or a few would stop the queue for good. */
    private static final long LONGEST_TURN_NS = 4 * Timing.SECOND;

    /** Bounds the memory, at about a kilobyte each. One host can fill only half of it. */
    private static final int MAX_WAITING = 16_384;

    /** This much work is given to the workers at once, so a receipt's signature waits no longer for them. */
    private static final long AT_WORKERS_NS = 20 * Timing.MS;

    /** So many times as much may be under way in all. On a busy machine the hops between threads take far longer than the work. */
    private static final int UNDER_WAY_FACTOR = 8;

    /** A hundred a second take a few hundredths of a core, so they are let in even while audio is late. */
    private static final int SLOW_JOINS_PER_STEP = 2;

    private final Env env;
    private final Supplier<Passage> passage;
    private final Waiting<Place> displaced = new Waiting<>(place -> place.from.host());
    private final Waiting<Place> newcomers = new Waiting<>(place -> place.from.host());
    private final SequencedSet<Place> underWay = new LinkedHashSet<>();
    private final ServiceRate rate = new ServiceRate();
    private final RetryDelay retry = new RetryDelay();
    private final Suspects suspects = new Suspects();
    private final Counter turnedAway;

    private int atWorkers;
    private int finishedSince;
    private long standsSinceNs;
    private long handOverNs = Long.MAX_VALUE;
    private long sweepAtNs;
    private int startedInStep;
    private boolean isServing;

    /** What the server can do for the joins that wait. */
    public enum Passage {
        OPEN,
        /** Its audio is late. */
        SLOW,
        /** It has no seat just now, or its directory is behind. */
        SHUT,
        /** It has no seat or no time, and another server may have. */
        DIVERTED
    }

    /** A join that has been given a place. Exactly one of these is called. */
    public interface Join {
        void start(Turn turn);

        /** It has lost its place, and is to stay away for this long. */
        void turnAway(long forNs);

        /** It has waited its time out here after losing a seat or another place, so its application is to be told. */
        default void refuse() {
            turnAway(ELSEWHERE);
        }
    }

    /** The time in which a join is worked on. */
    public interface Turn {
        /** Its first piece of work is done, so the workers have room for another join's. */
        void onWorked();

        /** Every turn must be ended, and only the first call counts. */
        void end(boolean wasGenuine);
    }

    public AdmissionQueue(Env env, Supplier<Passage> passage) {
        this.env = env;
        this.passage = passage;
        turnedAway = env.counters().dropped("busy");
    }

    /** 0 if a join from this address would get a place, and otherwise how long it is to stay away. The address may be forged. */
    public long refusalNs(Address from, boolean isDisplaced) {
        int ahead = ahead(from.host(), isDisplaced);
        long waitNs = mayTurnAway() ? rate.timeForNs(ahead) : 0;
        if (passage.get() == Passage.DIVERTED || waitNs > soonerElsewhereNs()) {
            turnedAway.increment();
            return ELSEWHERE;
        }
        int rivals = isDisplaced ? displaced.size() : size();
        // Those at the workers are ahead of it too, and its own turn takes as long again.
        if (provenNs(waitNs) + 2 * AT_WORKERS_NS < LONGEST_WAIT_NS && rivals + ahead < MAX_WAITING) {
            return 0;
        }
        turnedAway.increment();
        retry.onTurnedAway();
        return state().retryNs(turnedAway.value() * 79 % 128 / 128.0);
    }

    /**
     * Gives a place to a join from a proved address, or turns it away. Either may happen within this call.
     *
     * @return what to run whenever its client shows that it still waits
     */
    public Runnable add(Address from, boolean isDisplaced, Join join) {
        long refusalNs = refusalNs(from, isDisplaced);
        if (refusalNs > 0) {
            join.turnAway(refusalNs);
        } else if (!suspects.admits(from, env.nowNs())) {
            env.counters().dropped("suspect_host").increment();
            join.turnAway(RETRY_NS);
        } else {
            if (size() == 0) {

                finishedSince = 0;
                standsSinceNs = env.nowNs();
                rate.restart(env.nowNs());
            }
            Waiting<Place> kind = isDisplaced ? displaced : newcomers;
            Place place = new Place(from, join, env.nowNs());
            kind.add(place);
            retry.onPlaced();
            serve();
            return () -> kind.onHeard(place);
        }
        return () -> {};
    }

    /** About how long it will be until all who have a place now have had their turn, and no more than the longest wait. */
    public long waitNs() {
        return Math.min(LONGEST_WAIT_NS, rate.timeForNs(size()));
    }

    public int size() {
        return displaced.size() + newcomers.size();
    }

    public QueueState state() {
        long fairWaitNs = Math.min(LONGEST_WAIT_NS, provenNs(measuredWaitNs(displaced.size() + newcomers.hosts())));
        return new QueueState(
                size(),
                size() > 0 && isMeasured() ? rate.joinsIn(Timing.SECOND) : 0,
                waitNs(),
                fairWaitNs,
                retry.longestNs());
    }

    /** Takes the wait beyond which a join does better at another server. */
    public void setHandOverNs(long waitNs) {
        handOverNs = waitNs;
    }

    /** Call it every 20 ms. */
    public void step(long nowNs) {
        startedInStep = 0;
        while (!underWay.isEmpty() && nowNs - underWay.getFirst().startedNs >= LONGEST_TURN_NS) {
            underWay.getFirst().end(true);
        }
        retry.step(state().welcome(), nowNs);
        if (size() == 0) {
            rate.restart(nowNs);
            return;
        }
        rate.count(0, nowNs);
        boolean isDiverted = passage.get() == Passage.DIVERTED;
        if (isDiverted || nowNs >= sweepAtNs) {
            sweepAtNs = nowNs + SWEEP_NS;
            sweep(isDiverted ? 0 : inReach(), nowNs);
        }
        serve();
    }

    /** Sends on those who have waited for too long, and all but so many of the rest. */
    private void sweep(int mostKept, long nowNs) {
        long deadlineNs = passage.get() == Passage.SHUT ? LONGEST_WAIT_NS : DEADLINE_NS;
        int left = mostKept;
        Predicate<Place> isOverdue = place -> nowNs - place.sinceNs >= deadlineNs;
        List<Place> letDownTwice = displaced.removeIf(isOverdue);
        if (passage.get() == Passage.OPEN) {
            sendOn(letDownTwice); // A refusal would take the workers' time from joins, and the doors tell of a flood.
        } else {
            turnedAway.add(letDownTwice.size());
            letDownTwice.forEach(place -> place.join.refuse());
        }
        sendOn(newcomers.removeIf(isOverdue));
        for (Waiting<Place> kind : List.of(displaced, newcomers)) {
            if (kind.size() > left) {
                sendOn(kind.removeAllBut(left));
            }
            left -= kind.size();
        }
    }

    /** How many are worth keeping. The rest were taken at a rate that it has not kept up, or would now do better elsewhere. */
    private int inReach() {
        long reachNs = isFlooded() ? LONGEST_WAIT_NS : 2 * LONGEST_WAIT_NS;
        return mayTurnAway() && passage.get() != Passage.SHUT
                ? rate.joinsIn(Math.min(soonerElsewhereNs(), reachNs))
                : MAX_WAITING;
    }

    /** No server is better while the directory that they share is behind. */
    private long soonerElsewhereNs() {
        return passage.get() == Passage.SHUT ? Long.MAX_VALUE : handOverNs;
    }

    private long measuredWaitNs(int ahead) {
        return isMeasured() ? rate.timeForNs(ahead) : 0;
    }

    /**
     * The part of a forecast that will surely come true. A crowd's first moments slow the thread by up to half, so resting by the
     * whole forecast would leave people outside while the queue runs dry.
     */
    private long provenNs(long forecastNs) {
        return Math.clamp(env.nowNs() - standsSinceNs, forecastNs / 2, forecastNs);
    }

    private boolean isFlooded() {
        return env.nowNs() - standsSinceNs >= DEADLINE_NS;
    }

    private boolean mayTurnAway() {
        return env.nowNs() - standsSinceNs >= (handOverNs < LONGEST_WAIT_NS ? MEASURED_AFTER_NS : SETTLED_AFTER_NS);
    }

    private boolean isMeasured() {
        return env.nowNs() - standsSinceNs >= MEASURED_AFTER_NS;
    }

    private void sendOn(List<Place> lost) {
        turnedAway.add(lost.size());
        // In a flood no server is better, and whoever is sent on would go ahead of the others there.
        boolean rests = isFlooded() && handOverNs > LONGEST_WAIT_NS && passage.get() == Passage.OPEN;
        QueueState state = state();
        for (int i = 0; i < lost.size(); i++) {
            retry.onTurnedAway();
            lost.get(i).join.turnAway(rests ? state.retryNs((double) i / lost.size()) : ELSEWHERE);
        }
    }

    private int ahead(Address host, boolean isDisplaced) {
        return isDisplaced ? displaced.aheadOf(host) : displaced.size() + newcomers.aheadOf(host);
    }

    private void serve() {
        if (isServing) {
            return; // A join has ended within its start.
        }
        isServing = true;
        try {
            while (size() > 0 && mayStart()) {
                Place next = (displaced.size() > 0 ? displaced : newcomers).next();
                underWay.add(next);
                startedInStep++;
                retry.onServed();
                next.start();
            }
        } finally {
            isServing = false;
        }
    }

    /** The rate is a guess at first, so more are put under way only as others finish. */
    private boolean mayStart() {
        int window = env.offloadBatch() + Math.min(finishedSince, rate.joinsIn(AT_WORKERS_NS));
        return atWorkers < window
                && underWay.size() < UNDER_WAY_FACTOR * window
                && switch (passage.get()) {
                    case OPEN -> true;
                    case SLOW -> startedInStep < SLOW_JOINS_PER_STEP;
                    case SHUT, DIVERTED -> false;
                };
    }

    private final class Place implements Turn {
        final Address from;
        final Join join;
        final long sinceNs;
        long startedNs;
        boolean isAtWorker;

        Place(Address from, Join join, long sinceNs) {
            this.from = from;
            this.join = join;
            this.sinceNs = sinceNs;
        }

        void start() {
            startedNs = env.nowNs();
            isAtWorker = true;
            atWorkers++;
            try {
                join.start(this);
            } catch (RuntimeException bug) {
                end(true);
                throw bug;
            }
        }

        @Override
        public void onWorked() {
            leaveWorkers();
            serve();
        }

        private void leaveWorkers() {
            atWorkers -= isAtWorker ? 1 : 0;
            isAtWorker = false;
        }

        @Override
        public void end(boolean wasGenuine) {
            if (underWay.remove(this)) {
                leaveWorkers();
                finishedSince = Math.min(MAX_WAITING, finishedSince + 1);
                suspects.onChecked(from, wasGenuine);
                if (size() > 0) {
                    rate.count(1, env.nowNs());
                    serve();
                }
            }
        }
    }
}
