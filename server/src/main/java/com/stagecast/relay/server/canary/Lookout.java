package com.stagecast.relay.server.canary;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.FollowedFloors;
import com.stagecast.relay.media.roster.Peers;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.media.voice.local.LocalListeners;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link Canary} must know from its voice server, on that server's thread. */
final class Lookout {
    /** Of the rooms with listeners, and of all rooms. It bounds the time taken from the voice server. */
    private static final int ROOMS_COMPARED = 256;

    private final String cell;
    private final Catalog catalog;
    private final FollowedFloors floors;
    private final Peers peers;
    private final LocalListeners local;

    /** When the canary last found each room silent. */
    private final Map<Long, Long> silentAtNs = new HashMap<>();

    private List<Room> followed = List.of();

    /**
     * @param awake whether this server runs the cell's canary
     * @param mayStay whether the room that it is in is still open in this cell
     * @param best the room to join, if there is any
     */
    record View(boolean awake, boolean mayStay, @Nullable Room best, List<Address> servers) {}

    Lookout(String cell, VoiceServer voice) {
        this.cell = cell;
        catalog = voice.mesh().catalog();
        floors = voice.mesh().feed().floors();
        peers = voice.peers();
        local = voice.local();
    }

    /** Does the same work asleep as awake, so that a survivor links no new code while it takes a lost server's seats. */
    View look(long currentRoom, boolean isSilent, long nowNs) {
        if (isSilent) {
            silentAtNs.put(currentRoom, nowNs);
        }
        silentAtNs.keySet().removeIf(room -> catalog.room(room) == null);
        Room current = catalog.room(currentRoom);
        List<Address> servers = catalog.nodes(Role.VOICE, cell).stream()
                .map(node -> node.addressOf(Role.VOICE))
                .toList();
        return new View(peers.runsCanary(), current != null && isOpenHere(current), bestRoom(), servers);
    }

    /** The cell's biggest room in which somebody speaks, which costs the cell no stream that it did not have. A server
     * knows that only of the rooms that it carries, so the others with a floor holder are tried in turn. */
    private @Nullable Room bestRoom() {
        List<Room> largestFirst = Stream.concat(
                        peers.rooms()
                                .limit(ROOMS_COMPARED)
                                .mapToObj(catalog::room)
                                .flatMap(Stream::ofNullable),
                        catalog.rooms().stream().limit(ROOMS_COMPARED))
                .filter(this::isOpenHere)
                .sorted(Comparator.comparingInt(room -> -peers.listeners(room.id())))
                .toList();
        follow(peers.runsCanary() ? largestFirst : List.of());
        return largestFirst.stream()
                .filter(room -> !local.recent(room.id()).isEmpty())
                .findFirst()
                .or(() -> largestFirst.stream()
                        .min(Comparator.comparing(
                                        (Room room) -> room.floor().speaker().isEmpty())
                                .thenComparingLong(room -> silentAtNs.getOrDefault(room.id(), 0L))))
                .orElse(null);
    }

    /** So that the next look knows which of them have a floor holder. */
    private void follow(List<Room> rooms) {
        for (Room room : rooms) {
            floors.follow(room.id());
        }
        for (Room room : followed) {
            floors.drop(room.id());
        }
        followed = rooms;
    }

    private boolean isOpenHere(Room room) {
        Cell here = catalog.cell(cell);
        return here != null && here.drainByMs() == 0 && room.seatsIn(cell);
    }
}
