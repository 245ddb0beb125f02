package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The seats that one voice server holds, which it keeps its cell's directory told of.
 *
 * <p>The server picks a join's generation: the time at which the join began, in microseconds, or more if a receipt or the directory
 * shows a higher one. The directory keeps the highest. So committing twice is the same as once, and a join that its
 * client gave up on cannot, by landing late, unseat the attempt that followed it. Nor does it unseat any other: a join is
 * only a bid until it is {@linkplain #takeUp taken up}.
 */
public final class Roster {
    /** Outlasts the election of a new leader, and leaves a refused client time to try another cell. */
    private static final long JOIN_TIMEOUT_NS = 3 * Timing.SECOND;

    /** A server's first room has no feed until its subscription has been answered, which may cross an ocean. */
    private static final long FEED_GRACE_NS = 500 * Timing.MS;

    /** A join's time is known to the millisecond, and up to another is added to tell joins apart. */
    private static final long DATING_ERROR_US = 2000;

    /** The cluster's clock comes late by its way here, so within this much the host's own is the better. */
    private static final long CLOCK_TOLERANCE_MS = 500;

    private final Env env;
    private final ClusterClock clusterClock;
    private final Keyring keys;
    private final Catalog catalog;
    private final Outbox outbox;
    private final Peers peers;
    private final Standbys standbys;
    private final ClaimTable claims = new ClaimTable();
    private final SequencedMap<Claim, Long> committingSinceNs = new LinkedHashMap<>();
    private final SequencedMap<Claim, Long> leftAtNs = new LinkedHashMap<>();
    private List<Claim> toSign = new ArrayList<>();
    private Consumer<Seat.At> onUnheld = _ -> {};
    private int signing;
    private long fedUntilNs = Long.MAX_VALUE;

    public Roster(NodeContext context, Mesh mesh) {
        env = context.env();
        clusterClock = mesh.clock();
        keys = context.keys();
        catalog = mesh.catalog();
        peers = new Peers(context, mesh);
        standbys = new Standbys(env, mesh, context.self(), peers);
        outbox = new Outbox(env, mesh, new Outbox.Seats() {
            @Override
            public Iterable<Seat> all() {
                return claims.seats();
            }

            @Override
            public Seat.Stake stake(Seat seat) {
                return claims.stake(seat);
            }

            @Override
            public void onVerdict(Seat.Stake asked, long verdict) {
                settle(asked, verdict);
            }

            @Override
            public void onReplaced(Seat.At winner) {
                yieldTo(winner);
            }

            @Override
            public void onContested(Seat.At bid) {
                claims.on(bid.seat()).stream()
                        .filter(claim -> claim.state == Claim.State.HELD && claim.generation < bid.generation())
                        .forEach(claim -> claim.holder.onContested());
            }

            @Override
            public void onMoved(Seat.At moved) {
                claims.on(moved.seat()).stream()
                        .filter(claim -> claim.state == Claim.State.HELD && claim.generation == moved.generation())
                        .forEach(claim -> claim.holder.onMoved());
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

    /** Starts to commit a new assignment. The holder hears how that ended within 3 seconds. */
    public Claim join(long room, String participant, @Nullable Receipt shown, long begunNs, Claim.Holder holder) {
        Seat seat = new Seat(room, participant);
        long begun = clock() - (env.nowNs() - begunNs) / 1000;
        long generation = begun + env.random().nextInt(1000);
        long held = claims.highestGeneration(seat);
        // A claim that was made since this join began stands, here as at any other server.
        boolean overtaken = held > begun + DATING_ERROR_US && held <= clock() + DATING_ERROR_US;
        generation = overtaken ? generation : Math.max(generation, held + 1);
        // A receipt from the past, as nearly all are, changes nothing, and so is not worth its signature check.
        if (shown != null && shown.generation() >= generation && isGenuine(shown, seat)) {
            generation = shown.generation() + 1;
        }
        Claim claim =
                add(new Claim(seat, generation, isCanary(seat) ? Claim.State.SIGNING : Claim.State.COMMITTING, holder));
        claim.isBid = !isCanary(seat);
        if (isCanary(seat)) {
            toSign.add(claim);
        } else {
            committingSinceNs.put(claim, env.nowNs());
        }
        return claim;
    }

    /** The client of an acknowledged join has shown that it is there, so the participant's earlier sessions end. */
    public void takeUp(Claim claim) {
        if (claim.isBid && claim.state == Claim.State.HELD) {
            claim.isBid = false;
            outbox.changed(claim.seat(), true);
        }
    }

    /** Takes over an assignment that a ticket proves. It is good at once, and the directory is told when it can be. */
    public Claim resume(long room, String participant, long generation, Claim.Holder holder) {
        return moveIn(new Claim(new Seat(room, participant), generation, Claim.State.HELD, holder));
    }

    /** Has somebody listed to whom a standby plays. It takes none of this server's seats, and ends no other session. */
    public Claim cover(long room, String participant, long generation, Claim.Holder holder) {
        Claim claim = new Claim(new Seat(room, participant), generation, Claim.State.HELD, holder);
        claim.isBid = true;
        claim.takesSeat = false;
        return moveIn(claim);
    }

    /** Asks whether any server holds the seat of somebody to whom a standby plays. Only a no is answered. */
    public void checkCover(Seat.At covered) {
        if (!isCanary(covered.seat())) {
            outbox.onCover(covered);
        }
    }

    /** Says who hears that answer. */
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
                && now - committingSinceNs.firstEntry().getValue() >= JOIN_TIMEOUT_NS) {
            refuse(committingSinceNs.firstEntry().getKey(), Reason.UNAVAILABLE, "timeout");
        }
        releaseLeftBefore(now - DirectoryMessage.MAX_LAG_NS);
        if (!toSign.isEmpty()) {
            sign();
        }
        boolean feedAlive = now < fedUntilNs && catalog.version() > 0;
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
        vacate(claim);
        leftAtNs.put(claim, env.nowNs());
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

    /** Joins in different cells are ordered by this alone, unless the later shows a receipt. */
    private long clock() {
        long agreedMs = clusterClock.nowMs();
        long ms = Math.clamp(env.wallMs(), agreedMs - CLOCK_TOLERANCE_MS, agreedMs + CLOCK_TOLERANCE_MS);
        return Math.max(1, ms) * 1000;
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

    private void settle(Seat.Stake asked, long settled) {
        for (Claim claim : claims.on(asked.seat())) {
            if (claim.state != Claim.State.COMMITTING || claim.generation > asked.bid() || claim.generation < settled) {
                continue;
            }
            if (settled == DirectoryMessage.Committed.FULL) {
                refuse(claim, Reason.OVERLOADED, "directory_full");
            } else if (claim.generation < asked.bid()) {
                refuse(claim, Reason.UNAVAILABLE, "overtaken");
            } else {
                committingSinceNs.remove(claim);
                claim.isBid = claim.generation > settled;
                claim.state = Claim.State.SIGNING;
                toSign.add(claim);
            }
        }
        yieldTo(asked.seat().at(settled));
    }

    /** Ends the claims on a seat that are below a settled generation. */
    private void yieldTo(Seat.At winner) {
        for (Claim claim : claims.on(winner.seat())) {
            if (claim.generation >= winner.generation() || claim.state == Claim.State.RELEASED) {
                continue;
            }
            if (claim.state == Claim.State.LEFT) {
                release(claim);
            } else if (claim.state == Claim.State.HELD) {
                release(claim);
                env.counters().get("seats_replaced_total").increment();
                claim.holder.onReplaced();
            } else if (claim.state == Claim.State.COMMITTING && isFromAFasterClock(winner, claim)) {
                claim.generation = winner.generation() + 1;
                outbox.changed(claim.seat(), true);
            } else {
                refuse(claim, Reason.UNAVAILABLE, "overtaken"); // A client that is still there retries, and wins.
            }
        }
    }

    /** A generation that lies in our future is no sign that its join came after this one. */
    private boolean isFromAFasterClock(Seat.At winner, Claim claim) {
        return winner.generation() > clock() + 1000 && claims.highestGeneration(claim.seat()) < winner.generation();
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
                    claim.holder.onCommitted(receipts.get(i));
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
