package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Electorate;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Level;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What each write does to nodes and cells, and with them to the lanes' voters. */
final class ClusterRules {
    static final int MAX_NODES = 10_000;
    private static final int MIN_REGISTRY_NODES = 3;
    static final int MAX_CELLS = 256;

    private final Catalog catalog;
    private final CatalogFeed feed;
    private final SlotRules slots;
    private final RoomRules rooms;
    private final List<FormerVoters> formerVoters;

    /** Removed, and not added again. {@link OldLog} needs them to replay a restore of records 2. */
    final Set<String> removedCells = new TreeSet<>();

    /** The catalog version of the last drain or undrain, of any cell or node. */
    long drainRevision;

    ClusterRules(Catalog catalog, CatalogFeed feed, SlotRules slots, RoomRules rooms, List<FormerVoters> formerVoters) {
        this.catalog = catalog;
        this.feed = feed;
        this.slots = slots;
        this.rooms = rooms;
        this.formerVoters = formerVoters;
    }

    void putNode(Node node) {
        Node old = catalog.node(node.name());
        if (old == null) {
            addNode(node);
        } else if (Set.copyOf(old.roles()).equals(Set.copyOf(node.roles()))
                && old.cell().equals(node.cell())
                && old.lane() == node.lane()) {
            feed.publish(node.withDrain(old.drainByMs()));
        } else {
            throw conflict("a node's roles, cell and lane cannot change; remove it and add it again");
        }
    }

    void removeNode(String name, boolean outOfGroup) {
        Node node = requireNode(name);
        if (!outOfGroup || catalog.nodes(Role.REGISTRY).size() == 1) {
            requireRemovable(node);
        }
        Cell cell = catalog.cell(node.cell());
        if (cell != null && cell.voter(node.lane()).equals(name)) {
            requireVoteMayGo(node.lane());
            publishVoters(withVoter(cell, node.lane(), ""));
        }
        slots.deposeEverywhere(name);
        feed.publish(new Entry.Removal(Entry.Removal.Kind.NODE, name));
    }

    void forget(String server) {
        if (catalog.node(server) != null) {
            feed.publish(new Entry.Removal(Entry.Removal.Kind.NODE, server));
        }
    }

    /** A new cell has no vote until its bridges have shown up, or it would hold up every barrier until then. */
    void putCell(String name, int weight) {
        Cell old = catalog.cell(name);
        if (old == null && catalog.cells().size() >= MAX_CELLS) {
            throw new RefusedException(Problem.LIMIT_REACHED, "there are " + MAX_CELLS + " cells already");
        }
        removedCells.remove(name);
        feed.publish(old == null ? new Cell(name, weight, 0, "", "") : old.with(weight, old.drainByMs()));
    }

    void removeCell(String name, long atMs) {
        Cell cell = requireCell(name);
        List<Node> nodes = catalog.nodes().stream()
                .filter(node -> node.cell().equals(name))
                .toList();
        nodes.forEach(this::requireRemovable);
        List<Room> assigned = catalog.rooms()
                .assigned()
                .filter(room -> room.cells().contains(name))
                .toList();
        for (Room room : assigned) {
            if (room.cells().size() == 1) {
                throw conflict("room \"" + room.name() + "\" is assigned to this cell alone");
            }
        }
        for (Lane lane : Lane.values()) {
            if (!cell.voter(lane).isEmpty()) {
                requireVoteMayGo(lane);
            }
        }
        for (Room room : assigned) {
            rooms.assign(
                    room.name(),
                    room.cells().stream().filter(each -> !each.equals(name)).toList(),
                    atMs);
        }
        publishVoters(new Cell(name, 0, cell.drainByMs(), "", ""));
        nodes.forEach(node -> removeNode(node.name(), false));
        feed.publish(new Entry.Removal(Entry.Removal.Kind.CELL, name));
        removedCells.add(name);
    }

    /** Makes a change and counts it, unless the caller has not seen the last. */
    void reviseDrains(long expected, Runnable change) {
        if (expected != Write.ANY_REVISION && expected != drainRevision) {
            throw new RefusedException(
                    Problem.REVISION_CHANGED, "the cluster's drain_revision is " + drainRevision + ", not " + expected);
        }
        change.run();
        drainRevision = catalog.version();
    }

    /** It has no row before the first drain. */
    Table<Long> drainRevisionTable() {
        return new Table<>(
                () -> drainRevision == 0 ? List.of() : List.of(drainRevision),
                Writer::varint,
                Reader::varint,
                stored -> drainRevision = stored.isEmpty() ? 0 : stored.getFirst());
    }

    /** A deadline of 0 ends the drain. */
    void drain(Write.Target target, String name, long byMs) {
        if (target == Write.Target.NODE) {
            feed.publish(requireNode(name).withDrain(byMs));
        } else {
            Cell cell = requireCell(name);
            feed.publish(cell.with(cell.weight(), byMs));
        }
    }

    void raise(Level level) {
        if (!level.cell().equals(Level.CLUSTER)) {
            requireCell(level.cell());
        }
        if (level.number() < catalog.level(level.cell())) {
            throw conflict("level " + catalog.level(level.cell()) + " is in force, and only a restore goes back");
        }
        keep(level);
    }

    void keep(Level level) {
        if (level.number() > catalog.level(level.cell())
                && (level.cell().equals(Level.CLUSTER) || catalog.cell(level.cell()) != null)) {
            feed.publish(level);
        }
    }

    void noteHistory(String name, Cell.History history) {
        Cell cell = catalog.cell(name);
        if (cell != null && !cell.history().equals(history)) {
            feed.publish(cell.with(history));
        }
    }

    void enlist(String name) {
        Node bridge = catalog.node(name);
        Cell cell = bridge == null ? null : catalog.cell(bridge.cell());
        if (bridge != null && cell != null && bridge.has(Role.BRIDGE) && !isChanging(bridge.lane())) {
            publishVoters(withVoter(cell, bridge.lane(), name));
        }
    }

    /** Takes these bridges' votes with nobody's confirmation. Only a restore may, since it waits for the brokers instead. */
    void dropVoters(Predicate<String> goes) {
        for (Cell before : List.copyOf(catalog.cells())) {
            Cell cell = before;
            for (Lane lane : Lane.values()) {
                cell = goes.test(cell.voter(lane)) ? cell.with(lane, "", List.of()) : cell;
            }
            if (!cell.equals(before)) {
                feed.publish(cell);
            }
        }
    }

    void appoint(String name, Lane lane, List<String> seconds) {
        Cell cell = catalog.cell(name);
        if (cell != null && !cell.seconds(lane).equals(seconds) && !isChanging(lane)) {
            publishVoters(cell.with(lane, cell.voter(lane), seconds));
        }
    }

    private void addNode(Node node) {
        if (catalog.nodes().size() >= MAX_NODES) {
            throw new RefusedException(Problem.LIMIT_REACHED, "there are " + MAX_NODES + " nodes already");
        }
        if (!node.cell().isEmpty() && catalog.cell(node.cell()) == null) {
            putCell(node.cell(), Cell.DEFAULT_WEIGHT);
        }
        feed.publish(node);
        if (node.has(Role.BROKER) && !node.spare()) {
            slots.addVacant(node.lane());
        }
    }

    /** Publishes a cell whose voters may differ, and keeps the former ones for the barrier to block as well. */
    private void publishVoters(Cell cell) {
        List<FormerVoters> before = Stream.of(Lane.values())
                .map(lane -> new FormerVoters(lane, Electorate.of(catalog, lane), catalog.version() + 1))
                .toList();
        feed.publish(cell);
        before.stream()
                .filter(former -> !former.voters().equals(Electorate.of(catalog, former.lane())))
                .forEach(formerVoters::add);
    }

    /** Those who remain must be able to confirm the change, since a bridge that is removed may never be heard again. */
    private void requireVoteMayGo(Lane lane) {
        if (catalog.voters(lane).size() == 1) {
            throw conflict("this would take the last voting bridge of lane " + lane);
        }
        if (isChanging(lane)) {
            throw conflict("the cells have yet to confirm the last change to lane " + lane + "'s voting bridges");
        }
    }

    private boolean isChanging(Lane lane) {
        return formerVoters.stream().anyMatch(former -> former.lane() == lane);
    }

    /** The catalog only says whom to dial; who votes in the registry is for its log to say. */
    private void requireRemovable(Node node) {
        long members =
                catalog.nodes().stream().filter(each -> each.has(Role.REGISTRY)).count();
        if (node.has(Role.REGISTRY) && members <= MIN_REGISTRY_NODES) {
            throw conflict("node \"" + node.name() + "\" is a member of the registry: add its successor first");
        }
    }

    private Node requireNode(String name) {
        Node node = catalog.node(name);
        if (node == null) {
            throw RefusedException.notFound("node", name);
        }
        return node;
    }

    private Cell requireCell(String name) {
        Cell cell = catalog.cell(name);
        if (cell == null) {
            throw RefusedException.notFound("cell", name);
        }
        return cell;
    }

    private static Cell withVoter(Cell cell, Lane lane, String voter) {
        return cell.with(lane, voter, cell.seconds(lane));
    }

    private static RefusedException conflict(String message) {
        return new RefusedException(Problem.CONFLICT, message);
    }
}
