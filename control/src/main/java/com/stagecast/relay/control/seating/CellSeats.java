package com.stagecast.relay.control.seating;

import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.core.directory.DirectoryMessage.Verdict;
import com.stagecast.relay.core.directory.Seat;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the voice servers of a cell have told its leader of their seats. A seat is listed while it has a claim.
 *
 * <p>One rule decides between a participant's sessions: a claim ends when a higher generation is seated in the cell. It needs no
 * history, so a new leader comes to the same result from the servers' reports alone. A join that is not taken up ends nothing.
 */
public final class CellSeats {
    private final Directory directory;
    private final Watcher watcher;
    private final Map<String, ServerLease> leases = new TreeMap<>();
    private final Map<Long, Room> rooms = new HashMap<>();
    private final Set<Occupancy> shared = new LinkedHashSet<>(); // those with several claims
    private final Departures departures = new Departures();
    private int listed;
    private int rounds;

    public interface Watcher {
        void onPresence(Seat.At session, boolean present);

        void onReplaced(ServerLease loser, Seat.At winner);

        /** A later join has begun for a seat that this server claims. */
        void onContested(ServerLease claimant, Seat.At join);
    }

    private static final class Room {
        final Map<String, Occupancy> seats = new HashMap<>();

        /** Only for paging. It is the costly part, and a listener who rejoins while still listed does not touch it. */
        final NavigableSet<String> listed = new TreeSet<>();
    }

    public CellSeats(Directory directory, Watcher watcher) {
        this.directory = directory;
        this.watcher = watcher;
    }

    public @Nullable ServerLease lease(String server) {
        return leases.get(server);
    }

    public Collection<ServerLease> leases() {
        return Collections.unmodifiableCollection(leases.values());
    }

    /** Gives a server a lease with no claims, in place of any that it had. */
    public ServerLease open(String server, long id) {
        end(lease -> lease.server().equals(server));
        ServerLease lease = new ServerLease(server, id);
        leases.put(server, lease);
        return lease;
    }

    /** Ends leases. One pass over the cell for each death is cheaper than an index that every join must keep. */
    public void end(Predicate<ServerLease> isOver) {
        Set<ServerLease> ended = leases.values().stream().filter(isOver).collect(Collectors.toSet());
        leases.values().removeAll(ended);
        if (ended.stream().anyMatch(lease -> lease.claims > 0)) {
            rooms.values().forEach(room -> room.seats.values().forEach(seat -> dropClaims(seat, ended)));
        }
    }

    /** Takes a server's claims on a seat in place of those that it had. */
    public Verdict report(ServerLease lease, Seat.Report report) {
        Seat seat = report.seat();
        lease.replaced.remove(seat);
        Occupancy occupancy = report.highest() == 0 ? find(seat) : findOrAdd(seat);
        if (occupancy == null) {
            return Verdict.UNOPPOSED;
        }
        long latest = occupancy.latest;
        occupancy.latest = Math.max(latest, report.highest());
        List<SeatClaim> claims = occupancy.claimsWith(lease, report);
        long seated = Occupancy.highestSeated(claims);
        for (SeatClaim claim : claims) {
            if (claim.lease() != lease && claim.generation() < seated) {
                claim.lease().replaced.put(seat, seated);
                watcher.onReplaced(claim.lease(), seat.at(seated));
            } else if (report.joining() > Math.max(latest, claim.generation())) {
                watcher.onContested(claim.lease(), seat.at(report.joining()));
            }
        }
        claims.removeIf(claim -> claim.generation() < seated);
        setClaims(occupancy, claims);
        return new Verdict(
                true,
                report.hasClaimBelow(seated) ? seated : 0,
                report.joining() != 0 && report.joining() <= latest ? latest : 0);
    }

    /** Whether a claim needs no commit. */
    public boolean isDurable(Seat.At session) {
        Occupancy occupancy = find(session.seat());
        return directory.covers(session) && (occupancy == null || !occupancy.isBeingForgotten);
    }

    /** The seat's assignment has just been committed, and so after any order to forget it. */
    public void onAssigned(Seat seat) {
        Occupancy occupancy = find(seat);
        if (occupancy != null) {
            occupancy.isBeingForgotten = false;
        }
    }

    /** The claim that lists show: the newest that hears, or else the newest join. */
    public @Nullable SeatClaim listed(Seat seat) {
        Occupancy occupancy = find(seat);
        return occupancy == null ? null : occupancy.listed();
    }

    public @Nullable SeatClaim newest(Seat seat) {
        Occupancy occupancy = find(seat);
        return occupancy == null ? null : occupancy.newest();
    }

    public boolean isSeated(Seat.At session) {
        Occupancy occupancy = find(session.seat());
        return occupancy != null && Occupancy.highestSeated(occupancy.claims) == session.generation();
    }

    public void onRound() {
        rounds++;
    }

    /** For how many of the leader's rounds a seat's listed session has been known to hear. */
    public int roundsSinceArrival(Seat seat) {
        Occupancy occupancy = find(seat);
        return occupancy == null || heardGeneration(occupancy.listed()) == 0 ? 0 : rounds - occupancy.arrivedAtRound;
    }

    public Set<Long> rooms() {
        return Collections.unmodifiableSet(rooms.keySet());
    }

    /** A room's listed participants in order, starting after a name. */
    public List<String> page(long roomId, String after, int limit) {
        Room room = rooms.get(roomId);
        List<String> page = new ArrayList<>();
        Iterator<String> names = room == null
                ? Collections.emptyIterator()
                : room.listed.tailSet(after, false).iterator();
        while (page.size() < limit && names.hasNext()) {
            page.add(names.next());
        }
        return page;
    }

    public int listedCount(long roomId) {
        Room room = rooms.get(roomId);
        return room == null ? 0 : room.listed.size();
    }

    public int listedCount() {
        return listed;
    }

    /** For each seat that several servers have seated, all of them but the last to say so. */
    public void forEachFormerHolder(BiConsumer<ServerLease, Seat.At> action) {
        for (Occupancy occupancy : shared) {
            occupancy.claims.reversed().stream()
                    .filter(claim -> claim.kind() == SeatClaim.Kind.SEATED)
                    .skip(1)
                    .forEach(claim -> action.accept(claim.lease(), occupancy.seat.at(claim.generation())));
        }
    }

    /** Nobody can ask for an ended room's presence, so this makes no events. */
    public void endRoom(long roomId) {
        Room room = rooms.remove(roomId);
        if (room != null) {
            for (Occupancy occupancy : room.seats.values()) {
                count(occupancy, -1);
                shared.remove(occupancy);
                departures.remove(occupancy);
            }
        }
    }

    /** Whether a {@link #sweep} would bring any assignment nearer to being forgotten. */
    public boolean needsSweep() {
        return !departures.isEmpty() || !hasOutlastedUnclaimed();
    }

    /** Counts a stretch of time, at whose end every listener of the cell has a claim here. */
    public void sweep() {
        boolean wasEarly = !hasOutlastedUnclaimed();
        departures.sweep();
        if (wasEarly && hasOutlastedUnclaimed()) {
            directory.seats().stream()
                    .filter(seat -> find(seat) == null)
                    .forEach(seat -> departures.addOverdue(findOrAdd(seat)));
        }
    }

    /** Whether the assignments that nobody has claimed from this leader have been kept for long enough. */
    public boolean hasOutlastedUnclaimed() {
        return departures.hasKeptLongEnough(0);
    }

    /** Seats that have been unclaimed for long enough. They come up again until {@link #onForgotten} is called. */
    public List<Seat> beginForgetting(int limit) {
        List<Occupancy> due = departures.overdue(limit);
        due.forEach(occupancy -> occupancy.isBeingForgotten = true);
        return due.stream().map(occupancy -> occupancy.seat).toList();
    }

    public void onForgotten(Seat seat) {
        Occupancy occupancy = find(seat);
        if (occupancy != null && occupancy.claims.isEmpty() && departures.hasKeptLongEnough(occupancy.lapsedAtSweep)) {
            departures.remove(occupancy);
            Room room = roomOf(occupancy);
            room.seats.remove(seat.participant());
            if (room.seats.isEmpty()) {
                rooms.remove(seat.room());
            }
        }
    }

    private @Nullable Occupancy find(Seat seat) {
        Room room = rooms.get(seat.room());
        return room == null ? null : room.seats.get(seat.participant());
    }

    private Occupancy findOrAdd(Seat seat) {
        return rooms.computeIfAbsent(seat.room(), _ -> new Room())
                .seats
                .computeIfAbsent(seat.participant(), _ -> new Occupancy(seat, directory.committedGeneration(seat)));
    }

    private Room roomOf(Occupancy occupancy) {
        return Objects.requireNonNull(rooms.get(occupancy.seat.room()));
    }

    private void dropClaims(Occupancy occupancy, Set<ServerLease> ended) {
        for (SeatClaim claim : occupancy.claims) {
            if (ended.contains(claim.lease())) {
                List<SeatClaim> rest = new ArrayList<>(occupancy.claims);
                rest.removeIf(each -> ended.contains(each.lease()));
                setClaims(occupancy, rest);
                return;
            }
        }
    }

    private void setClaims(Occupancy occupancy, List<SeatClaim> claims) {
        SeatClaim before = occupancy.listed();
        if (claims.size() > 1) {
            shared.add(occupancy);
        } else if (occupancy.claims.size() > 1) {
            shared.remove(occupancy);
        }
        count(occupancy, -1);
        occupancy.claims = List.copyOf(claims);
        count(occupancy, 1);
        SeatClaim after = occupancy.listed();
        if (before == null && after != null) {
            roomOf(occupancy).listed.add(occupancy.seat.participant());
            departures.remove(occupancy);
        } else if (before != null && after == null) {
            roomOf(occupancy).listed.remove(occupancy.seat.participant());
            departures.add(occupancy);
        }
        tellPresence(occupancy, before, after);
    }

    /** A reader's list may or may not have shown a join that was not taken up. So it arrives only once it is, and departs regardless. */
    private void tellPresence(Occupancy occupancy, @Nullable SeatClaim before, @Nullable SeatClaim after) {
        Seat seat = occupancy.seat;
        if (before != null && (after == null || after.generation() < before.generation())) {
            watcher.onPresence(seat.at(before.generation()), false);
        }
        if (heardGeneration(after) != 0 && heardGeneration(after) != heardGeneration(before)) {
            occupancy.arrivedAtRound = rounds;
            watcher.onPresence(seat.at(heardGeneration(after)), true);
        }
    }

    /** Adds a seat to the counts, or with -1 takes it off. */
    private void count(Occupancy occupancy, int change) {
        for (SeatClaim claim : occupancy.claims) {
            claim.lease().claims += change;
        }
        SeatClaim shown = occupancy.listed();
        if (shown != null) {
            shown.lease().listeners += change;
            listed += change;
        }
    }

    private static long heardGeneration(@Nullable SeatClaim claim) {
        return claim != null && claim.hears() ? claim.generation() : 0;
    }
}
