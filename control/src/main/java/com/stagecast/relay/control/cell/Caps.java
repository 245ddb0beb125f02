package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.directory.Command;
import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.seating.CellSeats;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Keeps each capped room within this cell's quota. It counts committed assignments, so a new leader needs no server's report to know
 * that a room is full. An assignment is forgotten once every server is known to have been without its listener for a while.
 */
final class Caps {
    private static final long ROUNDS_HELD = Seat.Cap.HELD_FOR_NS / Upkeep.ROUND_NS;
    private static final long ROUNDS_DROPPED = Request.LEASE_MS * Timing.MS / Upkeep.ROUND_NS - ROUNDS_HELD;
    private static final int MOST_FREED_PER_ROUND = 4096;

    private final Mesh mesh;
    private final String cell;
    private final Directory directory;
    private final CellSeats table;
    private final Committer committer;
    private final Long2ObjectMap<Count> counts = new Long2ObjectLinkedOpenHashMap<>();

    /** The assignments that nobody claims, oldest first, with the round since which. */
    private final SequencedMap<Seat, Long> vacated = new LinkedHashMap<>();

    /** Those whose server has gone, and so has told no standby. They are vacated once any such standby has lapsed. */
    private final SequencedMap<Seat, Long> dropped = new LinkedHashMap<>();

    /** The log may forget these at any moment, so they prove no seat. */
    private final Set<Seat> beingFreed = new HashSet<>();

    private List<Long> fullRooms = List.of();
    private long round;
    private int commandsInFlight;
    private boolean hasFoundRooms;

    private static final class Count {
        /** Admitted, and perhaps still on their way through the log. */
        final Set<Seat> uncommitted = new HashSet<>();

        Seat.Cap cap = Seat.Cap.NONE;
        boolean hasFoundUnclaimed;
    }

    Caps(Mesh mesh, String cell, Directory directory, CellSeats table, Committer committer) {
        this.mesh = mesh;
        this.cell = cell;
        this.directory = directory;
        this.table = table;
        this.committer = committer;
    }

    /** Whether the claim's room has a seat for it. If so, that is counted from now on, and the caller must commit it. */
    boolean admits(Seat.Report report) {
        if (report.cap().version() == 0) {
            return true;
        }
        Seat seat = report.seat();
        Count count = counts.computeIfAbsent(seat.room(), _ -> new Count());
        count.cap = count.cap.orNewer(report.cap());
        if (report.highest() == 0
                || (holds(seat) && !isVoid(seat, count, report.hears() || report.mayTakeReserved()))) {
            return true;
        }
        int limit = count.cap.seats() - (report.mayTakeReserved() ? 0 : count.cap.reserved());
        if (taken(seat.room(), count) >= limit) {
            return false;
        }
        count.uncommitted.add(seat);
        vacated.putLast(seat, round); // until it is listed
        beingFreed.remove(seat);
        return true;
    }

    /** Whether a session may be opened by ticket. If so, the seat is held for a while longer. */
    boolean confirm(Seat seat) {
        Count count = counts.get(seat.room());
        boolean isHeld = directory.committedGeneration(seat) != 0
                && !beingFreed.contains(seat)
                && (count == null || !isVoid(seat, count, false));
        if (isHeld && vacated.containsKey(seat)) {
            vacated.putLast(seat, round);
        }
        return isHeld;
    }

    /** Those of the rooms that several cells share, for the doors. */
    List<Long> fullRooms() {
        return fullRooms;
    }

    void onAssigned(Seat seat) {
        Count count = counts.isEmpty() ? null : counts.get(seat.room());
        if (count != null) {
            count.uncommitted.remove(seat);
        }
    }

    void onPresence(Seat seat) {
        if (counts.isEmpty() || !counts.containsKey(seat.room())) {
            return;
        } else if (table.listed(seat) == null) {
            vacated.putLast(seat, round);
        } else {
            vacated.remove(seat);
            dropped.remove(seat);
        }
    }

    void onDropped(Seat seat) {
        if (!counts.isEmpty() && vacated.remove(seat) != null) {
            dropped.putLast(seat, round);
        }
    }

    /** Time counts only while nobody can be hearing without a claim on record. */
    void onRound(boolean leads, Lookout lookout) {
        if (!hasFoundRooms && mesh.catalog().hasCaughtUp()) {
            hasFoundRooms = true;
            directory
                    .rooms()
                    .filter(room -> Seat.Cap.of(mesh.catalog(), room, cell).version() != 0)
                    .forEach(room -> counts.putIfAbsent(room, new Count()));
        }
        if (counts.isEmpty()) {
            fullRooms = List.of();
            return;
        }
        boolean accountsForAll = leads && lookout.accountsForAll();
        counts.long2ObjectEntrySet()
                .removeIf(each -> mesh.catalog().hasEnded(each.getLongKey())
                        || (each.getValue().cap.seats() > 0 && taken(each.getLongKey(), each.getValue()) == 0));
        List<Long> full = new ArrayList<>();
        counts.forEach((id, count) -> {
            count.cap = count.cap.orNewer(Seat.Cap.of(mesh.catalog(), id, cell));
            if (count.cap.isShared()
                    && taken(id, count) >= count.cap.seats()
                    && full.size() < DirectoryMessage.Full.MOST_ROOMS) {
                full.add(id);
            }
            if (accountsForAll) {
                findUnclaimed(id, count);
                endSurplus(id, count.cap.seats());
            }
        });
        fullRooms = full;
        if (accountsForAll) {
            round++;
            free();
        } else if (leads) {
            lookout.askRegistry();
        }
    }

    private boolean holds(Seat seat) {
        return !beingFreed.contains(seat)
                && (directory.committedGeneration(seat) != 0
                        || counts.get(seat.room()).uncommitted.contains(seat));
    }

    /**
     * Whether an assignment that nobody claims may date from an earlier quota.
     *
     * @param isVouchedFor whether its listener hears already, or is known to be moving here
     */
    private boolean isVoid(Seat seat, Count count, boolean isVouchedFor) {
        int quota = count.cap.seats();
        return quota > 0
                && (table.listedCount(seat.room()) >= quota || (!isVouchedFor && count.cap.reserved() == quota))
                && table.listed(seat) == null;
    }

    private int taken(long room, Count count) {
        return directory.size(room) + count.uncommitted.size();
    }

    /** An earlier leader's listeners may have left since. */
    private void findUnclaimed(long room, Count count) {
        if (!count.hasFoundUnclaimed) {
            count.hasFoundUnclaimed = true;
            directory.seats(room).stream()
                    .filter(seat -> table.listed(seat) == null)
                    .forEach(seat -> dropped.putIfAbsent(seat, round));
        }
    }

    /** A quota shrinks only when the registry is restored from a backup. Those who came first stay. */
    private void endSurplus(long room, int quota) {
        if (quota == 0 || table.listedCount(room) <= quota) {
            return;
        }
        Notices givenAway = new Notices(mesh, new DirectoryMessage.GivenAway(List.of()));
        table.page(room, "", Integer.MAX_VALUE).stream()
                .map(participant -> new Seat(room, participant))
                .map(seat -> Map.entry(seat, Objects.requireNonNull(table.listed(seat))))
                .sorted(Comparator.comparingLong(listed -> listed.getValue().generation()))
                .skip(quota)
                .forEach(listed -> givenAway.add(
                        listed.getValue().lease().server(),
                        listed.getKey().at(listed.getValue().generation())));
        givenAway.flush();
    }

    /** Commands that fail may still be applied, so their seats are freed again, in order behind them. */
    private void free() {
        while (!dropped.isEmpty() && round - dropped.firstEntry().getValue() >= ROUNDS_DROPPED) {
            vacated.putLast(dropped.pollFirstEntry().getKey(), round);
        }
        if (commandsInFlight > 0) {
            return;
        }
        while (beingFreed.size() < MOST_FREED_PER_ROUND
                && !vacated.isEmpty()
                && round - vacated.firstEntry().getValue() > ROUNDS_HELD) {
            Seat seat = vacated.pollFirstEntry().getKey();
            if (table.listed(seat) == null && !dropped.containsKey(seat)) {
                beingFreed.add(seat);
                table.distrustAssignment(seat);
            }
        }
        for (List<Seat> seats : DirectoryMessage.inParts(List.copyOf(beingFreed), seat -> seat)) {
            commandsInFlight++;
            committer.submit(new Command.Forget(seats), applied -> {
                commandsInFlight--;
                if (applied) {
                    seats.stream().filter(beingFreed::remove).forEach(this::onAssigned);
                }
            });
        }
    }
}
