package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.DirectoryMessage.Ruling;
import com.stagecast.relay.core.directory.DirectoryMessage.Verdict;
import com.stagecast.relay.core.directory.Generations;
import com.stagecast.relay.core.directory.Hand;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The seats that one voice server holds, which it keeps its cell's directory told of.
 *
 * <p>The server picks a join's {@linkplain Generations generation}: for a new device from the time at which the join began, and
 * for one that rejoins from its receipt. So a join that its client gave up on cannot, by landing late, rank above the attempt that
 * followed it. No join ends another session until it is {@linkplain #takeUp taken up}.
 */
public final class Roster {
    /** A server's first room has no feed until its subscription has been answered, which may cross an ocean. */
    private static final long FEED_GRACE_NS = 500 * Timing.MS;

    /** A join's time is rounded to the millisecond, and so is the clock that it is counted back from. */
    private static final long DATING_ERROR_MS = 2;

    /** A standby may have been pinged this long after its seat. */
    private static final long KEPT_NS = 3 * Timing.SECOND;

    private final Env env;
    private final ClusterClock clusterClock;
    private final Keyring keys;
    private final Catalog catalog;
    private final Outbox outbox;
    private final NewDevices newDevices;
    private final Peers peers;
    private final Standbys standbys;
    private final ClaimTable claims = new ClaimTable();
    private final SequencedMap<Claim, Long> committingSinceNs = new LinkedHashMap<>();
    private final SequencedMap<Claim, Long> leftAtNs = new LinkedHashMap<>();
    /**
     * Seats of capped rooms that stay claimed after their listeners have gone. With no directory, those can then come back here. And a
     * standby that is out of touch has lapsed before the seat is given away.
     */
    private final SequencedMap<Claim, Long> keptSinceNs = new LinkedHashMap<>();

    private List<Claim> toSign = new ArrayList<>();
    private Consumer<Seat.At> onUnheld = _ -> {};
    private int signing;
    private boolean maySeatsBeLost;
    private long fedUntilNs = Long.MAX_VALUE;

    public Roster(NodeContext context, Mesh mesh) {
        env = context.env();
        clusterClock = mesh.clock();
        keys = context.keys();
        catalog = mesh.catalog();
        newDevices = new NewDevices(env.random(), catalog, context.self().cell());
        peers = new Peers(context, mesh);
        standbys = new Standbys(env, mesh, context.self(), peers);
        outbox = new Outbox(env, mesh, context.self().cell(), claims, new Outbox.Hearer() {
            @Override
            public List<Seat> joining() {
                return committingSinceNs.keySet().stream().map(Claim::seat).toList();
            }

            @Override
            public void onVerdict(Seat.Report report, Verdict verdict, boolean isEarly) {
                settle(report, verdict, isEarly);
            }

            @Override
            public void onReplaced(Seat.At winner) {
                yieldTo(winner);
            }

            @Override
            public void onContested(Seat.At join) {
                claims.on(join.seat()).stream()
                        .filter(claim -> claim.state == Claim.State.HELD && claim.generation < join.generation())
                        .forEach(claim -> claim.holder.onContested());
            }

            @Override
            public void onMoved(Seat.At moved) {
                claims.on(moved.seat()).stream()
                        .filter(claim -> claim.state == Claim.State.HELD && claim.generation == moved.generation())
                        .forEach(claim -> claim.holder.onMoved());
            }

            @Override
            public void onGivenAway(Seat.At lost) {
                claims.on(lost.seat()).stream()
                        .filter(claim -> claim.state == Claim.State.HELD && claim.generation <= lost.generation())
                        .forEach(claim -> claim.holder.onGivenAway());
            }

            @Override
            public void onUnheld(Seat.At covered) {
                onUnheld.accept(covered);
            }

            @Override
            public void onAllRecorded(long upToNs) {
                releaseLeftBefore(upToNs);
            }
        });
        mesh.on(Topic.DIRECTORY, (link, in) -> {
            if (link.role() == Role.DIRECTORY) {
                outbox.onMessage(link, DirectoryMessage.read(in));
            } else if (link.role() == Role.VOICE) {
                peers.onReport(link, in);
            }
        });
    }

    /**
     * Starts the join of a new device. The holder hears how that ended within 3 seconds.
     *
     * @param shown a receipt that it does not go on from, but must rank above
     */
    public Claim join(long room, String participant, @Nullable Receipt shown, long begunNs, Claim.Holder holder) {
        return join(room, participant, shown, 0, begunNs, holder);
    }

    /** The same, with the generation of a ticket that it has shown and must rank above too, or 0. */
    public Claim join(
            long room, String participant, @Nullable Receipt shown, long ticketed, long begunNs, Claim.Holder holder) {
        Seat seat = new Seat(room, participant);
        long begunMs = clockMs() - (env.nowNs() - begunNs) / Timing.MS;
        long generation = newDevices.joinedAt(begunMs);
        long held = claims.highestGeneration(seat);
        long heldSinceMs = Generations.firstJoinedMs(held);
        // A claim that was made since this join began stands, here as at any other server.
        boolean overtaken = heldSinceMs > begunMs + DATING_ERROR_MS && heldSinceMs <= clockMs() + DATING_ERROR_MS;
        if (!overtaken && !isOfLaterDevice(generation, held)) {
            generation = newDevices.after(held);
        }
        if (!isOfLaterDevice(generation, ticketed)) {
            generation = newDevices.after(ticketed);
        }
        // A receipt from the past, as nearly all are, changes nothing, and so is not worth its signature check.
        if (shown != null && !isOfLaterDevice(generation, shown.generation()) && isGenuine(shown, seat)) {
            generation = newDevices.after(shown.generation());
        }
        return begin(new Claim(seat, generation, Claim.Kind.FIRST_JOIN, Claim.State.COMMITTING, holder));
    }

    /**
     * The same for a device that goes on from its receipt. A receipt from the past is not checked: it only ranks its bearer lower
     * than a new device would be, and the directory goes by its own record in skipping the commit.
     *
     * @param generation the lowest that it may get, which is above the receipt's
     */
    public Claim rejoin(String participant, Receipt shown, long generation, long begunNs, Claim.Holder holder) {
        Seat seat = new Seat(shown.room(), participant);
        if (isInTheFuture(shown.generation()) && !isGenuine(shown, seat)) {
            return join(seat.room(), participant, null, begunNs, holder);
        }
        Claim claim = new Claim(seat, generation, Claim.Kind.REJOIN, Claim.State.COMMITTING, holder);
        claims.on(seat).forEach(other -> raiseAbove(claim, other.generation));
        return begin(claim);
    }

    /** The client of an acknowledged join has shown that it is there, so the participant's earlier sessions end. */
    public void takeUp(Claim claim) {
        if (claim.kind != Claim.Kind.SEATED && claim.state == Claim.State.HELD) {
            claim.kind = Claim.Kind.SEATED;
            outbox.onTakenUp(claim.seat());
        }
    }

    /** The directory is told when it has time. */
    public void setHand(Claim claim, Hand hand) {
        if (!claim.hand.equals(hand) && !isCanary(claim.seat())) {
            claim.hand = hand;
            outbox.onHand(claim.seat());
        }
    }

    /** Takes over an assignment that a ticket proves. It is good at once, and the directory is told when it can be. */
    public Claim resume(long room, String participant, long generation, Claim.Holder holder) {
        return moveIn(new Claim(new Seat(room, participant), generation, Claim.Kind.SEATED, Claim.State.HELD, holder));
    }

    /** Has somebody listed to whom a standby plays. It takes none of this server's seats, and ends no other session. */
    public Claim cover(long room, String participant, long generation, Claim.Holder holder) {
        Claim claim = new Claim(new Seat(room, participant), generation, Claim.Kind.COVERED, Claim.State.HELD, holder);
        claim.takesSeat = false;
        return moveIn(claim);
    }

    /** Asks whether any server holds the seat of somebody to whom a standby plays. Only a no is answered. */
    public void checkCover(Seat.At covered) {
        if (!isCanary(covered.seat())) {
            outbox.onCover(covered);
        }
    }

    /** Asks whether a seat of a capped room is still its listener's. Without a directory, it is only if this server claims it. */
    public void checkTicket(Seat seat, Consumer<Boolean> isHeld) {
        if (claims.on(seat).stream()
                .anyMatch(claim -> claim.state == Claim.State.HELD || claim.state == Claim.State.LEFT)) {
            isHeld.accept(true);
        } else {
            outbox.check(seat, isHeld);
        }
    }

    /** Whether a room has filled this cell's quota, and may have seats in another. */
    public boolean isFull(long room) {
        return outbox.isFull(room);
    }

    /**
     * Whether this server has lacked both its directory and its audio, and has yet to have its seats confirmed. It may have been taken
     * for dead, and those of capped rooms given away.
     */
    public boolean maySeatsBeLost() {
        return maySeatsBeLost;
    }

    /** Says who hears the answers to {@link #checkCover}. */
    public void setOnUnheld(Consumer<Seat.At> hearer) {
        onUnheld = hearer;
    }

    /** Whether the directory has had a leader lately, so that a join can expect to commit. */
    public boolean isAvailable() {
        return outbox.isAvailable();
    }

    /** How many joins are waiting for their receipts. */
    public int joining() {
        return committingSinceNs.size() + toSign.size() + signing;
    }

    /** A server without a feed is offered to nobody. */
    public void setFeedAlive(boolean alive) {
        fedUntilNs = alive ? Long.MAX_VALUE : Math.min(fedUntilNs, env.nowNs() + FEED_GRACE_NS);
    }

    /** Names the other servers of the players that can hear only two, so that no drain leaves them with neither. */
    public void setPartners(Set<String> servers) {
        outbox.setPartners(servers);
    }

    public Peers peers() {
        return peers;
    }

    public Standbys standbys() {
        return standbys;
    }

    /** Sends what is due, and returns when to call again. */
    public long onTick() {
        long now = env.nowNs();
        while (!committingSinceNs.isEmpty()
                && now - committingSinceNs.firstEntry().getValue() >= Budgets.COMMIT_WAIT_NS) {
            refuse(committingSinceNs.firstEntry().getKey(), Reason.UNAVAILABLE, "timeout");
        }
        releaseLeftBefore(now - DirectoryMessage.MAX_LAG_NS);
        while (!keptSinceNs.isEmpty()
                && isAvailable()
                && now - keptSinceNs.firstEntry().getValue() >= KEPT_NS) {
            leftAtNs.put(keptSinceNs.pollFirstEntry().getKey(), now);
        }
        if (!toSign.isEmpty()) {
            sign();
        }
        boolean feedAlive = now < fedUntilNs && catalog.version() > 0;
        maySeatsBeLost =
                (maySeatsBeLost || (!feedAlive && !outbox.isAvailable())) && claims.size() > 0 && !outbox.isCaughtUp();
        return Math.min(outbox.onTick(now, feedAlive), peers.onTick(now, feedAlive, outbox.isAvailable(), standbys));
    }

    /**
     * Gives up the seat of a listener who may have moved to another server. The claim stands until all that the others
     * have taken in by now is on record, so that the listener is never off the list in between.
     */
    public void leave(Claim claim) {
        if (claim.state != Claim.State.HELD || isCanary(claim.seat())) {
            release(claim);
            return;
        }
        claim.state = Claim.State.LEFT;
        String standby = claim.standbyName();
        vacate(claim);
        Room room = isAvailable() && (standby == null || peers.isLive(standby))
                ? null
                : catalog.room(claim.seat().room());
        if (room != null && room.isCapped()) {
            claims.on(claim.seat()).stream().filter(keptSinceNs::containsKey).forEach(this::release);
            keptSinceNs.put(claim, env.nowNs());
        } else {
            leftAtNs.put(claim, env.nowNs());
        }
    }

    /** Gives a seat up. Doing so again changes nothing. */
    public void release(Claim claim) {
        if (claim.state == Claim.State.RELEASED) {
            return;
        }
        claim.state = Claim.State.RELEASED;
        if (isCanary(claim.seat())) {
            claim.setStandby(null);
            return;
        }
        vacate(claim);
        committingSinceNs.remove(claim);
        leftAtNs.remove(claim);
        keptSinceNs.remove(claim);
        claims.remove(claim);
        outbox.changed(claim.seat(), true);
    }

    private void vacate(Claim claim) {
        claim.setStandby(null);
        peers.count(claim.seat().room(), claim.takesSeat ? -1 : 0);
        claim.takesSeat = false;
    }

    private void releaseLeftBefore(long beforeNs) {
        while (!leftAtNs.isEmpty() && leftAtNs.firstEntry().getValue() < beforeNs) {
            release(leftAtNs.firstEntry().getKey());
        }
    }

    private Claim begin(Claim claim) {
        if (isCanary(claim.seat())) {
            claim.kind = Claim.Kind.SEATED;
            claim.state = Claim.State.SIGNING;
            toSign.add(claim);
        } else {
            committingSinceNs.put(claim, env.nowNs());
        }
        return add(claim);
    }

    private Claim moveIn(Claim claim) {
        add(claim);
        if (!isCanary(claim.seat())) {
            outbox.onMovedIn(claim.seat());
        }
        return claim;
    }

    private Claim add(Claim claim) {
        Seat seat = claim.seat();
        if (!isCanary(seat)) {
            boolean wasClaimed = claims.highestGeneration(seat) != 0;
            claims.add(claim);
            peers.count(seat.room(), claim.takesSeat ? 1 : 0);
            outbox.changed(seat, wasClaimed);
        }
        return claim;
    }

    /** The directory never hears of a canary, so no count, list or event shows it. */
    private static boolean isCanary(Seat seat) {
        return seat.participant().equals(CanaryState.PARTICIPANT);
    }

    /** Devices in different cells are ordered by this alone. */
    private long clockMs() {
        return clusterClock.checkedWallMs();
    }

    private boolean isGenuine(Receipt receipt, Seat seat) {
        boolean genuine = receipt.room() == seat.room()
                && receipt.generation() < Receipt.GENERATION_LIMIT / 2
                && receipt.isFor(keys.identity().trust(), seat.participant());
        if (!genuine) {
            env.counters().dropped("bad_receipt").increment();
        }
        return genuine;
    }

    private void settle(Seat.Report report, Verdict verdict, boolean isEarly) {
        for (Claim claim : claims.on(report.seat())) {
            if (verdict.ruling() == Ruling.ADMITTED && claim.generation <= report.highest()) {
                claim.standing = Seat.Standing.ADMITTED;
            }
            if (claim.state == Claim.State.COMMITTING
                    && claim.generation <= report.joining()
                    && verdict.ruling() != Ruling.PENDING) {
                judge(claim, report, verdict, isEarly);
            }
        }
        yieldTo(report.seat().at(Math.max(report.seated(), verdict.seated())));
    }

    private void judge(Claim join, Seat.Report report, Verdict verdict, boolean isEarly) {
        boolean lacksSeat = join.needsEarlierSeat && !verdict.hasEarlierSeat();
        if (lacksSeat && isEarly) {
            outbox.askAgainWhenAllSeatsAreKnown(join.seat());
        } else if (lacksSeat) {
            refuse(join, Reason.OVERLOADED, "seat_lost");
        } else if (verdict.ruling() == Ruling.REFUSED) {
            Room room = catalog.room(join.seat().room());
            refuse(join, Reason.OVERLOADED, room != null && room.isCapped() ? "room_full" : "directory_full");
        } else if (join.generation < report.joining()) {
            refuse(join, Reason.UNAVAILABLE, "overtaken");
        } else if (raiseAbove(join, verdict.latest()) || raiseAbove(join, verdict.seated())) {
            outbox.changed(join.seat(), true);
        } else {
            committingSinceNs.remove(join);
            join.isOutranked = join.kind == Claim.Kind.REJOIN && join.generation < verdict.seated();
            join.state = Claim.State.SIGNING;
            toSign.add(join);
        }
    }

    /**
     * A rejoin goes above its own device's earlier sessions, and no other device's. A new device goes above one from our future,
     * since that is no sign of a join that came after this one, and above one that drew the same generation.
     */
    private boolean raiseAbove(Claim join, long other) {
        long before = join.generation;
        if (join.kind == Claim.Kind.REJOIN && other >= before && Generations.areOfOneDevice(before, other)) {
            join.generation = other + 1;
        } else if (join.kind == Claim.Kind.FIRST_JOIN
                && (other == before || (other > before && isInTheFuture(other)))) {
            join.generation = newDevices.after(other);
        }
        return join.generation != before;
    }

    /** Ends the claims on a seat that are below a settled generation. */
    private void yieldTo(Seat.At winner) {
        for (Claim claim : claims.on(winner.seat())) {
            if (claim.generation >= winner.generation() || claim.state == Claim.State.RELEASED || claim.isOutranked) {
                continue;
            }
            if (claim.state == Claim.State.LEFT) {
                release(claim);
            } else if (claim.state == Claim.State.HELD) {
                env.counters().get("seats_replaced_total").increment();
                claim.holder.onReplaced();
                release(claim);
            } else if (claim.state == Claim.State.COMMITTING && raiseAbove(claim, winner.generation())) {
                outbox.changed(claim.seat(), true);
            } else {
                refuse(claim, Reason.UNAVAILABLE, "overtaken"); // A client that is still there retries.
            }
        }
    }

    private boolean isInTheFuture(long generation) {
        return Generations.firstJoinedMs(generation) > clockMs();
    }

    private static boolean isOfLaterDevice(long generation, long other) {
        return generation > Generations.lastOfDevice(other);
    }

    private void refuse(Claim claim, Reason reason, String cause) {
        release(claim);
        env.counters().get("commits_failed_total:" + cause).increment();
        claim.holder.onRefused(reason);
    }

    private void sign() {
        List<Claim> batch = toSign;
        toSign = new ArrayList<>();
        signing += batch.size();
        List<Supplier<Receipt>> signers = batch.stream().map(this::signer).toList();
        env.offload(() -> signers.stream().map(Supplier::get).toList(), List.<Receipt>of(), receipts -> {
            signing -= batch.size();
            env.counters().get("commits_total").add(receipts.size());
            for (int i = 0; i < batch.size(); i++) {
                Claim claim = batch.get(i);
                if (claim.state == Claim.State.SIGNING && receipts.isEmpty()) {
                    refuse(claim, Reason.UNAVAILABLE, "signing");
                } else if (claim.state == Claim.State.SIGNING) {
                    claim.state = Claim.State.HELD;
                    if (claim.isOutranked) {
                        claim.holder.onOutranked(receipts.get(i));
                    } else {
                        claim.holder.onCommitted(receipts.get(i));
                    }
                }
            }
        });
    }

    private Supplier<Receipt> signer(Claim claim) {
        Seat seat = claim.seat();
        long generation = claim.generation;
        Receipt.Stamp stamp = claim.holder.stamp();
        return () -> Receipt.sign(keys.identity(), seat.room(), seat.participant(), generation, stamp);
    }
}
