package com.stagecast.relay.core.admit;

import com.stagecast.relay.core.Suspects;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.FairQueue;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Where joins wait for one thread's time or for a seat, before any costly work is done on them. Displaced listeners go before
 * newcomers, and within each kind the hosts take turns. It takes a join that it expects to reach within a second, at the rate
 * that it has lately kept. Any other is told how long the queue is, and nothing is remembered of it.
 */
public final class AdmissionQueue {
    /** In place of a time to stay away: the client should try another server. It is 0 ms on the wire. */
    public static final long ELSEWHERE = 1;

    /** Enough to keep the workers busy until those who were turned away are back. */
    public static final long LONGEST_WAIT_NS = Timing.SECOND;

    /** A join is dropped if the queue has slowed down this much. Its client may do better elsewhere. */
    public static final long DEADLINE_NS = 2 * LONGEST_WAIT_NS;

    /** Far longer than any check of a token. A turn that a bug has left open ends then, or a few would stop the queue for good. */
    private static final long LONGEST_TURN_NS = 4 * Timing.SECOND;

    /** Bounds the memory, at about a kilobyte each. One host can fill only half of it. */
    private static final int MAX_WAITING = 16_384;

    /** This much work is under way at once. It covers the hops between threads, and a receipt's signature waits no longer. */
    private static final long UNDER_WAY_NS = 30 * Timing.MS;

    private static final int LEAST_UNDER_WAY = 4;

    /** A hundred a second take a few hundredths of a core, so they are let in even while audio is late. */
    private static final int SLOW_JOINS_PER_STEP = 2;

    private final Env env;
    private final Supplier<Passage> passage;
    private final FairQueue<Place> displaced = new FairQueue<>();
    private final FairQueue<Place> newcomers = new FairQueue<>();
    private final SequencedSet<Place> underWay = new LinkedHashSet<>();
    private final ServiceRate rate = new ServiceRate();
    private final RetryDelay retry = new RetryDelay();
    private final Suspects suspects = new Suspects();
    private final Counter turnedAway;

    private int finishedSince;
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
        /** It has no seat, and another server may have one. */
        DIVERTED
    }

    /** A join that has been given a place. Exactly one of these is called. */
    public interface Join {
        /** Its turn lasts until it tells {@code done} whether its credential was genuine. It must, and only the first word counts. */
        void start(Consumer<Boolean> done);

        /** It has lost its place, and is to stay away for this long. */
        void turnAway(long forNs);
    }

    public AdmissionQueue(Env env, Supplier<Passage> passage) {
        this.env = env;
        this.passage = passage;
        turnedAway = env.counters().dropped("busy");
    }

    /** 0 if a join from this address would get a place, and otherwise how long it is to stay away. The address may be forged. */
    public long refusalNs(Address from, boolean isDisplaced) {
        if (passage.get() == Passage.DIVERTED) {
            turnedAway.increment();
            return ELSEWHERE;
        }
        int ahead = ahead(from.host(), isDisplaced);
        int rivals = isDisplaced ? displaced.size() : size();
        if (rate.timeForNs(ahead) < LONGEST_WAIT_NS && rivals + ahead < MAX_WAITING) {
            return 0;
        }
        turnedAway.increment();
        retry.onRefused();
        return state().retryNs(turnedAway.value() * 79 % 128 / 128.0);
    }

    /** Gives a place to a join from a proved address, or turns it away. Either may happen within this call. */
    public void add(Address from, boolean isDisplaced, Join join) {
        long refusalNs = refusalNs(from, isDisplaced);
        if (refusalNs > 0) {
            join.turnAway(refusalNs);
        } else if (!suspects.admits(from, env.nowNs())) {
            env.counters().dropped("suspect_host").increment();
            join.turnAway(LONGEST_WAIT_NS);
        } else {
            if (size() == 0) {

                finishedSince = 0;
                rate.restart(env.nowNs());
            }
            retry.onPlaced();
            (isDisplaced ? displaced : newcomers).add(from.host(), new Place(from, join, env.nowNs()));
            serve();
        }
    }

    /** About how long it will be until all who have a place now have had their turn, and no more than the longest wait. */
    public long waitNs() {
        return Math.min(LONGEST_WAIT_NS, rate.timeForNs(size()));
    }

    public int size() {
        return displaced.size() + newcomers.size();
    }

    public QueueState state() {
        long fairWaitNs = Math.min(LONGEST_WAIT_NS, rate.timeForNs(displaced.size() + newcomers.hosts()));
        return new QueueState(size(), waitNs(), fairWaitNs, retry.longestNs());
    }

    /** Call it every 20 ms. */
    public void step(long nowNs) {
        startedInStep = 0;
        while (!underWay.isEmpty() && nowNs - underWay.getFirst().startedNs >= LONGEST_TURN_NS) {
            underWay.getFirst().finish(true);
        }
        retry.step(state().welcome(), nowNs);
        if (size() == 0) {
            rate.restart(nowNs);
            return;
        }
        rate.count(0, nowNs);
        boolean isDiverted = passage.get() == Passage.DIVERTED;
        if (isDiverted || nowNs >= sweepAtNs) {
            sweepAtNs = nowNs + DEADLINE_NS / 16;
            // It took these at a rate that it has not kept up.
            int inReach = isDiverted ? 0 : rate.joinsIn(DEADLINE_NS + LONGEST_WAIT_NS);
            for (FairQueue<Place> kind : List.of(displaced, newcomers)) {
                sendOn(kind.removeOldest(place -> nowNs - place.sinceNs >= DEADLINE_NS));
                if (kind.size() > inReach) {
                    sendOn(kind.removeAllBut(inReach));
                }
                inReach -= kind.size();
            }
        }
        serve();
    }

    private void sendOn(List<Place> lost) {
        turnedAway.add(lost.size());
        lost.forEach(place -> place.join.turnAway(ELSEWHERE));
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
                Place next = (displaced.isEmpty() ? newcomers : displaced).next();
                underWay.add(next);
                startedInStep++;
                next.start();
            }
        } finally {
            isServing = false;
        }
    }

    /** The rate is a guess at first, so more are put under way only as others finish. */
    private boolean mayStart() {
        return underWay.size() < LEAST_UNDER_WAY + Math.min(finishedSince, rate.joinsIn(UNDER_WAY_NS))
                && switch (passage.get()) {
                    case OPEN -> true;
                    case SLOW -> startedInStep < SLOW_JOINS_PER_STEP;
                    case SHUT, DIVERTED -> false;
                };
    }

    private final class Place {
        final Address from;
        final Join join;
        final long sinceNs;
        long startedNs;

        Place(Address from, Join join, long sinceNs) {
            this.from = from;
            this.join = join;
            this.sinceNs = sinceNs;
        }

        void start() {
            startedNs = env.nowNs();
            try {
                join.start(this::finish);
            } catch (RuntimeException bug) {
                finish(true);
                throw bug;
            }
        }

        private void finish(boolean wasGenuine) {
            if (underWay.remove(this)) {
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
