package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Voucher;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Who stands by for each of this server's listeners. They are dealt over the servers of the other machines, in proportion
 * to those servers' seats and {@linkplain Weight weights}, and dealt again as servers come and go. Every server does the same for its own, so whichever
 * machine is lost, each survivor inherits its share and no more.
 *
 * <p>A listener who needs a standby is given one at once. A busy server waits for each listener's next ping, which
 * spreads the handshakes over a few seconds: the audio of now comes before the cover for a second loss. Standbys that drain
 * together are replaced in the same way.
 *
 * <p>A method that returns a server has just made it the listener's standby, and the listener is to be told.
 */
public final class Standbys {
    /** Each standby that is named costs it a handshake, so a server that has just started is sent 2,000 a second. */
    private static final long EVEN_OUT_NS = Timing.SECOND / 2000;

    /** Seats are looked at in batches, so that pace is kept over this long. */
    private static final long ROUND_NS = 40 * EVEN_OUT_NS;

    /** A server that starts in a rush has the only free seats, and needs its first seconds to fill them. */
    private static final long WARM_NS = 3 * Timing.SECOND;

    /** A slow server takes at least this long to send a full house away. Each move costs the others two handshakes' work. */
    private static final long EMPTY_IN_NS = 8 * Timing.SECOND;

    /** Shares that differ by less are left alone, since listeners who come and go keep them a little apart. */
    static final double UNEVEN = 1.125;

    private static final int UNFIT = -1;

    private final Env env;
    private final Mesh mesh;
    private final Node self;
    private final Peers peers;
    private final RandomGenerator lots; // One is drawn for each ping, and the environment's generator is costly.

    /** A large server that replaced all of a lost standby's places at once would hold up its frames, and swamp the others. */
    private final Allowance replacements = new Allowance(Timing.SECOND / 8000, 64 * Timing.MS);

    private final Allowance moves;
    private final Counter sentAway;
    private final Map<String, Reservation> byServer = new LinkedHashMap<>();
    private final List<Reservation> ranked = new ArrayList<>();
    private List<Reservation> sound = List.of();
    private List<Reservation> candidates = List.of(); // those of them on other machines, if there are any
    private Predicate<String> isSuspect = _ -> false;
    private double leastShare; // that any of them would have had with one more listener, at the last step
    private long evenOutAtNs;
    private double candidatesSize;
    private boolean suspectsAll;
    private int draining;

    Standbys(Env env, Mesh mesh, Node self, Peers peers) {
        this.env = env;
        this.mesh = mesh;
        this.self = self;
        this.peers = peers;
        moves = new Allowance(EMPTY_IN_NS / Math.max(1, self.seats()), Timing.SECOND / 4);
        sentAway = env.counters().get("sent_away_total");
        lots = new SplittableRandom(env.random().nextLong());
    }

    /** Has the servers that pass this test count as lost, sooner than their links would show it. */
    public void setSuspects(Predicate<String> test) {
        isSuspect = test;
        peers.setSuspects(test);
    }

    /** Whether most of this server's listeners have a standby with the time to play to them. */
    public boolean haveTime() {
        int lead = 0;
        for (Reservation each : byServer.values()) {
            lead += !each.lost && peers.hasTime(each.server.name()) ? each.listeners : -each.listeners;
        }
        return lead > 0;
    }

    /** How many of the cell's servers are being drained, this one included. */
    public int draining() {
        return draining;
    }

    /** Whether any other server that stays has a free seat, and time. */
    public boolean haveSeats() {
        return sound.stream().anyMatch(each -> peers.seatsToSpare(each.server.name()) > 0);
    }

    /** Whether any other server that stays has a free seat, and is not too slow for it. */
    public boolean haveHealthySeats() {
        return sound.stream().anyMatch(each -> peers.healthySeats(each.server.name()) > 0);
    }

    /** Whether a listener would now move to a server that is busy, or that it must leave again. */
    public boolean shouldWait(Claim claim) {
        Reservation held = claim.standby;
        return held != null && !candidates.isEmpty() && (held.lost || !peers.hasTime(held.server.name()));
    }

    /** Takes a place for a listener whose standby can never change. Null if this server is alone. */
    public @Nullable Reservation reserve(long room) {
        Reservation best = best(room, "", _ -> true);
        if (best != null) {
            best.listeners++;
        }
        return best;
    }

    /** Whether a listener who was given this place, or none, for want of a better one would get that by joining again. */
    public boolean hasBetterThan(@Nullable Reservation held) {
        Reservation now = held == null ? null : byServer.get(held.server.name()); // another, after a new session
        return (now == null || !now.preferred)
                && !candidates.isEmpty()
                && peers.isLive(candidates.getFirst().server.name());
    }

    /** For a listener who has just joined. */
    public @Nullable Node assign(Claim claim, String avoid) {
        return name(claim, best(claim.seat().room(), avoid, _ -> true));
    }

    /** For a listener whose standby may have been lost, has turned slow, or was only the best that there was. */
    public @Nullable Node replace(Claim claim, long nowNs) {
        Reservation held = claim.standby;
        if (held != null && !held.lost) {
            return held.preferred && held.weight == Weight.FULL ? null : evenOut(claim, held, "", _ -> true, nowNs);
        }
        boolean canWait = peers.isBusy() || (held != null && held.drains && draining > 1);
        return canWait || !replacements.trySpend(nowNs) ? null : assign(claim, "");
    }

    /**
     * The server that a listener is to dial once it has used its standby. Nothing is reserved there, so it is drawn by
     * lot, in proportion to seats. Null if there is no third server.
     */
    public @Nullable Node spare(Claim claim, String avoid) {
        Reservation standby = claim.standby;
        if (standby == null || standby.lost || !avoid.isEmpty()) {
            return standby == null ? null : spare(claim.seat().room(), standby.server.name(), avoid);
        }
        if (standby.spares == null) {
            standby.spares = sparesBeside(standby.server.name(), "");
        }
        return draw(claim.seat().room(), standby.spares);
    }

    /** The same, for a listener that has this other server besides. */
    public @Nullable Node spare(long room, String other, String avoid) {
        return draw(room, sparesBeside(other, avoid));
    }

    private Lots sparesBeside(String other, String avoid) {
        Node known = mesh.catalog().node(other);
        return new Lots(bestRanked(each -> each.server.name().equals(other)
                ? UNFIT
                : rank(each, avoid, known == null || !each.server.machine().equals(known.machine()), true)));
    }

    private @Nullable Node draw(long room, Lots spares) {
        List<Reservation> wanted = ofRoom(room, spares.servers);
        return (wanted.size() < spares.servers.size() ? new Lots(wanted) : spares).draw(lots);
    }

    /** Lets a listener at this address dial another server with no probe. */
    public byte[] voucher(Node server, Address listener) {
        byte[] key = peers.voucherKey(server.name());
        return key == null ? Voucher.none() : Voucher.issue(key, listener);
    }

    /** For a listener who says which standby it has, and which server has failed it. Either name may be empty. */
    public @Nullable Node onPing(Claim claim, String has, String avoid, long nowNs) {
        return onPing(claim, has, avoid, _ -> true, nowNs);
    }

    /** The same for a listener who can dial only some of the servers. */
    public @Nullable Node onPing(Claim claim, String has, String avoid, Predicate<Node> canDial, long nowNs) {
        Reservation named = claim.standby;
        Reservation held = named != null && named.server.name().equals(has) ? named : byServer.get(has);
        if (held != null && !held.lost) {
            name(claim, held);
            return evenOut(claim, held, avoid, canDial, nowNs);
        }
        if (named != null && !named.lost && !named.server.name().equals(avoid)) {
            return named.server; // the word was lost
        }
        if (named != null && named.lost && has.isEmpty()) {
            claim.setStandby(null); // The listener has given it up, so it must be named again if it returns.
        }
        return name(claim, best(claim.seat().room(), avoid, canDial));
    }

    /** Whether a listener should now move to its standby, because this server is slow and that one has room. */
    public boolean trySendAway(Claim claim) {
        Reservation standby = claim.standby;
        boolean sends = peers.isOverweight()
                && standby != null
                && !standby.lost
                && peers.isBetterPlace(standby.server.name())
                && moves.trySpend(env.nowNs());
        sentAway.add(sends ? 1 : 0);
        return sends;
    }

    /**
     * Whether a listener should now move to its standby, to free this server's reserve for the next loss. The chance
     * is such that one ping from everybody in the cell fills the standby once.
     */
    public boolean shouldMove(Claim claim) {
        Reservation standby = claim.standby;
        return standby != null && !standby.lost && isChosen(peers.reliefFrom(standby.server), standby);
    }

    private boolean isChosen(double wanted, Reservation standby) {
        return wanted > 0 && lots.nextDouble() * standby.listeners * candidates.size() < wanted;
    }

    /** Looks at the other servers, and says whether one that stood by for somebody has just been lost. */
    public boolean step() {
        List<Link> links = mesh.links(Role.VOICE);
        suspectsAll = true;
        for (int i = 0; suspectsAll && i < links.size(); i++) {
            suspectsAll = !links.get(i).isUp() || isSuspect.test(links.get(i).node());
        }
        boolean anyLost = false;
        boolean changed = false;
        for (Iterator<Reservation> all = byServer.values().iterator(); all.hasNext(); ) {
            Reservation each = all.next();
            Node server = mesh.catalog().node(each.link.node());
            boolean forgotten = each.isForgotten(mesh);
            boolean lost = forgotten || !isFit(each.link, server);
            anyLost |= lost && !each.lost && each.listeners > 0;
            each.drains = !forgotten && isDraining(server) && isAlive(each.link);
            changed |= each.update(server, lost, peers);
            if (forgotten || (lost && each.listeners == 0)) {
                all.remove();
            }
        }
        draining = isDraining(mesh.catalog().node(self.name())) ? 1 : 0;
        for (Link link : links) {
            Node server = link.isDialed() ? mesh.catalog().node(link.node()) : null;
            draining += isDraining(server) && link.isUp() ? 1 : 0;
            if (server != null && !byServer.containsKey(link.node()) && isFit(link, server)) {
                Reservation fresh = new Reservation(link, server, env.nowNs());
                fresh.update(server, false, peers);
                byServer.put(link.node(), fresh);
                changed = true;
            }
        }
        if (changed) {
            listCandidates();
        }
        leastShare = Double.MAX_VALUE;
        for (int i = 0; i < sound.size(); i++) {
            leastShare = Math.min(leastShare, sound.get(i).shareWith(1));
        }
        return anyLost;
    }

    private void listCandidates() {
        sound = byServer.values().stream().filter(each -> !each.lost).toList();
        // A server that has just started reaches its peers before they report to it, and may be about to crash again.
        sound = prefer(sound, each -> each.live);
        candidates = prefer(sound, each -> !each.server.machine().equals(self.machine()));
        candidatesSize = sizeOf(candidates);
        for (Reservation each : byServer.values()) {
            each.preferred = false;
            each.spares = null;
        }
        candidates.forEach(each -> each.preferred = true);
    }

    /** How many of this server's listeners another stands by for. */
    int listenersOn(String server) {
        Reservation reservation = byServer.get(server);
        return reservation == null ? 0 : reservation.listeners;
    }

    private boolean isFit(Link link, @Nullable Node server) {
        return server != null && server.drainByMs() == 0 && isAlive(link);
    }

    /** If all others are suspected, and yet report that they serve, the trouble is here. Its listeners then need them most. */
    private boolean isAlive(Link link) {
        return link.isUp() && (!isSuspect.test(link.node()) || (suspectsAll && peers.hasMissedNoReport(link.node())));
    }

    private boolean isDraining(@Nullable Node server) {
        return server != null
                && server.drainByMs() != 0
                && server.drainByMs() > mesh.clock().nowMs();
    }

    private @Nullable Node evenOut(Claim claim, Reservation held, String avoid, Predicate<Node> canDial, long nowNs) {
        if (peers.isOverweight() && held.preferred && held.weight == Weight.FULL) {
            return null; // It is about to move there.
        } else if (held.preferred && !peers.isBusy() && held.shareWith(0) <= UNEVEN * leastShare) {
            return null; // The shares are even, as at nearly every ping.
        }
        Reservation best = nowNs < evenOutAtNs ? null : best(claim.seat().room(), avoid, canDial);
        if (best != null && held.preferred && peers.isBusy() && peers.seatsToSpare(best.server.name()) <= 0) {
            evenOutAtNs = nowNs + ROUND_NS;
            return null; // The handshake is the other's work, so a busy server may still name one that has time.
        }
        if (best == null || ((held.preferred || !best.preferred) && held.shareWith(0) <= UNEVEN * best.shareWith(1))) {
            return null;
        }
        // All servers turn to a new one at the same moment, so they share one server's pace.
        evenOutAtNs = Math.max(evenOutAtNs, nowNs - ROUND_NS) + EVEN_OUT_NS * candidates.size();
        return name(claim, best);
    }

    /** The least used of the room's servers. A small room has few, and goes past one that has its full share. */
    private @Nullable Reservation best(long room, String avoid, Predicate<Node> canDial) {
        double fullShare = peers.seats() / candidatesSize;
        long warmByNs = peers.isBusy() ? env.nowNs() - WARM_NS : Long.MAX_VALUE;
        List<Reservation> wanted = bestRanked(each -> canDial.test(each.server)
                ? rank(each, avoid, each.madeNs < warmByNs, each.shareWith(0) < fullShare)
                : UNFIT);
        return wanted.isEmpty()
                ? null
                : Collections.min(ofRoom(room, wanted), Comparator.comparingDouble(each -> each.shareWith(1)));
    }

    /** Each merit outweighs all that follow it. */
    private static int rank(Reservation each, String avoid, boolean merit, boolean leastMerit) {
        return (each.preferred ? 16 : 0)
                + (each.server.name().equals(avoid) ? 0 : 8)
                + (each.weight > 0 ? 4 : 0)
                + (merit ? 2 : 0)
                + (leastMerit ? 1 : 0);
    }

    /** The sound servers of the highest rank, in a list that is good until the next call. */
    private List<Reservation> bestRanked(ToIntFunction<Reservation> rankOf) {
        ranked.clear();
        int highest = UNFIT + 1;
        for (Reservation each : sound) {
            int rank = rankOf.applyAsInt(each);
            if (rank > highest) {
                highest = rank;
                ranked.clear();
            }
            if (rank == highest) {
                ranked.add(each);
            }
        }
        return ranked;
    }

    private List<Reservation> ofRoom(long room, List<Reservation> all) {
        int width = Placement.width(peers.listeners(room));
        return width < all.size()
                ? Placement.ranked(room, all, Reservation::server).subList(0, width)
                : all;
    }

    /** A lost standby stays on record until there is another, so that its listener's word for it is not believed. */
    private static @Nullable Node name(Claim claim, @Nullable Reservation standby) {
        if (standby == null) {
            return null;
        }
        claim.setStandby(standby);
        return standby.server;
    }

    private static double sizeOf(List<Reservation> servers) {
        double size = 0;
        for (Reservation each : servers) {
            size += each.size();
        }
        return size;
    }

    /** Those that pass a test, or all if none does. */
    private static List<Reservation> prefer(List<Reservation> all, Predicate<Reservation> test) {
        List<Reservation> passed = new ArrayList<>(all);
        passed.removeIf(test.negate());
        return passed.isEmpty() ? all : passed;
    }
}
