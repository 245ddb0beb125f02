package com.stagecast.relay.control.seating;

import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.directory.SeatRows;
import com.stagecast.relay.core.directory.DirectoryMessage.Ruling;
import com.stagecast.relay.core.directory.DirectoryMessage.Verdict;
import com.stagecast.relay.core.directory.Seat;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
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
    private final Occupancies seats = new Occupancies();
    private final SeatRows rows = seats.rows;
    private final Long2IntOpenHashMap listedByRoom = new Long2IntOpenHashMap();

    /** The listed participants of the rooms that somebody has paged through. Order is costly, so no other room has any. */
    private final Long2ObjectMap<NavigableSet<String>> inOrder = new Long2ObjectOpenHashMap<>();

    private final IntSet heardTwice = new IntLinkedOpenHashSet();

    /** The log may be about to forget these assignments, which therefore cover no new claim. */
    private final IntSet beingForgotten = new IntOpenHashSet();

    private final Departures departures = new Departures();
    /** The seat that is being changed. The watcher may ask questions meanwhile, and those use the other. */
    private final Occupancy changing = new Occupancy();

    private final Occupancy reading = new Occupancy();
    private int listed;
    private int rounds;
    private long leasesOpened;

    public interface Watcher {
        void onPresence(Seat.At session, boolean present);

        /** The number of a room's listed participants has changed. */
        default void onCount(long room, int listed) {}

        /** The lease of a server that claimed the seat has run out. */
        default void onDropped(Seat seat) {}

        /**
         * A server that claimed the seat has opened a new lease before the old one ran out. Another claim on it may be that of a server
         * which its listener is leaving.
         */
        default void onLostInRestart(Seat seat) {}

        void onReplaced(ServerLease loser, Seat.At winner);

        /** A later join has begun for a seat that this server claims. */
        void onContested(ServerLease claimant, Seat.At join);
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
        end(lease -> lease.server().equals(server), watcher::onLostInRestart);
        ServerLease lease = new ServerLease(server, id, ++leasesOpened, rows);
        seats.leases.put(lease.serial, lease);
        leases.put(server, lease);
        return lease;
    }

    /** Ends leases. One pass over the cell for each death is cheaper than an index that every join must keep. */
    public void end(Predicate<ServerLease> isOver) {
        end(isOver, watcher::onDropped);
    }

    private void end(Predicate<ServerLease> isOver, Consumer<Seat> onDropped) {
        Set<ServerLease> ended = leases.values().stream().filter(isOver).collect(Collectors.toSet());
        leases.values().removeAll(ended);
        if (ended.stream().anyMatch(lease -> lease.claims > 0)) {
            for (int row : rows.rows()) {
                dropClaims(row, ended::contains, onDropped);
            }
        }
        ended.forEach(lease -> seats.leases.remove(lease.serial));
    }

    /** Makes these reports quicker to take, for a moment. */
    public void prefetch(List<Seat.Report> reports) {
        List<Seat> all = new ArrayList<>(reports.size());
        List<Seat> claimed = new ArrayList<>(reports.size());
        for (Seat.Report report : reports) {
            all.add(report.seat());
            if (report.highest() != 0) {
                claimed.add(report.seat());
            }
        }
        rows.prefetch(all);
        directory.prefetch(claimed);
    }

    /** Takes a server's claims on a seat in place of those that it had. */
    public Verdict report(ServerLease lease, Seat.Report report) {
        Seat seat = report.seat();

        int row = report.highest() == 0 ? rows.find(seat) : findOrAdd(seat);
        if (row == SeatRows.NONE) {
            return Verdict.UNOPPOSED;
        }
        lease.replaced.remove(row);
        long latest = seats.latest(row);
        seats.setLatest(row, Math.max(latest, report.highest()));
        SeatClaim wasListed = beginChange(row);
        changing.replace(lease, report);
        long seated = changing.highestSeated();
        for (int i = 0; i < changing.size(); i++) {
            ServerLease claimant = changing.lease(i);
            if (claimant != lease && changing.generation(i) < seated) {
                claimant.replaced.put(row, seated);
                watcher.onReplaced(claimant, seat.at(seated));
            } else if (report.joining() > Math.max(latest, changing.generation(i))) {
                watcher.onContested(claimant, seat.at(report.joining()));
            }
        }
        changing.removeBelow(seated);
        endChange(seat, row, wasListed);
        return new Verdict(
                Ruling.ADMITTED,
                report.joining() != 0 && seated != 0,
                report.hasClaimBelow(seated) ? seated : 0,
                report.joining() != 0 && report.joining() <= latest ? latest : 0);
    }

    /** Whether a claim needs no commit. */
    public boolean isDurable(Seat.At session) {
        return directory.covers(session)
                && (beingForgotten.isEmpty() || !beingForgotten.contains(rows.find(session.seat())));
    }

    /** The log is about to forget the assignment of a seat that nobody claims. */
    public void distrustAssignment(Seat seat) {
        int row = rows.find(seat);
        if (row == SeatRows.NONE) {
            row = findOrAdd(seat);
            departures.add(row);
        }
        beingForgotten.add(row);
    }

    /** The seat's assignment has just been committed, and so after any order to forget it. */
    public void onAssigned(Seat seat) {
        if (!beingForgotten.isEmpty()) {
            beingForgotten.remove(rows.find(seat));
        }
    }

    /** The claim that lists show: the newest that hears, or else the newest join. */
    public @Nullable SeatClaim listed(Seat seat) {
        return claimsOn(rows.find(seat)).listed();
    }

    public @Nullable SeatClaim newest(Seat seat) {
        return claimsOn(rows.find(seat)).newest();
    }

    /** Whether this leader has seen the seat freed, and nobody has claimed it since. It remembers that for a minute. */
    public boolean hasLapsed(Seat seat) {
        return !departures.isEmpty() && departures.contains(rows.find(seat));
    }

    public boolean isSeated(Seat seat) {
        return claimsOn(rows.find(seat)).highestSeated() != 0;
    }

    public boolean isSeated(Seat.At session) {
        return claimsOn(rows.find(session.seat())).highestSeated() == session.generation();
    }

    public void onRound() {
        rounds++;
    }

    /** For how many of the leader's rounds a seat's listed session has been known to hear. */
    public int roundsSinceArrival(Seat seat) {
        return heardGeneration(listed(seat)) == 0 ? 0 : rounds - (int) seats.arrivedAtRound(rows.find(seat));
    }

    public Set<Long> rooms() {
        return rows.rooms();
    }

    /** A room's listed participants in order, starting after a name. */
    public List<String> page(long roomId, String after, int limit) {
        if (listedCount(roomId) == 0) {
            return List.of();
        }
        Iterator<String> names = inOrder.computeIfAbsent(roomId, this::sort)
                .tailSet(after, false)
                .iterator();
        List<String> page = new ArrayList<>();
        while (page.size() < limit && names.hasNext()) {
            page.add(names.next());
        }
        return page;
    }

    public int listedCount(long roomId) {
        return listedByRoom.get(roomId);
    }

    public int listedCount() {
        return listed;
    }

    /** For each seat to which several servers play, the claims of all but the one at which it is listed. */
    public void forEachFormerHolder(BiConsumer<Seat, SeatClaim> action) {
        for (int row : heardTwice) {
            Occupancy claims = seats.load(row, new Occupancy());
            SeatClaim listed = Objects.requireNonNull(claims.listed());
            for (int i = 0; i < claims.size(); i++) {
                if (claims.kind(i) != SeatClaim.Kind.JOINING && claims.lease(i) != listed.lease()) {
                    action.accept(rows.seat(row), new SeatClaim(claims.lease(i), claims.kind(i), claims.generation(i)));
                }
            }
        }
    }

    /** Nobody can ask for an ended room's presence, so this makes no events. */
    public void endRoom(long roomId) {
        for (int row : rows.rowsOf(roomId)) {
            beginChange(row);
            changing.clear();
            seats.store(row, changing);
            heardTwice.remove(row);
            remove(row);
        }
        listedByRoom.remove(roomId);
        watcher.onCount(roomId, 0);
        inOrder.remove(roomId);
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
                    .filter(seat -> rows.find(seat) == SeatRows.NONE)
                    .forEach(seat -> departures.addOverdue(findOrAdd(seat)));
        }
    }

    /** Whether the assignments that nobody has claimed from this leader have been kept for long enough. */
    public boolean hasOutlastedUnclaimed() {
        return departures.hasKeptLongEnough(0);
    }

    /** Seats that have been unclaimed for long enough. They come up again until {@link #onForgotten} is called. */
    public List<Seat> beginForgetting(int limit) {
        int[] due = departures.overdue(limit);
        beingForgotten.addAll(IntList.of(due));
        return Arrays.stream(due).mapToObj(rows::seat).toList();
    }

    public void onForgotten(Seat seat) {
        int row = rows.find(seat);
        if (departures.isOverdue(row)) {
            remove(row);
        }
    }

    private int findOrAdd(Seat seat) {
        int row = rows.findOrAdd(seat);
        if (seats.latest(row) == 0) {
            seats.setLatest(row, directory.committedGeneration(seat));
        }
        return row;
    }

    private void remove(int row) {
        departures.remove(row);
        beingForgotten.remove(row);
        leases.values().forEach(lease -> lease.replaced.remove(row));
        rows.remove(row);
    }

    private NavigableSet<String> sort(long room) {
        return rows.rowsOf(room)
                .intStream()
                .filter(row -> claimsOn(row).listed() != null)
                .mapToObj(row -> rows.seat(row).participant())
                .sorted()
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void dropClaims(int row, Predicate<ServerLease> isOver, Consumer<Seat> onDropped) {
        if (claimsOn(row).removeThoseOf(isOver)) {
            Seat seat = rows.seat(row);
            SeatClaim wasListed = beginChange(row);
            changing.removeThoseOf(isOver);
            endChange(seat, row, wasListed);
            onDropped.accept(seat);
        }
    }

    /** Good until the next call. */
    private Occupancy claimsOn(int row) {
        return seats.load(row, reading);
    }

    /** Takes a seat's claims off the counts and into {@link #changing}, and returns the one that was listed. */
    private @Nullable SeatClaim beginChange(int row) {
        return count(seats.load(row, changing), -1);
    }

    private void endChange(Seat seat, int row, @Nullable SeatClaim before) {
        if (changing.isHeardTwice()) {
            heardTwice.add(row);
        } else if (!heardTwice.isEmpty()) {
            heardTwice.remove(row);
        }
        seats.store(row, changing);
        SeatClaim after = count(changing, 1);
        if (before == null && after != null) {
            list(seat);
            departures.remove(row);
        } else if (before != null && after == null) {
            unlist(seat);
            departures.add(row);
        }
        if ((before == null) != (after == null)) {
            watcher.onCount(seat.room(), listedCount(seat.room()));
        }
        tellPresence(seat, row, before, after);
    }

    private void list(Seat seat) {
        listedByRoom.addTo(seat.room(), 1);
        NavigableSet<String> names = inOrder.get(seat.room());
        if (names != null) {
            names.add(seat.participant());
        }
    }

    private void unlist(Seat seat) {
        NavigableSet<String> names = inOrder.get(seat.room());
        if (listedByRoom.addTo(seat.room(), -1) == 1) {
            listedByRoom.remove(seat.room());
            inOrder.remove(seat.room());
        } else if (names != null) {
            names.remove(seat.participant());
        }
    }

    /** A reader's list may or may not have shown a join that was not taken up. So it arrives only once it is, and departs regardless. */
    private void tellPresence(Seat seat, int row, @Nullable SeatClaim before, @Nullable SeatClaim after) {

        if (before != null && (after == null || after.generation() < before.generation())) {
            watcher.onPresence(seat.at(before.generation()), false);
        }
        if (heardGeneration(after) != 0 && heardGeneration(after) != heardGeneration(before)) {
            seats.setArrivedAtRound(row, rounds);
            watcher.onPresence(seat.at(heardGeneration(after)), true);
        }
    }

    /** Adds a seat to the counts, or with -1 takes it off. Returns the claim that lists show. */
    private @Nullable SeatClaim count(Occupancy occupancy, int change) {
        for (int i = 0; i < occupancy.size(); i++) {
            occupancy.lease(i).claims += change;
        }
        SeatClaim shown = occupancy.listed();
        if (shown != null) {
            shown.lease().listeners += change;
            listed += change;
        }
        return shown;
    }

    private static long heardGeneration(@Nullable SeatClaim claim) {
        return claim != null && claim.hears() ? claim.generation() : 0;
    }
}
