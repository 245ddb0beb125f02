package com.stagecast.relay.edge.socket;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.protocol.env.Env;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Sends a room's sockets a status when the room changes, ahead of their next. Use it on the voice server's thread. */
@SuppressWarnings("FutureReturnValueIgnored") // a batch is never called off
final class FloorNews {
    /** The time allowed for each socket's status, which leaves most of both threads to the audio. */
    private static final long STATUS_NS = 50_000;

    private static final int BATCH = 100;

    private final Env env;
    private final Map<Long, Set<BrowserSocket>> byRoom = new HashMap<>();

    FloorNews(Env env, CatalogFeed feed) {
        this.env = env;
        feed.watch(change -> {
            if (change.entry() instanceof Room room) {
                tell(List.copyOf(byRoom.getOrDefault(room.id(), Set.of())));
            }
        });
    }

    void add(long room, BrowserSocket socket) {
        byRoom.computeIfAbsent(room, _ -> new LinkedHashSet<>()).add(socket);
    }

    void remove(long room, BrowserSocket socket) {
        byRoom.computeIfPresent(room, (_, sockets) -> sockets.remove(socket) && sockets.isEmpty() ? null : sockets);
    }

    /** How long it may take to send each of a room's sockets a status. */
    long roundNs(long room) {
        return byRoom.getOrDefault(room, Set.of()).size() * STATUS_NS;
    }

    private void tell(List<BrowserSocket> sockets) {
        for (int first = 0; first < sockets.size(); first += BATCH) {
            List<BrowserSocket> batch = sockets.subList(first, Math.min(first + BATCH, sockets.size()));
            Runnable post = () -> env.post(() -> batch.forEach(BrowserSocket::onFloorChanged));
            batch.getFirst().channel().eventLoop().schedule(post, first * STATUS_NS, TimeUnit.NANOSECONDS);
        }
    }
}
