package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.log.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The fences whose barrier has yet to pass, oldest first. A room's fences go by its name and outlive it, so that the
 * speaker of an ended room is silent before anybody speaks in a new room of that name.
 */
public final class Fences {
    private final Map<Long, Fence> byVersion = new LinkedHashMap<>();
    private final Map<String, List<Fence>> byRoom = new HashMap<>();
    private int moves;

    /** Snapshots from before cues lack these two, so what a command does depends on them only under a cue. */
    private final Map<Long, Leaver> leavers = new LinkedHashMap<>();

    private final Map<Long, Long> waitsNs = new LinkedHashMap<>();

    private final List<Consumer<Fence>> watchers = new ArrayList<>();

    /** Whom a notice ends, and the fence that they were themselves waiting for, if any. */
    private record Leaver(Floor floor, long behind) {}

    /** The watcher hears of each fence that is raised, scheduled or removed. That is in the middle of a command, so it only takes note. */
    public void watch(Consumer<Fence> watcher) {
        watchers.add(watcher);
    }

    public Collection<Fence> all() {
        return Collections.unmodifiableCollection(byVersion.values());
    }

    public @Nullable Fence at(long version) {
        return byVersion.get(version);
    }

    /** How many rooms are moving. */
    public int moves() {
        return moves;
    }

    /** The version of the oldest fence under a room's name, or {@code Long.MAX_VALUE} if there is none. */
    public long oldestOf(String room) {
        List<Fence> fences = byRoom.get(room);
        return fences == null ? Long.MAX_VALUE : fences.getFirst().version();
    }

    /** Whether a later fence of the same room shuts out all that this one does. */
    public boolean isOvertaken(Fence fence) {
        return has(fence.room(), other -> other.roomId() == fence.roomId() && other.version() > fence.version());
    }

    /** Whether an earlier room of the same name may still be heard. */
    public boolean followsNamesake(Fence fence) {
        return has(fence.room(), other -> other.roomId() < fence.roomId());
    }

    /** The floor that a notice ends, if this member knows it and nobody before its speaker can be heard any more. */
    public @Nullable Floor leaverOf(Fence notice) {
        Leaver leaver = leavers.get(notice.version());
        return leaver == null || at(leaver.behind()) != null ? null : leaver.floor();
    }

    /** The floor that is heard until a room's cue is due, or null if it has no cue or that holder has been removed. */
    public @Nullable Floor holderUnderCue(Room room) {
        Fence notice = room.notice().isCued() ? at(room.notice().fence()) : null;
        return notice == null ? null : leaverOf(notice);
    }

    /** The room with the floor that its listeners hear. */
    public Room asHeard(Room room) {
        Floor holder = holderUnderCue(room);
        return holder == null ? room : room.with(holder);
    }

    /** How long after it was committed a notice's schedule is over, or 0 if it has none. */
    public long waitNs(Fence notice) {
        return waitsNs.getOrDefault(notice.version(), 0L);
    }

    void setWait(long notice, long afterNs) {
        waitsNs.put(notice, afterNs);
        onChanged(Objects.requireNonNull(at(notice)));
    }

    /** One who is removed while under notice talks on no more. */
    void onRemoved(Room room, String participant) {
        leavers.computeIfPresent(
                room.notice().fence(), (_, leaver) -> leaver.floor().speaker().equals(participant) ? null : leaver);
    }

    void setLeaver(long notice, Room before) {
        Floor floor = new Floor(before.floor().grant(), before.floor().speaker(), false);
        leavers.put(notice, new Leaver(floor, before.notice().fence()));
    }

    void add(Fence fence) {
        byVersion.put(fence.version(), fence);
        if (fence.isOfMove()) {
            moves++;
        } else if (fence.isOfRoom()) {
            byRoom.computeIfAbsent(fence.room(), _ -> new ArrayList<>(1)).add(fence);
        }
        onChanged(fence);
    }

    /** Removes it with those that it has overtaken. */
    void pass(Fence fence) {
        for (Fence other : namesakesOf(fence)) {
            if (other.roomId() == fence.roomId() && other.version() < fence.version()) {
                remove(other);
            }
        }
        remove(fence);
    }

    /** Whether the room, or an earlier one of its name, has a fence up to this version. */
    public boolean holdUp(Room room, long version) {
        return has(room.name(), fence -> fence.roomId() <= room.id() && fence.version() <= version);
    }

    private boolean has(String room, Predicate<Fence> wanted) {
        for (Fence fence : byRoom.getOrDefault(room, List.of())) {
            if (wanted.test(fence)) {
                return true;
            }
        }
        return false;
    }

    private void onChanged(Fence fence) {
        watchers.forEach(watcher -> watcher.accept(fence));
    }

    /** The open fences of all rooms that have had this one's name. */
    public List<Fence> namesakesOf(Fence fence) {
        return List.copyOf(byRoom.getOrDefault(fence.room(), List.of()));
    }

    private void remove(Fence fence) {
        moves -= fence.isOfMove() ? 1 : 0;
        byVersion.remove(fence.version());
        leavers.remove(fence.version());
        waitsNs.remove(fence.version());
        byRoom.computeIfPresent(fence.room(), (_, fences) -> {
            fences.remove(fence);
            return fences.isEmpty() ? null : fences;
        });
        onChanged(fence);
    }

    void removeAllOf(Room room) {
        byRoom.getOrDefault(room.name(), List.of()).stream()
                .filter(fence -> fence.roomId() == room.id())
                .toList()
                .forEach(this::remove);
    }

    Table<?> table() {
        return new Table<Fence>(() -> List.copyOf(all()), Fence::write, Fence::read, stored -> {
            all().forEach(this::onChanged);
            byVersion.clear();
            byRoom.clear();
            moves = 0;
            stored.forEach(this::add);
        });
    }

    Table<?> leaversTable() {
        return Table.ofMap(
                leavers,
                (out, row) -> {
                    Floor floor = row.getValue().floor();
                    out.varint(row.getKey()).varint(floor.grant()).text(floor.speaker());
                    out.varint(row.getValue().behind());
                },
                in -> Map.entry(in.varint(), new Leaver(new Floor(in.varint(), in.text(), false), in.varint())));
    }

    Table<?> waitsTable() {
        return Table.ofMap(
                waitsNs,
                (out, row) -> out.varint(row.getKey()).varint(row.getValue()),
                in -> Map.entry(in.varint(), in.varint()));
    }
}
