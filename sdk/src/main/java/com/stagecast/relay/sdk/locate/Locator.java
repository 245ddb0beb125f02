package com.stagecast.relay.sdk.locate;

import com.stagecast.relay.protocol.door.Locate;
import com.stagecast.relay.protocol.door.Route;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.time.Jitter;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Steering;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.Relay;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the way into a room, for the listener or speaker that embeds it. It asks a door which cells to try, and then a
 * door of the best cell which of its servers have a seat. A search goes on, with growing and scattered pauses, until it
 * finds something or is stopped. No single door is believed when it says no, and each attempt starts at another.
 */
public final class Locator {
    private static final long SAME_DOOR_AFTER_NS = 350 * Timing.MS;

    /** A round grows by one part in this many of the silence so far. */
    private static final int SLOWING = 50;

    /** A silence that outlasts a rush is more likely the client's own link, so from then on rounds grow far more slowly. */
    private static final long RUSH_NS = 3 * Timing.SECOND;

    private static final int SLOWING_AFTER_RUSH = 100;

    /** Short enough to be in within a second of a link's return. */
    private static final long LONGEST_DOOR_ROUND_NS = 500 * Timing.MS;

    /** For this long, another door may know better than one that refuses, and silence is no news. */
    public static final long VERDICT_AFTER_NS = 900 * Timing.MS;

    private static final long SHORTEST_ROUND_NS = 60 * Timing.MS;
    private static final long LONGEST_ROUND_NS = 400 * Timing.MS;
    private static final double GOLDEN_SECTION = 0.382;
    private static final int ROUNDS_AT_CELLS = 4;
    private static final int LEARNED_PER_CELL = 2;
    private static final long FIRST_PAUSE_NS = 200 * Timing.MS;
    private static final long LONGEST_PAUSE_NS = 2 * Timing.SECOND;
    private static final long AVOID_FOR_NS = 15 * Timing.SECOND;

    public final Guesses guesses = new Guesses();

    private final Env env;
    private final Relay relay;
    private final String room;
    private final Events events;
    private List<Address> learnedDoors = List.of();
    private List<Address> doors;
    private int doorStride;
    private int nextDoor;
    private String avoidedCell = "";
    private long avoidUntilNs;

    private Locate.@Nullable Purpose purpose;
    private String preferredCell = "";
    private long startedNs;
    private boolean hasFailed;
    private long leastRoundNs;
    private long answerNs;
    private boolean probes;
    private boolean isDisplaced;
    private String receiptCell = "";
    private boolean needsFreeSeat;
    private boolean racesCells;
    private @Nullable Address firstDoor;
    private @Nullable Address lastDoor;
    private @Nullable Attempt attempt;
    private @Nullable Offer offer;
    private long dueNs = Long.MAX_VALUE;

    /** What a search finds. It has ended by the time that it reports servers or brokers. */
    public interface Events {
        /** Voice servers of one cell that had a seat a moment ago, best first. */
        default void onServers(String cell, List<Address> servers) {}

        /** The room's brokers. One is null while its lane has none. */
        default void onBrokers(@Nullable Address laneA, @Nullable Address laneB) {}

        /** Nothing has been found yet, and the search goes on. The reason is null if no door answered at all. */
        default void onDelayed(@Nullable Reason reason) {}
    }

    /**
     * A door has named itself as the best server, so it has answered the question as a probe too.
     *
     * @param datagram its offer, read up to the version, or null if that is still on its way
     */
    public record Offer(
            Address server, Dialer.Probed probed, @Nullable Reader datagram) {}

    private static final class Attempt {
        final long nonce;
        final long startedNs;
        final Map<Address, Long> askedNs = new HashMap<>();
        final Map<Address, Reader> offers = new HashMap<>();
        boolean isProbe;
        boolean suspectsCell; // the listener's own, which has then had its first round
        long verdictNs;
        long roundNs;
        int rounds;

        @Nullable
        Reason refusal;

        @Nullable
        Shortlist shortlist;

        Attempt(long nonce, long startedNs) {
            this.nonce = nonce;
            this.startedNs = startedNs;
        }
    }

    public Locator(Env env, Relay relay, String room, Events events) {
        this.env = env;
        this.relay = relay;
        this.room = room;
        this.events = events;
        doors = relay.doors();
        startAtAnyDoor();
    }

    private void startAtAnyDoor() {
        nextDoor = env.random().nextInt(doors.size());
        doorStride = strideThrough(doors.size());
    }

    /** The silence of the old doors says nothing of the new ones, so a search that has had no answer starts afresh. */
    @SuppressWarnings("ReferenceEquality") // it runs at every tick, and a relay keeps its list until that changes
    private void followDoors() {
        List<Address> present = relay.doors();
        if (present == doors) {
            return;
        }
        boolean allNew = Collections.disjoint(present, doors);
        doors = present;
        startAtAnyDoor();
        if (allNew && purpose != null && (attempt == null || attempt.shortlist == null)) {
            start(purpose, preferredCell);
        }
    }

    /** Neighbours in a list fail together, as a cell or a rack. This stride visits every door, each far from the last. */
    private static int strideThrough(int doors) {
        int stride = Math.max(1, (int) Math.round(doors * GOLDEN_SECTION));
        while (!BigInteger.valueOf(stride).gcd(BigInteger.valueOf(doors)).equals(BigInteger.ONE)) {
            stride++;
        }
        return stride;
    }

    /** Pauses grow with a search's length and not with its failures, so they add a quarter at most to a short wait. */
    public static long longestPauseNs(long firstNs, long searchedNs) {
        return Math.min(LONGEST_PAUSE_NS, Math.max(firstNs, searchedNs / 4));
    }

    /** Looks for a seat: in the preferred cell, unless that is empty or has none. */
    public void findServers(String preferredCell) {
        start(Locate.Purpose.JOIN, preferredCell);
    }

    /** The same, for a listener whom the last servers would not have. Its room may have outgrown its first cell. */
    public void findOtherServers(String preferredCell) {
        findServers(preferredCell);
        hasFailed = true;
    }

    /** Looks for a server that takes a cell's ticket, even with its directory down. Failing that, for any other. */
    public void findServersForTicket(String cell) {
        start(Locate.Purpose.RESUME, cell);
    }

    public void findBrokers() {
        start(Locate.Purpose.SPEAK, "");
    }

    /** Sets whether a search's questions are probes too, and twice as long, until one goes unanswered. */
    public void setProbing(boolean isProbing) {
        probes = isProbing;
    }

    /** Sets whether the doors are told that the listener has lost a seat. */
    public void setDisplaced(boolean displaced) {
        isDisplaced = displaced;
    }

    /** See {@link Locate#needsFreeSeat}. */
    public void setNeedsFreeSeat(boolean needs) {
        needsFreeSeat = needs;
    }

    /** See {@link Locate#receiptCell}. */
    public void setReceiptCell(String cell) {
        receiptCell = cell;
    }

    /**
     * If the next door that is asked is silent, one door of every known cell is asked at once. So a lost region costs one
     * round, and the nearest of the others answers first.
     */
    public void raceCellsOnce() {
        racesCells = true;
    }

    /** Takes the doors that an earlier client knew, and one to ask before any other. */
    public void recall(List<Address> knownDoors, @Nullable Address first) {
        learnedDoors = knownDoors;
        firstDoor = first;
    }

    /** The door that named the servers which were found last. */
    public @Nullable Address lastDoor() {
        return lastDoor;
    }

    /** The doors that the last answer named. */
    public List<Address> learnedDoors() {
        return learnedDoors;
    }

    /** Goes with the servers that were found last. */
    public @Nullable Offer offer() {
        return offer;
    }

    /** How long to wait for one node before turning to others as well, if the last answer took this long. */
    public static long shortWaitNs(long answerNs) {
        return Math.min(LONGEST_ROUND_NS, SHORTEST_ROUND_NS + answerNs * 3 / 2);
    }

    /** For a while, tries this cell last, whatever it says of itself. */
    public void avoid(String cell) {
        avoidedCell = cell;
        avoidUntilNs = env.nowNs() + AVOID_FOR_NS;
    }

    /** Waits this long for each door; 0 goes back to the usual pace. */
    public void slowDown(long roundNs) {
        leastRoundNs = roundNs;
    }

    /** How long the door that answered last took, from the last time that it was asked. */
    public long answerNs() {
        return answerNs;
    }

    /** The doors that answers have named, which are of every cell that the room may use, and one of the URL's. */
    public List<Address> someDoors() {
        return Stream.concat(learnedDoors.stream(), Stream.of(doors.get(nextDoor)))
                .distinct()
                .collect(Collectors.toList());
    }

    public boolean isSearching() {
        return purpose != null;
    }

    public void stop() {
        purpose = null;
        racesCells = false;
        attempt = null;
        dueNs = Long.MAX_VALUE;
    }

    /** Takes a datagram whose type and nonce have been read, and ignores any that is not for the current attempt. */
    public void onDatagram(Address from, int type, long nonce, Reader in) {
        Attempt current = attempt;
        if (current == null || nonce != current.nonce) {
            return;
        } else if (type == Datagram.ROUTE) {
            onRoute(current, from, Route.read(in));
        } else if (type == Datagram.OFFER && current.askedNs.containsKey(from)) {
            current.offers.put(from, new Reader(in.raw(in.remaining())));
        }
    }

    private void onRoute(Attempt current, Address from, Route route) {
        if (route instanceof Route.Unknown unknown) {
            current.refusal = current.refusal == Reason.NO_SUCH_ROOM ? current.refusal : unknown.reason();
        } else if (route instanceof Route.Seats seats && purpose != Locate.Purpose.SPEAK) {
            answerNs = env.nowNs() - current.askedNs.getOrDefault(from, current.startedNs);
            onSeats(current, from, seats);
        } else if (route instanceof Route.Brokers brokers && purpose == Locate.Purpose.SPEAK) {
            learnedDoors = brokers.doors().isEmpty() ? learnedDoors : brokers.doors();
            stop();
            events.onBrokers(brokers.laneA(), brokers.laneB());
        }
    }

    /** Sends what is due, and returns when to call again. */
    public long onTick() {
        followDoors();
        if (dueNs != Long.MAX_VALUE && env.nowNs() >= dueNs) {
            if (attempt == null) {
                attempt = new Attempt(Steering.clientId(env.random()), env.nowNs());
                attempt.verdictNs = verdictNs(env.nowNs());
                attempt.isProbe = probes && !hasFailed;
                attempt.suspectsCell = racesCells && purpose == Locate.Purpose.RESUME;
            }
            nextRound(attempt);
        }
        return dueNs;
    }

    private void start(Locate.Purpose newPurpose, String cell) {
        purpose = newPurpose;
        preferredCell = cell;
        // A guess in vain only interrupts a search, whose pauses must go on growing.
        startedNs = guesses.takeRefusal() ? startedNs : env.nowNs();
        hasFailed = false;
        attempt = null;
        dueNs = env.nowNs();
    }

    private void nextRound(Attempt current) {
        Shortlist shortlist = current.shortlist;
        if (shortlist == null) {
            askADoor(current);
        } else if (current.rounds++ == ROUNDS_AT_CELLS) {
            fail(shortlist.refusal());
        } else {
            dueNs = env.nowNs() + Math.max(current.roundNs, leastRoundNs);
            shortlist.nextRound();
            advance(current, shortlist);
        }
    }

    /**
     * Silence may be a swamped door, which more questions at once would hurt, or a burst of loss, which only further
     * questions outlast. So they go one at a time and without a pause, and a late answer to any of them counts.
     */
    private void askADoor(Attempt current) {
        long nowNs = env.nowNs();
        boolean isOverdue = nowNs >= current.verdictNs;
        if (isOverdue && current.refusal != null) {
            fail(current.refusal);
            return;
        }
        current.isProbe &= current.rounds == 0; // after a silence, the link or the doors may be short of room
        for (Address door : nextDoors(current)) {
            ask(current, door, hasFailed ? Locate.Step.AGAIN : Locate.Step.FIRST);
        }
        long roundNs =
                Math.max(Budgets.DOOR_ROUND_NS, SAME_DOOR_AFTER_NS / Math.max(doors.size(), learnedDoors.size()));
        roundNs = slowedNs(roundNs, nowNs - current.startedNs);
        dueNs = nowNs + Math.max(roundNs + Math.floorMod(current.nonce, roundNs / 4), leastRoundNs);
        if (isOverdue) {
            current.verdictNs = verdictNs(nowNs);
            hasFailed = true;
            events.onDelayed(null);
        }
    }

    private static long slowedNs(long roundNs, long silenceNs) {
        long inRushNs = roundNs + Math.min(silenceNs, RUSH_NS) / SLOWING;
        return Math.min(LONGEST_DOOR_ROUND_NS, Math.max(inRushNs, silenceNs / SLOWING_AFTER_RUSH));
    }

    /** Doors that earlier answers named take turns with the URL's, in case those are gone. */
    private List<Address> nextDoors(Attempt current) {
        Address first = firstDoor;
        firstDoor = null;
        boolean learned = current.rounds++ % 2 == 1 && !learnedDoors.isEmpty();
        if (first != null) {
            return List.of(first);
        } else if (!learned) {
            nextDoor = (nextDoor + doorStride) % doors.size();
            return List.of(doors.get(nextDoor));
        } else if (!racesCells) {
            return List.of(learnedDoors.get(env.random().nextInt(learnedDoors.size())));
        }
        racesCells = false;
        List<Address> oneOfEach = new ArrayList<>();
        for (int i = 0; i < learnedDoors.size(); i += LEARNED_PER_CELL) {
            oneOfEach.add(learnedDoors.get(i));
        }
        return oneOfEach;
    }

    private long verdictNs(long nowNs) {
        return nowNs + Math.max(VERDICT_AFTER_NS, ROUNDS_AT_CELLS * leastRoundNs);
    }

    private void onSeats(Attempt current, Address door, Route.Seats seats) {
        if (current.shortlist == null) {
            long now = env.nowNs();
            current.shortlist = new Shortlist(avoidedLast(seats.referrals()));
            if (current.suspectsCell) {
                current.shortlist.nextRound();
            }
            current.rounds = 1;
            current.roundNs = shortWaitNs(answerNs);
            dueNs = now + Math.max(current.roundNs, leastRoundNs);
            learnedDoors = seats.referrals().stream()
                    .flatMap(referral -> referral.doors().stream().limit(LEARNED_PER_CELL))
                    .collect(Collectors.toList());
        }
        current.shortlist.onAnswer(door, seats);
        advance(current, current.shortlist);
    }

    private void advance(Attempt current, Shortlist shortlist) {
        Route.Seats choice = shortlist.choice();
        if (choice != null && choice.waitMs() > 0) {
            long waitNs = choice.waitMs() * Timing.MS;
            pause(waitNs + Jitter.below(env, waitNs / 4), Reason.OVERLOADED);
        } else if (choice != null) {
            stop();
            lastDoor = shortlist.doorOf(choice);
            offer = offerFor(current, shortlist, choice);
            events.onServers(choice.cell(), choice.servers());
        } else if (shortlist.allRefused()) {
            guesses.onAllFull(shortlist.fullCells());
            fail(shortlist.refusal());
        } else {
            shortlist.ask(door -> ask(current, door, Locate.Step.REFERRED));
        }
    }

    private static @Nullable Offer offerFor(Attempt current, Shortlist shortlist, Route.Seats choice) {
        Address best = choice.servers().get(0);
        Long askedNs = current.askedNs.get(best);
        return current.isProbe && askedNs != null && best.equals(shortlist.doorOf(choice))
                ? new Offer(best, new Dialer.Probed(current.nonce, askedNs), current.offers.get(best))
                : null;
    }

    private List<Route.Referral> avoidedLast(List<Route.Referral> referrals) {
        List<Route.Referral> ordered = new ArrayList<>(referrals);
        if (env.nowNs() < avoidUntilNs) {
            ordered.sort((a, b) ->
                    Boolean.compare(a.cell().equals(avoidedCell), b.cell().equals(avoidedCell)));
        }
        return ordered;
    }

    private void fail(Reason reason) {
        long searchedNs = env.nowNs() - startedNs;
        // The deserted seats that it is not offered come free within a lease.
        boolean isSoon = needsFreeSeat && reason == Reason.OVERLOADED && searchedNs < Request.LEASE_MS * Timing.MS;
        long pauseNs = longestPauseNs(FIRST_PAUSE_NS, isSoon ? searchedNs / 2 : searchedNs);
        pause(pauseNs / 2 + Jitter.below(env, pauseNs / 2), reason);
    }

    private void pause(long forNs, Reason reason) {
        hasFailed = true;
        attempt = null;
        dueNs = env.nowNs() + forNs;
        events.onDelayed(reason);
    }

    private void ask(Attempt current, Address door, Locate.Step step) {
        if (purpose != null) {
            boolean isGuess = !guesses.cell().isEmpty();
            Writer out = new Locate(
                            purpose,
                            step,
                            room,
                            preferredCell,
                            current.isProbe,
                            isDisplaced,
                            isGuess ? guesses.cell() : receiptCell,
                            isGuess,
                            needsFreeSeat)
                    .write(new Writer(), current.nonce);
            current.askedNs.put(door, env.nowNs());
            env.send(door, out.array(), out.length());
        }
    }
}
