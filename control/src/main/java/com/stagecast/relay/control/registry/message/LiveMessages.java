package com.stagecast.relay.control.registry.message;

import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.core.message.BackendMessage;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.Stream;

/** The messages that this member has applied in the last {@link RoomMessage#LIFE_NS}. No snapshot has them, since every member sends them. */
final class LiveMessages {
    private final Env env;
    private final ClusterClock clock;
    private final Long2ObjectMap<Queue<BackendMessage>> byRoom = new Long2ObjectOpenHashMap<>();
    private final Queue<Expiry> expiries = new ArrayDeque<>();

    private record Expiry(long room, long atNs) {}

    LiveMessages(Env env, ClusterClock clock) {
        this.env = env;
        this.clock = clock;
    }

    /** False for one whose life is over, as when the log is replayed. */
    boolean add(long room, BackendMessage message) {
        expire();
        long ageNs = Math.max(0, clock.checkedWallMs() - message.sentAtMs()) * Timing.MS;
        if (ageNs >= RoomMessage.LIFE_NS) {
            return false;
        }
        byRoom.computeIfAbsent(room, _ -> new ArrayDeque<>(2)).add(message);
        expiries.add(new Expiry(room, env.nowNs() + RoomMessage.LIFE_NS - ageNs));
        return true;
    }

    int size() {
        return expiries.size();
    }

    /** In the order of their numbers. */
    Stream<BackendMessage> of(long room) {
        Queue<BackendMessage> its = byRoom.get(room);
        return its == null ? Stream.empty() : its.stream();
    }

    void expire() {
        while (!expiries.isEmpty() && env.nowNs() >= expiries.element().atNs) {
            byRoom.computeIfPresent(expiries.remove().room, (_, its) -> {
                its.remove();
                return its.isEmpty() ? null : its;
            });
        }
    }

    void clear() {
        byRoom.clear();
        expiries.clear();
    }
}
