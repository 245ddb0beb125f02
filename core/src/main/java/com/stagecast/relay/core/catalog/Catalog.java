package com.stagecast.relay.core.catalog;

import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntCollections;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The registry's records as of one version: nodes, cells, broker slots and rooms. Every role keeps a whole copy, so
 * that none has to ask the registry anything in order to carry audio. Each entry raises the version by one.
 *
 * <p>At a voice server, the floor of a room that it does not carry reads as free.
 */
public final class Catalog {
    private final NavigableMap<String, Node> nodes = new TreeMap<>();
    private final Map<String, Long> leavers = new TreeMap<>();
    private final Set<String> unlisted = new TreeSet<>();
    private final NavigableMap<String, Cell> cells = new TreeMap<>();
    private final NavigableMap<Integer, Slot> slots = new TreeMap<>();
    private final NavigableMap<String, RemovedParticipant> removedParticipants = new TreeMap<>();
    private final NavigableMap<String, Denial> denials = new TreeMap<>();
    private final NavigableMap<Long, Recording> recordings = new TreeMap<>();
    private final SignalRecords signals = new SignalRecords();
    private final Long2IntOpenHashMap removalsByRoom = new Long2IntOpenHashMap();
    private final Map<Lane, List<String>> voters = new EnumMap<>(Lane.class);

    /** Made when they are asked for, and dropped when a node changes. */
    private final Map<Role, List<Node>> nodesByRole = new EnumMap<>(Role.class);

    private final Map<Role, Map<String, List<Node>>> nodesByCell = new EnumMap<>(Role.class);
    /** Replaced as a whole, so that any thread may ask. */
    private volatile NavigableMap<String, Level> levels = new TreeMap<>();

    private RoomTable rooms = new RoomTable.Builder().build();
    private long version;
    private long heardOfVersion;
    private boolean catchingUp;
    private boolean inTouch = true;
    private long weight; // of all but the rooms
    private int retiredTokenKeys;

    /** Starts at version 0, which knows only whom to ask for the real catalog. */
    public Catalog(List<Node> seeds) {
        seeds.forEach(this::put);
    }

    public long version() {
        return version;
    }

    /** Whether a level is in force everywhere. Any thread may ask. */
    public boolean hasLevel(int level) {
        return level(Level.CLUSTER) >= level;
    }

    /** Whether a level is in force for what stays inside a cell. Any thread may ask. */
    public boolean hasLevel(String cell, int level) {
        return level(cell) >= level;
    }

    /** The level in force in a cell, or in {@link Level#CLUSTER}. */
    public int level(String cell) {
        Map<String, Level> all = levels;
        return Math.max(numberOf(all.get(Level.CLUSTER)), numberOf(all.get(cell)));
    }

    private static int numberOf(@Nullable Level level) {
        return level == null ? Levels.FIRST : level.number();
    }

    /** Those that have been raised, the cluster's first. */
    public Collection<Level> levels() {
        return Collections.unmodifiableCollection(levels.values());
    }

    /** The {@link Weight} of all its records. */
    public long weight() {
        return weight + rooms.weight() + signals.weight();
    }

    /** Whether it is as new as the registry's, as far as its role can know. */
    public boolean hasCaughtUp() {
        return version > 0 && !catchingUp;
    }

    public void setCatchingUp(boolean behind) {
        catchingUp = behind;
    }

    /** The newest version that its role's sources have, or know of. */
    public long heardOfVersion() {
        return heardOfVersion;
    }

    public void setHeardOfVersion(long newest) {
        heardOfVersion = newest;
    }

    /** Whether it lacks a version that is known to exist, if only for a moment. */
    public boolean isBehind() {
        return version < heardOfVersion;
    }

    /** Whether it knows of no newer version, and word of one would get here. A registry that is cut off goes on taking writes. */
    public boolean isUpToDate() {
        return inTouch && !isBehind();
    }

    /** Whether its sources bring word of the registry's leader. */
    public boolean isInTouch() {
        return inTouch;
    }

    public void setInTouch(boolean isInTouch) {
        inTouch = isInTouch;
    }

    /** What to tell a client that names a room which is not here. */
    public Reason whyNoRoom() {
        return hasCaughtUp() && isUpToDate() ? Reason.NO_SUCH_ROOM : Reason.UNAVAILABLE;
    }

    /** Takes the entry that makes the next version. */
    public void append(Entry entry) {
        put(entry);
        version++;
    }

    /** Passes over an entry that changes only a floor. */
    public void skip() {
        version++;
    }

    /** Replaces everything by the {@link #entries()} of another version. */
    public void restore(long newVersion, Records records) {
        List.of(nodes, cells, slots, removedParticipants, denials, recordings, removalsByRoom, voters)
                .forEach(each -> each.clear());
        onNodesChanged();
        signals.clear();
        unlisted.clear();
        weight = 0;
        retiredTokenKeys = 0;
        rooms = records.rooms.copy();
        NavigableMap<String, Level> restored = new TreeMap<>();
        for (Entry entry : records.others) {
            if (entry instanceof Level level) {
                restored.put(level.cell(), level);
            } else {
                put(entry);
            }
        }
        levels = restored;
        version = newVersion;
    }

    /** A copy of every record. */
    public Records entries() {
        List<Entry> others = new ArrayList<>();
        List.of(levels, nodes, cells, slots, removedParticipants, denials, recordings)
                .forEach(each -> others.addAll(each.values()));
        signals.addAllTo(others);
        others.removeIf(entry -> entry instanceof Node node && unlisted.contains(node.name()));
        return new Records(others, rooms.copy());
    }

    /** Adds a joined server that this version lacks because the registry lost it. It is part of no copy. */
    public void keep(Node server) {
        put(server);
        unlisted.add(server.name());
    }

    /** Drops the servers that were kept and have not been listed again, and says whether there were any. */
    public boolean dropUnlisted() {
        boolean any = !unlisted.isEmpty();
        unlisted.forEach(server -> put(new Entry.Removal(Entry.Removal.Kind.NODE, server)));
        unlisted.clear();
        return any;
    }

    /** A voice server that has said that it is leaving reads as draining. */
    public @Nullable Node node(String name) {
        Node node = nodes.get(name);
        Long byMs = leavers.isEmpty() ? null : leavers.get(name);
        return node == null || byMs == null || (node.drainByMs() != 0 && node.drainByMs() < byMs)
                ? node
                : node.withDrain(byMs);
    }

    /** For a voice server, which hears from its peers by when they leave, or 0. That is part of no version, and needs no registry. */
    public void setLeaving(String server, long byMs) {
        if (byMs == 0) {
            leavers.remove(server);
        } else {
            leavers.put(server, byMs);
        }
    }

    public Collection<Node> nodes() {
        return Collections.unmodifiableCollection(nodes.values());
    }

    public List<Node> nodes(Role role) {
        return nodesByRole.computeIfAbsent(
                role,
                _ -> nodes.values().stream().filter(node -> node.has(role)).toList());
    }

    public List<Node> nodes(Role role, String cell) {
        return nodesByCell
                .computeIfAbsent(
                        role,
                        _ -> nodes(role).stream()
                                .collect(Collectors.groupingBy(Node::cell, Collectors.toUnmodifiableList())))
                .getOrDefault(cell, List.of());
    }

    public @Nullable Cell cell(String name) {
        return cells.get(name);
    }

    public Collection<Cell> cells() {
        return Collections.unmodifiableCollection(cells.values());
    }

    /** The bridges that vote on the leases of a lane's brokers, one for each voting cell. */
    public List<String> voters(Lane lane) {
        return voters.computeIfAbsent(
                lane,
                _ -> cells.values().stream()
                        .map(cell -> cell.voter(lane))
                        .filter(voter -> !voter.isEmpty())
                        .toList());
    }

    public @Nullable Slot slot(int id) {
        return slots.get(id);
    }

    /**
     * A room's slot as that room finds it. It reads as deposed while the room is moving there and the slot's broker must wait: at first, and to the
     * end of the move if that broker has a later epoch, which would fence the one that is left.
     */
    public @Nullable Slot slot(Room room, Lane lane) {
        Slot slot = slots.get(room.slot(lane));
        Slot left = slotLeftBy(room, lane);
        return slot == null
                        || left == null
                        || (room.moves().step() != Moves.Step.FORMER
                                && slot.epoch() < room.moves().since())
                ? slot
                : slot.with(left.lastHolder().isEmpty() ? "" : slot.broker(), slot.epoch(), left.lastHolder());
    }

    /** The slot that a room is moving from, if that is in this lane. */
    public @Nullable Slot slotLeftBy(Room room, Lane lane) {
        Slot left = room.moves().isUnderWay() ? slots.get(room.moves().from()) : null;
        return left != null && left.lane() == lane ? left : null;
    }

    public Collection<Slot> slots() {
        return Collections.unmodifiableCollection(slots.values());
    }

    /** The broker that holds a room's slot in a lane, or null while the slot is vacant. */
    public @Nullable Node broker(Room room, Lane lane) {
        Slot slot = slots.get(room.slot(lane));
        return slot == null ? null : nodes.get(slot.broker());
    }

    public @Nullable Room room(String name) {
        return rooms.get(name);
    }

    /** A room above this copy's version has not ended: it is only newer. */
    public boolean hasEnded(long room) {
        return room <= version() && room(room) == null;
    }

    public @Nullable Room room(long id) {
        return rooms.get(id);
    }

    public RoomTable rooms() {
        return rooms;
    }

    /** For a voice server, which learns of floors apart from the versions. */
    public void amend(Room room) {
        rooms.put(room);
    }

    public @Nullable RemovedParticipant removedParticipant(long room, String participant) {
        return removedParticipants.get(RemovedParticipant.key(room, participant));
    }

    /** Whether a removal bars the participant's token that was issued at this time. */
    public boolean isRemoved(long room, String participant, long issuedAtMs) {
        RemovedParticipant removed = removedParticipant(room, participant);
        return removed != null && issuedAtMs < removed.admitsFromMs();
    }

    /**
     * The oldest date of a token that no removal bars so far. A session that is dated so when it is admitted is ended
     * by any later removal, whatever the clocks that dated its token and that removal.
     */
    public long admitsFromMs(long room, String participant) {
        RemovedParticipant removed = removedParticipant(room, participant);
        return removed == null ? 0 : removed.admitsFromMs();
    }

    public Collection<RemovedParticipant> removedParticipants() {
        return Collections.unmodifiableCollection(removedParticipants.values());
    }

    public Collection<RemovedParticipant> removedParticipants(long room) {
        return Collections.unmodifiableCollection(removedFrom(room));
    }

    private Collection<RemovedParticipant> removedFrom(long room) {
        return removedParticipants
                .subMap(RemovedParticipant.key(room, ""), room + "0") // '0' follows '/'
                .values();
    }

    /** Whether a removal is from an open room, and would bar more than this copy does. */
    public boolean lacks(RemovedParticipant removed) {
        RemovedParticipant known = removedParticipants.get(removed.key());
        return room(removed.room()) != null && (known == null || known.atMs() < removed.atMs());
    }

    /** Adds a removal that this version lacks because the registry lost it. */
    public void keep(RemovedParticipant removed) {
        put(removed);
    }

    public @Nullable Denial denial(Denial.Kind kind, String name) {
        return denials.get(Denial.key(kind, name));
    }

    public Collection<Denial> denials() {
        return Collections.unmodifiableCollection(denials.values());
    }

    public @Nullable Recording recording(long id) {
        return recordings.get(id);
    }

    /** By id. */
    public NavigableMap<Long, Recording> recordings() {
        return Collections.unmodifiableNavigableMap(recordings);
    }

    public SignalRecords signals() {
        return signals;
    }

    public int retiredTokenKeyCount() {
        return retiredTokenKeys;
    }

    public int removedParticipantCount() {
        return removedParticipants.size();
    }

    /** For each room that has any. */
    public IntCollection removedParticipantCounts() {
        return IntCollections.unmodifiable(removalsByRoom.values());
    }

    public int removedParticipantCount(long room) {
        return removalsByRoom.get(room);
    }

    private void put(Entry entry) {
        switch (entry) {
            case Node node -> {
                put(nodes, node.name(), node);
                unlisted.remove(node.name());
                onNodesChanged();
            }
            case Cell cell -> {
                put(cells, cell.name(), cell);
                voters.clear();
            }
            case Slot slot -> put(slots, slot.id(), slot);
            case RemovedParticipant removed -> {
                removalsByRoom.addTo(removed.room(), removedParticipants.containsKey(removed.key()) ? 0 : 1);
                put(removedParticipants, removed.key(), removed);
            }
            case Room room -> rooms.put(room);
            case Recording recording -> put(recordings, recording.id(), recording);
            case Denial denial -> {
                retiredTokenKeys +=
                        denial.kind() == Denial.Kind.TOKEN_KEY && !denials.containsKey(denial.key()) ? 1 : 0;
                put(denials, denial.key(), denial);
            }
            case Level level -> changeLevels(all -> all.put(level.cell(), level));
            case ReactionNames own -> signals.put(own);
            case LoweredHands word -> signals.put(word);
            case Entry.Removal removal -> remove(removal);
        }
    }

    private void changeLevels(Consumer<Map<String, Level>> change) {
        NavigableMap<String, Level> changed = new TreeMap<>(levels);
        change.accept(changed);
        levels = changed;
    }

    private void onNodesChanged() {
        nodesByRole.clear();
        nodesByCell.clear();
    }

    private <K, E extends Entry> void put(Map<K, E> table, K key, E entry) {
        weight += Weight.of(entry) - Weight.of(table.put(key, entry));
    }

    private void remove(Entry.Removal removal) {
        switch (removal.kind()) {
            case NODE -> {
                weight -= Weight.of(nodes.remove(removal.key()));
                onNodesChanged();
            }
            case CELL -> {
                weight -= Weight.of(cells.remove(removal.key()));
                changeLevels(all -> all.remove(removal.key()));
                voters.clear();
            }
            case RECORDING -> weight -= Weight.of(recordings.remove(Long.valueOf(removal.key())));
            case LOWERED_HANDS -> signals.remove(removal.key());
            case REMOVED_PARTICIPANT -> {
                RemovedParticipant lifted = removedParticipants.remove(removal.key());
                if (lifted != null) {
                    weight -= Weight.of(lifted);
                    removalsByRoom.addTo(lifted.room(), -1);
                }
            }
            case ROOM -> {
                Room ended = rooms.end(removal.key());
                if (ended != null) {
                    signals.endRoom(ended.id());
                    removalsByRoom.remove(ended.id());
                    Collection<RemovedParticipant> barred = removedFrom(ended.id());
                    weight -= barred.stream().mapToLong(Weight::of).sum();
                    barred.clear();
                }
            }
        }
    }
}
