package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A broker's {@link Microphone}s, by room and speaker. */
final class Microphones {
    private final Catalog catalog;
    private final Numbering numbering;
    private final Long2ObjectMap<Map<String, Microphone>> byRoom = new Long2ObjectLinkedOpenHashMap<>();
    private final Departed departed = new Departed();

    Microphones(Catalog catalog, Numbering numbering) {
        this.catalog = catalog;
        this.numbering = numbering;
    }

    /** Makes it if there is none. */
    Microphone of(long room, String speaker) {
        return byRoom.computeIfAbsent(room, _ -> new LinkedHashMap<>())
                .computeIfAbsent(speaker, _ -> new Microphone(room, speaker, departed.take(room, speaker), numbering));
    }

    @Nullable
    Microphone find(long room, String speaker) {
        return byRoom.getOrDefault(room, Map.of()).get(speaker);
    }

    Collection<Microphone> in(long room) {
        return byRoom.getOrDefault(room, Map.of()).values();
    }

    void forEach(Consumer<Microphone> action) {
        byRoom.values().forEach(room -> room.values().forEach(action));
    }

    void forgetUnused() {
        byRoom.values()
                .forEach(room -> room.values().stream().filter(this::isUnused).forEach(departed::keep));
        byRoom.values().removeIf(room -> room.values().removeIf(this::isUnused) && room.isEmpty());
    }

    /** The holder's sequences are kept however long they stay away, for they return under the same grant. */
    private boolean isUnused(Microphone microphone) {
        Room room = catalog.room(microphone.room);
        return microphone.connections.isEmpty()
                && microphone.callsMissed == CensusTaker.FORGOTTEN_AFTER_CALLS
                && (room == null || !room.floor().speaker().equals(microphone.speaker));
    }
}
