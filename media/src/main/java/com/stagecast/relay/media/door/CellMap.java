package com.stagecast.relay.media.door;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.media.roster.Placement;
import com.stagecast.relay.protocol.door.Route;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The cells that take listeners and their doors, as of one catalog. */
final class CellMap {
    /** The other places go to other regions, which a client needs to know of once this one is full or lost. */
    private static final int PLACES_FOR_OWN_REGION = Route.MAX_CELLS / 2;

    private final List<Open> cells = new ArrayList<>();

    private record Open(Cell cell, List<Node> doors, boolean isNear) {}

    private enum Group {
        PREFERRED,
        NEAR,
        FAR,
        WEIGHTLESS,
        DEAD
    }

    private record Ranked(Open open, Group group, double rank) {}

    /** For a door in this region. */
    CellMap(Catalog catalog, String region) {
        this(catalog, region, _ -> true);
    }

    /** The same with only some of the doors. */
    CellMap(Catalog catalog, String region, Predicate<Node> isWanted) {
        Map<String, List<Node>> doors = catalog.nodes(Role.VOICE).stream()
                .filter(node -> node.drainByMs() == 0 && isWanted.test(node))
                .collect(Collectors.groupingBy(Node::cell));
        for (Cell cell : catalog.cells()) {
            if (cell.drainByMs() == 0 && doors.containsKey(cell.name())) {
                List<Node> its = doors.get(cell.name());
                cells.add(new Open(
                        cell, its, its.stream().anyMatch(door -> door.region().equals(region))));
            }
        }
    }

    /**
     * The cells for one listener to try: the one that it prefers, then those of this region, then the others, and last those
     * of weight 0 and the dead. Within each group a cell comes first with a chance in proportion to its weight, and the
     * same goes for each later place, so the share of a full cell falls evenly on the rest.
     *
     * @param scatter whether to draw the order afresh; if not, it is the room's own, which keeps the room together
     */
    List<Route.Referral> refer(
            Room room,
            String preferredCell,
            boolean scatter,
            Set<String> dead,
            RandomGenerator random,
            Address client) {
        List<Ranked> ranked = new ArrayList<>(cells.size());
        for (Open open : cells) {
            Cell cell = open.cell();
            if (room.seatsIn(cell.name())) {
                long bits = scatter ? random.nextLong() : Placement.affinity(room.id(), cell.name());
                double rank = -Math.log(((bits >>> 11) + 0.5) * 0x1p-53) / cell.weight();
                ranked.add(new Ranked(open, group(open, preferredCell, dead), rank));
            }
        }
        ranked.sort(Comparator.comparing(Ranked::group).thenComparingDouble(Ranked::rank));
        makeRoomForFarCells(ranked);
        List<Route.Referral> referrals = new ArrayList<>(Route.MAX_CELLS);
        for (Ranked each : ranked.subList(0, Math.min(ranked.size(), Route.MAX_CELLS))) {
            referrals.add(new Route.Referral(
                    each.open().cell().name(), some(each.open().doors(), random, client)));
        }
        return referrals;
    }

    private static Group group(Open open, String preferredCell, Set<String> dead) {
        if (dead.contains(open.cell().name())) {
            return Group.DEAD;
        } else if (open.cell().weight() == 0) {
            return Group.WEIGHTLESS;
        }
        return open.cell().name().equals(preferredCell) ? Group.PREFERRED : open.isNear() ? Group.NEAR : Group.FAR;
    }

    private static void makeRoomForFarCells(List<Ranked> ranked) {
        int beforeFar = 0;
        int far = 0;
        for (Ranked each : ranked) {
            beforeFar += each.group().compareTo(Group.FAR) < 0 ? 1 : 0;
            far += each.group() == Group.FAR ? 1 : 0;
        }
        int kept = Math.max(PLACES_FOR_OWN_REGION, Route.MAX_CELLS - far);
        if (beforeFar > kept) {
            ranked.subList(kept, beforeFar).clear();
        }
    }

    /** Evenly spaced, because servers with neighbouring names tend to share a machine, or to be replaced together. */
    private static List<Address> some(List<Node> doors, RandomGenerator random, Address client) {
        int count = Math.min(doors.size(), Route.MAX_DOORS_PER_CELL);
        int first = random.nextInt(doors.size());
        List<Address> chosen = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            chosen.add(
                    i / 2,
                    doors.get((first + i * doors.size() / count) % doors.size()).addressFor(client, Role.VOICE));
        }
        return chosen;
    }
}
