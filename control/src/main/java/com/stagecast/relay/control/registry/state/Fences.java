package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fences whose barrier has yet to pass, oldest first. A room's fences go by its name and outlive it, so that the
 * speaker of an ended room is silent before anybody speaks in a new room of that name.
 */
public final class Fences {
    private final Map<Long, Fence> byVersion = new LinkedHashMap<>();
    private final Map<String, List<Fence>> byRoom = new HashMap<>();

    public Collection<Fence> all() {
        return Collections.unmodifiableCollection(byVersion.values());
    }

    public @Nullable Fence at(long version) {
        return byVersion.get(version);
    }

    /** The version of the oldest fence under a room's name, or {@code Long.MAX_VALUE} if there is none. */
    public long oldestOf(String room) {
        List<Fence> fences = byRoom.get(room);
        return fences == null ? Long.MAX_VALUE : fences.getFirst().version();
    }

    /** Whether a later fence of the same room shuts out all that this one does. */
    public boolean isOvertaken(Fence fence) {
        return namesakesOf(fence)
                .anyMatch(other -> other.roomId() == fence.roomId() && other.version() > fence.version());
    }

    /** Whether an earlier room of the same name may still be heard. */
    public boolean followsNamesake(Fence fence) {
        return namesakesOf(fence).anyMatch(other -> other.roomId() < fence.roomId());
    }

    void add(Fence fence) {
        byVersion.put(fence.version(), fence);
        if (fence.isOfRoom()) {
            byRoom.computeIfAbsent(fence.room(), _ -> new ArrayList<>(1)).add(fence);
        }
    }

    /** Removes it with those that it has overtaken. */
    void pass(Fence fence) {
        namesakesOf(fence)
                .filter(other -> other.roomId() == fence.roomId() && other.version() < fence.version())
                .toList()
                .forEach(this::remove);
        remove(fence);
    }

    /** Whether the room, or an earlier one of its name, has a fence up to this version. */
    public boolean holdUp(Room room, long version) {
        return byRoom.getOrDefault(room.name(), List.of()).stream()
                .anyMatch(fence -> fence.roomId() <= room.id() && fence.version() <= version);
    }

    private Stream<Fence> namesakesOf(Fence fence) {
        return byRoom.getOrDefault(fence.room(), List.of()).stream();
    }

    private void remove(Fence fence) {
        byVersion.remove(fence.version());
        byRoom.computeIfPresent(fence.room(), (_, fences) -> {
            fences.remove(fence);
            return fences.isEmpty() ? null : fences;
        });
    }

    void removeAllOf(Room room) {
        byRoom.getOrDefault(room.name(), List.of()).stream()
                .filter(fence -> fence.roomId() == room.id())
                .toList()
                .forEach(this::remove);
    }

    Consumer<Writer> snapshot() {
        List<Fence> copy = List.copyOf(all());
        return out -> out.list(copy, Fence::write);
    }

    void restore(Reader in) {
        byVersion.clear();
        byRoom.clear();
        in.list(Fence::read).forEach(this::add);
    }
}
