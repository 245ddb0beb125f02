package com.stagecast.relay.server.canary;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.media.roster.Peers;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link Canary} must know from its voice server, on that server's thread. */
final class Lookout {
    /** Of the rooms with listeners, and of all rooms. It bounds the time taken from the voice server. */
    private static final int ROOMS_COMPARED = 256;

    private final String cell;
    private final Catalog catalog;
    private final Peers peers;

    /**
     * @param awake whether this server runs the cell's canary
     * @param mayStay whether the room that it is in is still open in this cell
     * @param best the room to join, if there is any
     */
    record View(boolean awake, boolean mayStay, @Nullable Room best, List<Address> servers) {}

    Lookout(String cell, VoiceServer voice) {
        this.cell = cell;
        catalog = voice.mesh().catalog();
        peers = voice.peers();
    }

    /** Does the same work asleep as awake, so that a survivor links no new code while it takes a lost server's seats. */
    View look(long currentRoom) {
        Room current = catalog.room(currentRoom);
        List<Address> servers = catalog.nodes(Role.VOICE, cell).stream()
                .map(node -> node.addressOf(Role.VOICE))
                .toList();
        return new View(peers.runsCanary(), current != null && isOpenHere(current), bestRoom(), servers);
    }

    /** The cell's biggest room with a speaker, which costs the cell no stream that it did not have. */
    private @Nullable Room bestRoom() {
        return Stream.concat(
                        peers.rooms()
                                .limit(ROOMS_COMPARED)
                                .mapToObj(catalog::room)
                                .flatMap(Stream::ofNullable),
                        catalog.rooms().values().stream().limit(ROOMS_COMPARED))
                .filter(this::isOpenHere)
                .max(Comparator.comparing((Room room) -> !room.floor().speaker().isEmpty())
                        .thenComparingInt(room -> peers.listeners(room.id())))
                .orElse(null);
    }

    private boolean isOpenHere(Room room) {
        Cell here = catalog.cell(cell);
        return here != null && here.drainByMs() == 0 && room.allows(cell);
    }
}
