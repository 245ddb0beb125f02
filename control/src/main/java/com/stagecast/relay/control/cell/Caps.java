package com.stagecast.relay.control.cell;

import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.seating.CellSeats;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.DirectoryMessage.Ruling;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Keeps the cell within its seats, and rooms within their {@code max_listeners}. Whoever has a seat here keeps it, through a failover
 * too. Everybody else needs a free one, with a ticket or without.
 */
final class Caps implements Shares.Seating {
    /** Joins that need a larger share wait out the registry's election, but no longer. */
    private static final long REGISTRY_AWAY_NS = 2 * Timing.SECOND;
    /** A room of one cell needs a share only for the sake of listeners who are still moving there, so it waits for one round trip. */
    private static final long REGISTRY_SLOW_NS = 500 * Timing.MS;

    final Shares shares;
    final Movers movers;
    private final Mesh mesh;
    private final String cell;
    private final Directory directory;
    private final Lookout lookout;
    private final ArrivingRooms arriving;
    private final CellSeats table;
    private final PossibleSeats possible;
    private final SeatsInDoubt inDoubt = new SeatsInDoubt();
    private final KeptSeats kept = new KeptSeats();
    /** By room, those who came by ticket and so are listed, but for whom there may be no seat. */
    private final Map<Long, Set<Seat>> onTrial = new HashMap<>();

    private int allOnTrial;
    private boolean knowsAllSeats;
    private boolean hasBeenCurrent;
    private boolean awaitsOlderClaims = true;
    private boolean maySellOut = true;
    /** Those of servers that are down count too, so that a failover never finds the cell sold out to others. */
    private long cellSeats;

    Caps(
            NodeContext context,
            Mesh mesh,
            Lookout lookout,
            ArrivingRooms arriving,
            Directory directory,
            CellSeats table,
            Committer committer,
            boolean mayInherit) {
        this.mesh = mesh;
        this.directory = directory;
        this.lookout = lookout;
        this.arriving = arriving;
        this.table = table;
        cell = context.self().cell();
        shares = new Shares(context.env(), mesh, directory, committer, this, mayInherit);
        possible = new PossibleSeats(directory, table);
        movers = new Movers(context.env(), mesh);
    }

    /** A claim that is pending and hears already is to be listed meanwhile. */
    Ruling rule(Seat.Report report) {
        Seat seat = report.seat();
        boolean isCapped = report.cap().listeners() != 0;
        if (report.highest() == 0 || (!isOnTrial(seat) && table.listed(seat) != null)) {
            return Ruling.ADMITTED;
        }
        Ruling ruling = Ruling.ADMITTED;
        if (!hasKeptItsSeat(report) && !kept.contains(seat)) {
            ruling = byCell(report);
            ruling = ruling == Ruling.ADMITTED && isCapped ? byRoom(report) : ruling;
        } else if (isCapped && mayBeGivenAway(seat)) {
            ruling = byRoom(report);
        } else if (isCapped) {
            shares.state(seat.room());
        }
        if (ruling == Ruling.ADMITTED) {
            endTrial(seat);
            if (isCapped) {
                possible.onAdmitted(seat);
            }
        } else if (ruling == Ruling.PENDING
                && report.hears()
                && onTrial.computeIfAbsent(seat.room(), _ -> new HashSet<>()).add(seat)) {
            allOnTrial++;
        }
        return ruling;
    }

    /** A dropout ends a standby at about the same time as the seat, but can end the seat alone. */
    private boolean hasKeptItsSeat(Seat.Report report) {
        return switch (report.standing()) {
            case ADMITTED -> true;
            case STOOD_BY -> !table.hasLapsed(report.seat()) && !isOnTrial(report.seat());
            case NEW -> false;
        };
    }

    /**
     * Once a leader has had every report, it holds no seat of a capped room that it neither lists nor has set aside. A server that
     * was taken for dead does not know that, so its word for such a seat is not enough.
     */
    private boolean mayBeGivenAway(Seat seat) {
        return hasBeenCurrent && !inDoubt.contains(seat) && !kept.contains(seat);
    }

    private Ruling byCell(Seat.Report report) {
        if (report.hears() && maySellOut && awaitsOlderClaims) {
            return Ruling.PENDING;
        }
        boolean isSoldOut = cellSeats > 0 && table.listedCount() + kept.unlisted() - allOnTrial >= cellSeats;
        return isSoldOut ? Ruling.REFUSED : Ruling.ADMITTED;
    }

    private Ruling byRoom(Seat.Report report) {
        Seat seat = report.seat();
        long room = seat.room();
        // Somebody who hears is put out only for the sake of listeners who are surely there.
        int others =
                report.hears() ? seated(room) : known(room) - (isOnTrial(seat) || inDoubt.isUnlisted(seat) ? 1 : 0);
        int possibly = report.hears() || knowsAllSeats ? 0 : possible.count(room) - (possible.isAssigned(seat) ? 1 : 0);
        // For newcomers, a cell takes no more than its equal part of a room in seats that may be empty.
        boolean mayNotAsk = possibly >= shares.of(room)
                && (long) (possibly - others) * report.cap().cells()
                        > report.cap().listeners();
        others = Math.max(others, possibly);
        if (others >= report.cap().listeners()) {
            return Ruling.REFUSED;
        } else if (report.hears() && (awaitsOlderClaims || inDoubt.unlisted(room) > 0)) {
            shares.state(room);
            return Ruling.PENDING;
        }
        Ruling ruling = mayNotAsk ? Ruling.REFUSED : shares.request(report, others, report.hears());
        if (ruling != Ruling.ADMITTED && !report.hears() && report.rejoins()) {
            ruling = movers.contains(seat)
                    ? shares.request(report, others, true)
                    : movers.awaitsAnswer(seat) ? Ruling.PENDING : ruling;
        }
        boolean mayGoAhead = shares.unansweredNs() >= REGISTRY_SLOW_NS && !arriving.mayHaveSeatsElsewhere(room);
        if (report.cap().cells() == 1 && (mesh.catalog().cells().size() == 1 || mayGoAhead)) {
            shares.stopWaiting(seat);
            return Ruling.ADMITTED;
        }
        boolean waitsInVain = (!report.hears() || shares.isKnown(room)) && shares.unansweredNs() >= REGISTRY_AWAY_NS;
        return ruling == Ruling.PENDING && waitsInVain ? Ruling.REFUSED : ruling;
    }

    @Override
    public int taken(long room) {
        return Math.max(known(room), knowsAllSeats ? 0 : Math.min(possible.count(room), shares.of(room)));
    }

    @Override
    public int wantedAnyway(long room) {
        return arriving.contains(room) ? capOf(room) : 0;
    }

    private int known(long room) {
        return table.listedCount(room) + inDoubt.unlisted(room);
    }

    @Override
    public int seated(long room) {
        return Math.max(
                0,
                table.listedCount(room) - onTrial.getOrDefault(room, Set.of()).size());
    }

    /** Those who came first stay. */
    @Override
    public void keepOnly(long room, int listeners) {
        Notices givenAway = new Notices(mesh, new DirectoryMessage.GivenAway(List.of()));
        table.page(room, "", Integer.MAX_VALUE).stream()
                .map(participant -> new Seat(room, participant))
                .filter(seat -> !isOnTrial(seat))
                .map(seat -> Map.entry(seat, Objects.requireNonNull(table.listed(seat))))
                .sorted(Comparator.comparingLong(listed -> listed.getValue().generation()))
                .skip(listeners)
                .forEach(listed -> givenAway.add(
                        listed.getValue().lease().server(),
                        listed.getKey().at(listed.getValue().generation())));
        givenAway.flush();
    }

    private boolean isOnTrial(Seat seat) {
        return allOnTrial > 0 && onTrial.getOrDefault(seat.room(), Set.of()).contains(seat);
    }

    void endTrial(Seat seat) {
        Set<Seat> ofRoom = allOnTrial == 0 ? null : onTrial.get(seat.room());
        if (ofRoom != null && ofRoom.remove(seat)) {
            allOnTrial--;
        }
    }

    /** 0 if it has none. */
    private int capOf(long id) {
        Room room = mesh.catalog().room(id);
        return room == null ? 0 : room.options().maxListeners();
    }

    void onDropped(Seat seat) {
        if (capOf(seat.room()) != 0 || seat.room() > mesh.catalog().version()) {
            inDoubt.add(seat);
            onPresence(seat);
            shares.state(seat.room());
        }
    }

    void onLostInRestart(Seat seat) {
        if (!isOnTrial(seat)) {
            kept.add(seat);
            onDropped(seat);
            onPresence(seat);
        }
    }

    void onPresence(Seat seat) {
        if (!kept.isEmpty()) {
            kept.setListed(seat, table.listed(seat) != null);
        }
        if (isOnTrial(seat) && table.listed(seat) == null) {
            endTrial(seat);
        }
        if (!inDoubt.isEmpty()) {
            inDoubt.setListed(seat, table.listed(seat) != null);
        }
    }

    void onRound(boolean isCurrent) {
        knowsAllSeats = isCurrent;
        cellSeats = mesh.catalog().nodes(Role.VOICE, cell).stream()
                .mapToLong(Node::seats)
                .sum();
        awaitsOlderClaims = !lookout.hasAllReports() || lookout.expectsUnknownListeners();
        maySellOut = lookout.statedClaims() + allOnTrial >= cellSeats;
        onTrial.entrySet().removeIf(room -> room.getValue().isEmpty() || table.listedCount(room.getKey()) == 0);
        allOnTrial = onTrial.values().stream().mapToInt(Set::size).sum();
        kept.onRound();
        possible.onRound();
        arriving.forEach(shares::state);
        shares.onRound();
        movers.onRound();
        if (shares.sinceAnswerNs() >= REGISTRY_AWAY_NS && (!lookout.hearsAFedServer() || lookout.hasMissedAClosure())) {
            shares.forfeit();
        }
        if (isCurrent && !hasBeenCurrent && !lookout.accountsForAll()) {
            // A server may have been cut off with the last leader. Any assignment that nobody has claimed may be its
            // listener's.
            directory.seats().stream().filter(seat -> !table.isSeated(seat)).forEach(this::onDropped);
        }
        hasBeenCurrent |= isCurrent;
        if (inDoubt.isEmpty() || (lookout.accountsForAll() && kept.isEmpty())) {
            inDoubt.clear();
        } else {
            lookout.askRegistry();
        }
    }

    /** Returns when to call again. */
    long onTick() {
        return Math.min(shares.onTick(hasBeenCurrent), movers.onTick());
    }
}
