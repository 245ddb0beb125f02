package com.stagecast.relay.edge.socket;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.FollowedFloors;
import com.stagecast.relay.protocol.env.Env;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Paces the statuses that a whole crowd may need at once, because a room has changed or its audio has stopped. All rooms
 * share the pace, and a socket waits in the queue only once, so no number of changes can take the threads from the audio.
 * Use it on the voice server's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a batch is never called off
final class StatusQueue {
    /** The time allowed for each socket's status, which leaves most of both threads to the audio. */
    private static final long STATUS_NS = 50_000;

    private static final int BATCH = 100;

    private final Env env;
    private final FollowedFloors floors;
    private final Map<Long, Set<BrowserSocket>> byRoom = new HashMap<>();
    private final Set<BrowserSocket> waiting = new HashSet<>();

    /** Those of them that have asked, and whose status must not wait for audio to leave with. */
    private final Set<BrowserSocket> asking = new HashSet<>();

    /** The last that was scheduled. It is empty once it has been sent. */
    private List<BrowserSocket> batch = new ArrayList<>();

    private long freeAtNs;
    private int sockets;

    StatusQueue(Env env, CatalogFeed feed) {
        this.env = env;
        floors = feed.floors();
        feed.watch(change -> {
            if (change.entry() instanceof Room room) {
                byRoom.getOrDefault(room.id(), Set.of()).stream()
                        .filter(socket -> !socket.standsBy())
                        .forEach(this::enqueue);
            }
        });
    }

    void add(long room, BrowserSocket socket) {
        if (byRoom.computeIfAbsent(room, _ -> new LinkedHashSet<>()).add(socket)) {
            sockets++;
            floors.follow(room);
        }
        if (!floors.isKnown(room)) {
            asking.add(socket);
        }
    }

    /** If not, a bridge has been asked, and its answer brings a status. */
    boolean knowsFloor(long room) {
        return floors.isKnown(room);
    }

    void remove(long room, BrowserSocket socket) {
        Set<BrowserSocket> inRoom = byRoom.get(room);
        if (inRoom != null && inRoom.remove(socket)) {
            sockets--;
            asking.remove(socket);
            floors.drop(room);
            if (inRoom.isEmpty()) {
                byRoom.remove(room);
            }
        }
    }

    void onAsked(BrowserSocket socket) {
        asking.add(socket);
        enqueue(socket);
    }

    /** How long a socket waits if all the others are ahead of it, as when a lost feed silences every room. */
    long longestWaitNs() {
        return sockets * STATUS_NS;
    }

    private void enqueue(BrowserSocket socket) {
        if (!waiting.add(socket)) {
            return;
        }
        if (batch.isEmpty() || batch.size() == BATCH) {
            List<BrowserSocket> next = new ArrayList<>();
            long nowNs = env.nowNs();
            batch = next;
            freeAtNs = Math.max(freeAtNs, nowNs);
            Runnable post = () -> env.post(() -> send(next));
            socket.channel().eventLoop().schedule(post, freeAtNs - nowNs, TimeUnit.NANOSECONDS);
        }
        batch.add(socket);
        freeAtNs += STATUS_NS;
    }

    private void send(List<BrowserSocket> due) {
        List<BrowserSocket> taken = List.copyOf(due);
        due.clear();
        taken.forEach(waiting::remove);
        taken.forEach(socket -> socket.report(asking.remove(socket)));
    }
}
