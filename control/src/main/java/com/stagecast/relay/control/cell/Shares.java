package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.counts.ShareMessage;
import com.stagecast.relay.control.directory.Command;
import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.core.directory.DirectoryMessage.Ruling;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * This cell's shares of the rooms that have a {@code max_listeners}. It fills and refills a share without asking, asks the registry
 * when it needs more, and gives back empty seats when another cell needs them.
 */
final class Shares {
    private static final long ROUND_NS = 600 * Timing.MS;
    private static final long LEAST_ROUND_NS = 20 * Timing.MS;
    private static final int MOST_PARTS = 28;
    /** A server offers a pending claim again with each heartbeat, so one that has not come up for this long is gone. */
    private static final long WAITS_NS = 500 * Timing.MS;
    /** For this long, the word that a room is full also answers those who come after it. */
    private static final long FULL_FOR_NS = 250 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final long era;
    private final Committer committer;
    private final Seating seating;
    private final RecordedShares recorded;
    private final Long2IntMap seats = new Long2IntOpenHashMap();
    private final Map<Long, Waiting> movers = new HashMap<>();
    private final Map<Long, Waiting> newcomers = new HashMap<>();
    /** A room stays here until the registry has answered about it. */
    private final LongLinkedOpenHashSet toState = new LongLinkedOpenHashSet();

    private final Map<Long, ShareMessage.Need> asked = new HashMap<>();
    private final IntSet unansweredParts = new IntOpenHashSet();
    private long session;
    private long round;
    private boolean hasStatedAll;
    private boolean hasForfeited;
    private boolean mayOweSeats;
    private long askedNs;
    private long answeredNs;
    private long askAtNs;
    private long unansweredSinceNs = Long.MAX_VALUE;

    /** Those of one kind who wait for a seat in one room, and when each last asked. */
    private static final class Waiting {
        final Map<Seat, Long> askedNs = new HashMap<>();
        long refusedUntilNs;
        /** Whether that refusal rests on seats that may be empty. */
        boolean isInDoubt;
    }

    /** Who sits in this cell. */
    interface Seating {
        /** How many of a room's seats may be filled. */
        int taken(long room);

        /** How many surely are. */
        int seated(long room);

        /** How many of a room's seats the cell is to ask for, though nobody waits. */
        int wantedAnyway(long room);

        /** Puts out all but so many of those. */
        void keepOnly(long room, int listeners);
    }

    /** @param mayInherit whether the shares in the log are still this cell's */
    Shares(Env env, Mesh mesh, Directory directory, Committer committer, Seating seating, boolean mayInherit) {
        this.env = env;
        this.mesh = mesh;
        this.committer = committer;
        this.seating = seating;
        era = directory.era();
        answeredNs = env.nowNs();
        mayOweSeats = !mayInherit;
        recorded = new RecordedShares(directory, committer, seats, this::state);
        seats.putAll(directory.shares());
        if (!mayInherit) {
            forfeit();
        }
    }

    /** Whether the share has a seat beside those of so many others. A mover, who may have one in another cell, goes before newcomers. */
    Ruling request(Seat.Report report, int others, boolean isMover) {
        Seat seat = report.seat();
        long room = seat.room();
        stopWaiting(seat);
        if (others + (isMover ? 0 : count(movers, room)) < seats.get(room)) {
            return Ruling.ADMITTED;
        }
        Waiting waiting = (isMover ? movers : newcomers).computeIfAbsent(room, _ -> new Waiting());
        if (env.nowNs() < waiting.refusedUntilNs && !(report.hears() && waiting.isInDoubt)) {
            return Ruling.REFUSED;
        }
        if (!report.hears()) { // or it is listed, and so counted already
            waiting.askedNs.put(seat, env.nowNs());
        }
        state(room);
        return Ruling.PENDING;
    }

    int of(long room) {
        return seats.get(room);
    }

    /** Has the registry told of a room in which a seat is taken without its leave. */
    void state(long room) {
        seats.putIfAbsent(room, 0);
        toState.add(room);
        if (unansweredParts.isEmpty()) {
            askAtNs = askedNs + LEAST_ROUND_NS;
        }
    }

    void stopWaiting(Seat seat) {
        for (Map<Long, Waiting> kind : List.of(movers, newcomers)) {
            Waiting waiting = kind.get(seat.room());
            if (waiting != null) {
                waiting.askedNs.remove(seat);
            }
        }
    }

    /** For how long the registry has owed an answer. */
    long unansweredNs() {
        return env.nowNs() - Math.min(env.nowNs(), unansweredSinceNs);
    }

    long sinceAnswerNs() {
        return env.nowNs() - answeredNs;
    }

    /** Whether the room's share has had a seat for everybody who sits here, ever since the registry last spoke of it. */
    boolean isKnown(long room) {
        return recorded.has(room);
    }

    /** The registry may have taken this cell for dead or empty, and given its shares to others. */
    void forfeit() {
        seats.replaceAll((_, _) -> 0);
        recorded.forget();
        hasForfeited = true;
    }

    void onRound() {
        for (Map<Long, Waiting> kind : List.of(movers, newcomers)) {
            kind.values().removeIf(waiting -> {
                waiting.askedNs.values().removeIf(atNs -> env.nowNs() - atNs > WAITS_NS);
                return waiting.askedNs.isEmpty() && env.nowNs() >= waiting.refusedUntilNs;
            });
        }
    }

    void forgetEndedRooms() {
        seats.keySet().removeIf((long room) -> mesh.catalog().hasEnded(room));
    }

    /** Returns whether somebody who waits can now be answered. */
    boolean onMessage(ShareMessage message) {
        switch (message) {
            case ShareMessage.Opened opened
            when opened.round() == round ->
                // A leader that has been replaced would give back the seats that its successor has filled.
                committer.submitAtOnce(new Command.Read(), stillLeads -> {
                    if (stillLeads && session != opened.session()) {
                        begin(opened.session());
                    }
                });
            case ShareMessage.Recall(List<Long> rooms) when session != 0 -> rooms.forEach(this::giveBack);
            case ShareMessage.Answer answer
            when answer.session() == session && answer.round() == round && unansweredParts.remove(answer.part()) -> {
                return onAnswer(answer);
            }
            default -> {}
        }
        return false;
    }

    /**
     * Returns when to call again.
     *
     * @param knowsItsSeats until then the registry is told nothing, unless the last leader's shares bound them
     */
    long onTick(boolean knowsItsSeats) {
        recorded.onTick();
        if (!knowsItsSeats && hasForfeited) {
            return Long.MAX_VALUE;
        }
        if (env.nowNs() >= askAtNs) {
            ask();
        }
        return askAtNs;
    }

    private void begin(long newSession) {
        session = newSession;
        toState.addAll(seats.keySet());
        hasStatedAll = toState.isEmpty();
        askAtNs = 0;
    }

    private void giveBack(long room) {
        seats.put(room, Math.min(seats.get(room), need(room).wants()));
        if (seats.get(room) < recorded.most(room)) {
            recorded.onChanged(room); // It is stated once that is committed.
        } else {
            state(room);
        }
    }

    private void ask() {
        round++;
        askedNs = env.nowNs();
        askAtNs = askedNs + ROUND_NS;
        unansweredSinceNs = Math.min(unansweredSinceNs, askedNs);
        if (sinceAnswerNs() >= ShareMessage.DEAD_AFTER_NS) {
            mayOweSeats = true;
            toState.addAll(seats.keySet());
        }
        List<ShareMessage.Need> needs = toState.longStream()
                .limit(MOST_PARTS * ShareMessage.MAX_ROOMS)
                .mapToObj(this::need)
                .toList();
        asked.clear();
        needs.forEach(need -> asked.put(need.room(), need));
        unansweredParts.clear();
        for (int from = 0; from == 0 || from < needs.size(); from += ShareMessage.MAX_ROOMS) {
            List<ShareMessage.Need> part = needs.subList(from, Math.min(needs.size(), from + ShareMessage.MAX_ROOMS));
            Writer out = new ShareMessage.Ask(era, session, round, from, hasStatedAll, mayOweSeats, part).write();
            mesh.links(Role.REGISTRY).forEach(member -> member.send(out));
            unansweredParts.add(from);
        }
    }

    private boolean onAnswer(ShareMessage.Answer answer) {
        unansweredSinceNs = Long.MAX_VALUE;
        answeredNs = env.nowNs();
        boolean hasNews = false;
        for (ShareMessage.Share share : answer.shares()) {
            ShareMessage.Need stated = asked.get(share.room());
            hasNews |= stated != null && take(share, stated);
        }
        if (mayOweSeats && toState.isEmpty()) {
            mayOweSeats = seats.keySet().longStream().anyMatch(room -> seating.seated(room) > of(room));
        }
        if (unansweredParts.isEmpty() && (!hasStatedAll || !toState.isEmpty())) {
            hasStatedAll |= asked.size() < MOST_PARTS * ShareMessage.MAX_ROOMS;
            askAtNs = askedNs + LEAST_ROUND_NS;
        }
        return hasNews;
    }

    private boolean take(ShareMessage.Share share, ShareMessage.Need stated) {
        long room = share.room();
        boolean isAwaited = count(movers, room) + count(newcomers, room) > 0;
        toState.remove(room);
        if (need(room).holds() != stated.holds()) {
            toState.add(room);
        }
        if (share.isFull()) {
            refuse(newcomers, share);
            if (share.seats() < stated.withMovers()) {
                refuse(movers, share);
            }
        }
        if (share.surplus() > 0) {
            seating.keepOnly(room, stated.seated() - share.surplus());
        }
        boolean hasGrown = seats.put(room, share.seats()) < share.seats();
        if (!share.isInDoubt() || recorded.has(room)) {
            recorded.onChanged(room);
        }
        return (hasGrown || share.isFull()) && isAwaited;
    }

    private void refuse(Map<Long, Waiting> kind, ShareMessage.Share share) {
        Waiting waiting = kind.computeIfAbsent(share.room(), _ -> new Waiting());
        waiting.refusedUntilNs = env.nowNs() + FULL_FOR_NS;
        waiting.isInDoubt = share.isInDoubt() && !isKnown(share.room());
    }

    private ShareMessage.Need need(long room) {
        int filled = seating.taken(room);
        int withMovers = filled + count(movers, room);
        return new ShareMessage.Need(
                room,
                seats.get(room),
                Math.max(filled, Math.max(seats.get(room), recorded.most(room))),
                Math.max(withMovers + count(newcomers, room), seating.wantedAnyway(room)),
                withMovers,
                seating.seated(room));
    }

    private static int count(Map<Long, Waiting> kind, long room) {
        Waiting waiting = kind.get(room);
        return waiting == null ? 0 : waiting.askedNs.size();
    }
}
