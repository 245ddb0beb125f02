package com.stagecast.relay.media.door;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.roster.Peers;
import com.stagecast.relay.media.roster.Placement;
import com.stagecast.relay.protocol.door.Locate;
import com.stagecast.relay.protocol.door.Route;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells clients where to go, from what its voice server knows anyway. It asks nobody, keeps nothing for a client, and
 * does the same work however many rooms and listeners there are.
 */
public final class Door {
    /** Anybody can ask, and the thread has audio to send, so a door answers 50,000 a second at most. */
    private static final long COST_NS = Timing.SECOND / 50_000;

    private static final long BURST_NS = 200 * Timing.MS;

    /**
     * A door that takes a listener itself saves it a round trip. It does so 500 times a second at most, since in a stampede an even
     * spread is worth more than that.
     */
    private static final long KEEP_COST_NS = Timing.SECOND / 500;

    private static final long KEEP_BURST_NS = 20 * KEEP_COST_NS;

    /** Nearly every guess is a newcomer's, and costs a join. So many take a few hundredths of a core. */
    private static final long GUESS_COST_NS = Timing.SECOND / 100;

    private final Env env;
    private final Catalog catalog;
    private final String cell;
    private final Node self;
    private final Peers peers;
    private final LongPredicate isFull;
    private final DeadCells deadCells;
    private final TimeService time;
    private final RandomGenerator random; // Hints are no secret, and the environment's generator is costly.
    private final Arrivals fromOutside = new Arrivals();
    private final Arrivals toThisCell = new Arrivals();
    private final Writer out = new Writer();
    private final Allowance allowance = new Allowance(COST_NS, BURST_NS);
    private final Allowance keeping = new Allowance(KEEP_COST_NS, KEEP_BURST_NS);
    private final Allowance guesses = new Allowance(GUESS_COST_NS, Timing.SECOND / 2);
    private final Counter answered;
    private final Counter unanswered;
    private final Counter foundFull;
    private final Counter toldToWait;
    private @Nullable CellMap map;

    /** @param isFull whether a room has filled this cell's quota */
    public Door(NodeContext context, Mesh mesh, Peers peers, LongPredicate isFull) {
        this.isFull = isFull;
        env = context.env();
        catalog = mesh.catalog();
        cell = context.self().cell();
        self = context.self();
        this.peers = peers;
        deadCells = new DeadCells(env, mesh, Role.BRIDGE);
        time = new TimeService(context, mesh.wallClocks());
        random = new SplittableRandom(env.random().nextLong());
        answered = env.counters().get("locates_total");
        unanswered = env.counters().dropped("door_busy");
        foundFull = env.counters().get("locates_found_full_total");
        toldToWait = env.counters().get("locates_told_to_wait_total");
        mesh.feed().watch(change -> map = change.touchesNodes() ? null : map);
    }

    /**
     * Answers a {@code LOCATE} whose type and nonce have been read.
     *
     * @return null, or the kind of caller whose probe it is too. The server is to answer that, with the nonce as its session
     */
    public @Nullable Caller onLocate(Address from, long nonce, Reader in) {
        if (!allowance.trySpend(env.nowNs())) {
            unanswered.increment();
            return null;
        }
        Locate locate = Locate.read(in);
        // The answer states our version, and gives a reason that every version knows.
        Route route = locate == null ? new Route.Unknown(Reason.WRONG_SERVER) : route(locate, from);
        route.write(out, nonce);
        env.send(from, out.array(), out.length());
        answered.increment();
        if (locate == null || !locate.isProbe() || !namesItselfFirst(route, from)) {
            return null;
        }
        return hasTicket(locate) ? Caller.TICKET : Caller.TOKEN;
    }

    private boolean namesItselfFirst(Route route, Address client) {
        Node listed = catalog.node(self.name());
        return listed != null
                && route instanceof Route.Seats seats
                && seats.waitMs() == 0
                && seats.servers().indexOf(listed.addressFor(client, Role.VOICE)) == 0;
    }

    private boolean hasTicket(Locate locate) {
        return locate.purpose() == Locate.Purpose.RESUME && cell.equals(locate.preferredCell());
    }

    /** Answers a {@code TIME_QUERY} whose type and nonce have been read. */
    public void onTimeQuery(Address from, long nonce, Reader in) {
        if (allowance.trySpend(env.nowNs())) {
            time.onQuery(from, nonce, in);
        } else {
            unanswered.increment();
        }
    }

    /** The answer for a client of an edge, who can reach only some of the servers. */
    public Route routeAmong(Predicate<Node> canReach, Locate locate, Address client) {
        return route(locate, client, new CellMap(catalog, self.region(), canReach), all -> all.among(canReach));
    }

    private Route route(Locate locate, Address client) {
        return route(locate, client, map(), UnaryOperator.identity());
    }

    /** Addresses are in the client's family. */
    private Route route(Locate locate, Address client, CellMap cells, UnaryOperator<Placement> narrow) {
        Room room = catalog.room(locate.room());
        if (room == null) {
            return new Route.Unknown(catalog.whyNoRoom());
        }
        return locate.purpose() == Locate.Purpose.SPEAK
                ? new Route.Brokers(
                        broker(room, Lane.A, client), broker(room, Lane.B, client), doorsForASpeaker(room, client))
                : seats(room, locate, client, cells, narrow);
    }

    private Route.Seats seats(
            Room room, Locate locate, Address client, CellMap cells, UnaryOperator<Placement> narrow) {
        boolean referred = locate.step() == Locate.Step.REFERRED;
        List<Route.Referral> referrals = referred ? List.of() : refer(room, locate, client, cells);
        Cell own = catalog.cell(cell);
        if (own == null || !room.seatsIn(cell)) {
            return new Route.Seats(cell, Reason.WRONG_SERVER, List.of(), referrals);
        }
        if (own.drainByMs() != 0) {
            return new Route.Seats(cell, Reason.DRAINING, List.of(), referrals);
        }
        boolean hasTicket = hasTicket(locate);
        if (isFull.test(room.id()) && !hasTicket && !mayReplace(locate)) {
            return new Route.Seats(cell, Reason.OVERLOADED, List.of(), referrals);
        }
        boolean needsFreeSeat = locate.needsFreeSeat() && !hasTicket && !cell.equals(locate.receiptCell());
        Placement placement = narrow.apply(needsFreeSeat ? peers.freeSeats() : peers.placement(!hasTicket));

        // Clients ask all over the cell, so each that we see stands for one at every door. They are counted in halves,
        // since one that was referred asks two doors.
        long rush = (long) toThisCell.recent(room.id(), env.nowNs()) * placement.size() / 2;
        boolean isRightCell = referrals.isEmpty() || referrals.getFirst().cell().equals(cell);
        if (isRightCell) {
            toThisCell.add(room.id(), referred ? 1 : 2);
        }
        long listeners = Math.max(rush, peers.listeners(room.id()));
        boolean isDisplaced = locate.isDisplaced() || locate.purpose() == Locate.Purpose.RESUME;
        List<Node> picked = isDisplaced || !peers.keepsSeatsForDisplaced()
                ? placement.pick(room.id(), listeners, Route.MAX_SERVERS, random)
                : List.of();
        if (isDisplaced) {
            peers.onDisplaced(picked.isEmpty() && placement.size() > 0);
        }
        if (picked.isEmpty() && placement.size() > 0 && mayReplace(locate)) {
            // It needs no free seat if it replaces its own, which only the directory knows.
            picked = narrow.apply(peers.placement(false)).pick(room.id(), listeners, Route.MAX_SERVERS, random);
        }
        if (picked.isEmpty()) {
            Reason refusal = placement.size() > 0 ? Reason.OVERLOADED : Reason.UNAVAILABLE;
            foundFull.add(refusal == Reason.OVERLOADED ? 1 : 0);
            return new Route.Seats(cell, refusal, List.of(), referrals);
        }
        List<Node> welcoming = isDisplaced ? picked : peers.welcoming(picked, random);
        if (welcoming.isEmpty()) {
            toldToWait.increment();
            // A client that knows nothing of waits dials these, and is told the same by them.
            return new Route.Seats(cell, null, addresses(picked, client), referrals, peers.retryMs(picked, random));
        }
        Node keeper = locate.isProbe() && isRightCell ? placement.ifAmongBest(self.name(), room.id(), listeners) : null;
        List<Node> servers = keeper != null && mayKeep(keeper) ? startingWith(keeper, welcoming) : welcoming;
        return new Route.Seats(cell, null, addresses(servers, client), referrals);
    }

    private boolean mayReplace(Locate locate) {
        return cell.equals(locate.receiptCell())
                && (!locate.isGuess() || (!peers.keepsSeatsForDisplaced() && guesses.trySpend(env.nowNs())));
    }

    /** A URL may name only a few doors, which must not fill up before the other servers. */
    private boolean mayKeep(Node own) {
        return !peers.isFullerThanPeers()
                && !peers.welcoming(List.of(own), random).isEmpty()
                && keeping.trySpend(env.nowNs());
    }

    private static List<Node> startingWith(Node first, List<Node> servers) {
        return Stream.concat(
                        Stream.of(first),
                        servers.stream().filter(server -> !server.name().equals(first.name())))
                .limit(Route.MAX_SERVERS)
                .toList();
    }

    private static List<Address> addresses(List<Node> servers, Address client) {
        List<Address> addresses = new ArrayList<>(servers.size());
        servers.forEach(server -> addresses.add(server.addressFor(client, Role.VOICE)));
        return addresses;
    }

    /** A room stays in its first cell until this door sees it outgrow one server, here or at the threshold. */
    private List<Route.Referral> refer(Room room, Locate locate, Address client, CellMap cells) {
        int seen = Math.max(fromOutside.recent(room.id(), env.nowNs()), peers.listeners(room.id()));
        fromOutside.add(room.id(), 1);
        boolean scatter = seen >= Placement.LISTENERS_PER_SERVER || locate.step() == Locate.Step.AGAIN;
        return cells.refer(room, locate.preferredCell(), scatter, deadCells.names(), random, client);
    }

    /** The same for all of a room's speakers, and as many of each cell as of any other. */
    private List<Address> doorsForASpeaker(Room room, Address client) {
        List<Route.Referral> cells =
                map().refer(room, "", false, deadCells.names(), new SplittableRandom(room.id()), client);
        return cells.stream()
                .flatMap(each -> each.doors().stream().limit(Route.MAX_DOORS_FOR_A_SPEAKER / cells.size()))
                .toList();
    }

    private CellMap map() {
        if (map == null) {
            map = new CellMap(catalog, self.region());
        }
        return map;
    }

    private @Nullable Address broker(Room room, Lane lane, Address client) {
        Node broker = catalog.broker(room, lane);
        return broker == null ? null : broker.addressFor(client, Role.BROKER);
    }
}
