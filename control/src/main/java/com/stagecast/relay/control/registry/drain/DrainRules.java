package com.stagecast.relay.control.registry.drain;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.watch.Headcount;
import com.stagecast.relay.control.registry.watch.ServerReports;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.wire.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses to take voice servers out of service while the show cannot do without them. This is judged before the log,
 * since it rests on what the cells say, and since a write that is in the log must apply alike on every build.
 */
public final class DrainRules {
    private static final String FORCE = ", or force the drain (--force, or \"force\": true)";

    private final Catalog catalog;
    private final ServerReports reports;
    private final Predicate<Room> isLive;

    public DrainRules(Catalog catalog, ServerReports reports, Predicate<Room> isLive) {
        this.catalog = catalog;
        this.reports = reports;
        this.isLive = isLive;
    }

    /** Any assigned room may have listeners on the servers that go, even one that has since been given other cells. */
    static boolean needsHeadcount(Catalog catalog, Write<?> write) {
        return !targets(catalog, write).isEmpty()
                && catalog.rooms().assigned().findAny().isPresent();
    }

    /** The rooms that are assigned to certain cells, among them the one that a write takes servers from. */
    private static List<Room> roomsAtRisk(Catalog catalog, Write<?> write) {
        List<Node> targets = targets(catalog, write);
        return targets.isEmpty()
                ? List.of()
                : catalog.rooms()
                        .assigned()
                        .filter(room -> room.cells().contains(targets.getFirst().cell()))
                        .toList();
    }

    /** The voice servers that a write would newly take out of service. */
    private static List<Node> targets(Catalog catalog, Write<?> write) {
        return switch (write) {
            case Write.Drain w -> targets(catalog, w.target(), w.name());
            case Write.RemoveNode w -> targets(catalog, Write.Target.NODE, w.name());
            case Write.RemoveCell w -> targets(catalog, Write.Target.CELL, w.name());
            default -> List.of();
        };
    }

    /** The one voice server that a write would take out of a cell that stays. */
    static @Nullable Node loneTarget(Catalog catalog, Write<?> write) {
        boolean isOfCell = write instanceof Write.RemoveCell
                || (write instanceof Write.Drain drain && drain.target() == Write.Target.CELL);
        return isOfCell ? null : targets(catalog, write).stream().findFirst().orElse(null);
    }

    /** A room's listeners move to its new cells at once, so if it has any, one of those must be open to them. */
    static boolean shutsOut(Catalog catalog, Write.AssignCells write) {
        return areDrained(catalog, write.cells(), List.of());
    }

    public static boolean hasOpenServer(Catalog catalog, Room room) {
        return catalog.nodes(Role.VOICE).stream().anyMatch(node -> room.allows(node.cell()) && isOpen(catalog, node));
    }

    /** Whether a withdrawal would take the last open server from a room that has these cells. */
    static boolean shutsOut(Catalog catalog, Write<?> withdrawal, List<String> cells) {
        return areDrained(catalog, cells, targets(catalog, withdrawal)) && !areDrained(catalog, cells, List.of());
    }

    /** Whether a withdrawal or an assignment must be judged again, since one that bears on it came after this version. */
    public static boolean isOvertaken(RegistryState state, Write<?> write, long version) {
        return state.lastWithdrawal() > version
                || roomsAtRisk(state.catalog(), write).stream()
                        .anyMatch(room ->
                                state.isAssignedSince(room, version) && shutsOut(state.catalog(), write, room.cells()));
    }

    /**
     * Throws {@link RefusedException}.
     *
     * @param partners the servers that share a stock WHEP player with the {@link #loneTarget}, if its directory has named them
     */
    void check(Write<?> write, @Nullable Headcount count, @Nullable List<String> partners) {
        List<Node> targets = targets(catalog, write);
        if (write instanceof Write.RemoveNode && targets.stream().allMatch(reports::isGone)) {
            return; // This is how a host that is gone is struck off, however the rest are doing.
        }
        for (Node node : targets) {
            if (reports.isOnAir(node)) {
                throw conflict(whyOnAir(node) + FORCE);
            }
        }
        List<Node> leaving =
                targets.stream().filter(node -> isOpen(catalog, node)).toList();
        if (leaving.isEmpty()) {
            return;
        }
        List<Node> remaining = catalog.nodes(Role.VOICE).stream()
                .filter(node -> isOpen(catalog, node) && reports.works(node) && !leaving.contains(node))
                .toList();
        if (remaining.isEmpty()) {
            throw conflict("no other voice server is known to work and take listeners, so all would be cut off."
                    + " Undrain, repair or add one first" + FORCE);
        }
        checkRooms(leaving.getFirst().cell(), remaining);
        checkSeats(leaving, remaining);
        if (count != null) {
            checkSeatsOfAssignedRooms(leaving, remaining, count);
        }
        if (partners != null) {
            checkPartners(leaving.getFirst(), remaining, partners);
        } else if (loneTarget(catalog, write) != null && mayPlay(leaving.getFirst())) {
            checkPossiblePartners(leaving.getFirst());
        }
    }

    /** With no word from the directory, any other server of the cell may share a player with it. */
    private void checkPossiblePartners(Node leaving) {
        for (Node other : catalog.nodes(Role.VOICE, leaving.cell())) {
            if (!isOpen(catalog, other) || !mayPlay(other)) {
                throw conflict("the directory of " + leaving.cell() + " does not answer, and some stock WHEP players"
                        + " may hear only " + leaving.name() + " and " + other.name()
                        + ". Repair the directory, or undrain or repair that server, first" + FORCE);
            }
        }
    }

    private boolean mayPlay(Node server) {
        return reports.isSeen(server) || reports.runsUnseen(server);
    }

    /** A stock player knows two servers, and cannot be told of a third. */
    private static void checkPartners(Node leaving, List<Node> remaining, List<String> partners) {
        for (String partner : partners) {
            if (remaining.stream().noneMatch(node -> node.name().equals(partner))) {
                throw conflict("some stock WHEP players can hear only " + leaving.name() + " and "
                        + (partner.isEmpty()
                                ? "a server that has been removed. Wait until they have left"
                                : partner + ". Undrain or repair that one first")
                        + FORCE);
            }
        }
    }

    static String whyOnAir(Node server) {
        return "a speaker who has the floor comes in through " + server.name()
                + ", by WHIP, RTP or a WebSocket. Move that speaker to another node first";
    }

    private void checkRooms(String cell, List<Node> remaining) {
        Set<String> open = remaining.stream().map(Node::cell).collect(Collectors.toSet());
        if (open.contains(cell)) {
            return;
        }
        for (Room room :
                catalog.rooms().assigned().filter(each -> each.allows(cell)).toList()) {
            if (isLive.test(room) && open.stream().noneMatch(room::allows)) {
                throw conflict("room \"" + room.name() + "\" has no other cell that works and takes listeners."
                        + " Assign it one first" + FORCE);
            }
        }
    }

    private void checkSeats(List<Node> leaving, List<Node> remaining) {
        long unseen = leaving.stream().mapToLong(reports::mostUnlisted).sum();
        long listeners = reports.listeners() + unseen;
        long seats = remaining.stream().mapToLong(Node::seats).sum();
        if (listeners > seats && leaving.stream().anyMatch(node -> reports.mostListeners(node) > 0)) {
            throw conflict(
                    "the voice servers that would remain have " + seats + " seats for " + listeners + " listeners"
                            + (unseen > 0 ? ", if those are full whose directory does not answer" : "")
                            + ". Undrain, repair or add some first" + FORCE);
        }
    }

    /** Each set of cells must have the seats for all who lose theirs and may go nowhere else. */
    private void checkSeatsOfAssignedRooms(List<Node> leaving, List<Node> remaining, Headcount count) {
        if (leaving.stream().allMatch(node -> reports.mostListeners(node) == 0)) {
            return;
        }
        Map<String, Long> unseatedByCell = catalog.nodes(Role.VOICE).stream()
                .filter(node -> !remaining.contains(node))
                .collect(Collectors.groupingBy(Node::cell, Collectors.summingLong(reports::mostListeners)));
        List<Room> assigned =
                count.rooms().filter(room -> !room.cells().isEmpty()).toList();
        Set<Set<String>> checked = new HashSet<>();
        for (Room room : assigned) {
            if (count.listenersIn(room, leaving.getFirst().cell()) == 0 || !checked.add(Set.copyOf(room.cells()))) {
                continue;
            }
            List<Room> confined = assigned.stream()
                    .filter(other -> room.cells().containsAll(other.cells()))
                    .toList();
            long movers = unseatedByCell.entrySet().stream()
                    .mapToLong(cell -> Math.min(
                            cell.getValue(),
                            confined.stream()
                                    .mapToLong(each -> count.listenersIn(each, cell.getKey()))
                                    .sum()))
                    .sum();
            long free = remaining.stream()
                    .filter(node -> room.allows(node.cell()))
                    .mapToLong(node -> Math.max(0, node.seats() - reports.mostListeners(node)))
                    .sum();
            if (movers > free) {
                throw conflict("the cells of room \"" + room.name() + "\" would have " + free + " free seats for "
                        + movers + " listeners who must move. Assign it another cell, or add servers, first" + FORCE);
            }
        }
    }

    private static List<Node> targets(Catalog catalog, Write.Target target, String name) {
        if (target == Write.Target.CELL) {
            Cell cell = catalog.cell(name);
            return cell == null || cell.drainByMs() != 0 ? List.of() : catalog.nodes(Role.VOICE, name);
        }
        Node node = catalog.node(name);
        return node != null && node.has(Role.VOICE) && node.drainByMs() == 0 ? List.of(node) : List.of();
    }

    private static boolean areDrained(Catalog catalog, List<String> cells, List<Node> leaving) {
        return !cells.isEmpty() && cells.stream().allMatch(cell -> isDrained(catalog, cell, leaving));
    }

    private static boolean isDrained(Catalog catalog, String cell, List<Node> leaving) {
        List<Node> servers = catalog.nodes(Role.VOICE, cell);
        return !servers.isEmpty()
                && servers.stream().noneMatch(server -> isOpen(catalog, server) && !leaving.contains(server));
    }

    static boolean isOpen(Catalog catalog, Node server) {
        Cell cell = catalog.cell(server.cell());
        return server.drainByMs() == 0 && cell != null && cell.drainByMs() == 0;
    }

    private static RefusedException conflict(String message) {
        return new RefusedException(Problem.CONFLICT, message);
    }
}
