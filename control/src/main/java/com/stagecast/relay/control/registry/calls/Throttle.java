package com.stagecast.relay.control.registry.calls;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.RequestChecks;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Refuses a lasting overload at the member that takes the calls, and before they reach its thread. A call that the leader refuses
 * takes its time from those that it could finish.
 *
 * <p>When the leader refuses a room's only call, this member keeps to one less than the number of rooms that it has waiting. Each call
 * that is applied raises that limit a little, so the leader stays busy and goes on refusing a few. Once it stops, the limit goes.
 */
public final class Throttle {
    public static final String WHY =
            "the registry has more writes than it can finish. Send this one again later, under the same key";

    /** Within one region. */
    private static final int LEAST_ROOMS = 32;

    private static final double GROWTH_PER_CALL = 1.0 / 16;
    private static final long LASTS_NS = Timing.SECOND;

    /** A write waits in the socket several times, so another member would answer it seconds sooner. */
    private static final long HOPELESS_LAG_NS = 500 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final Counter refused;
    private final Counter behind;
    private final Set<String> mainRooms = ConcurrentHashMap.newKeySet();
    private final Map<String, Integer> callsByRoom = new HashMap<>();
    private double mostRooms;
    private volatile boolean isFull;
    private volatile boolean isFarBehind;
    private volatile long untilNs;

    public Throttle(Env env, Mesh mesh) {
        this.env = env;
        this.mesh = mesh;
        refused = env.counters().dropped("registry_overloaded");
        behind = env.counters().dropped("member_behind");
        mesh.feed().watch(change -> {
            switch (change.entry()) {
                case null -> {
                    mainRooms.removeIf(name -> mesh.catalog().room(name) == null);
                    mesh.catalog().rooms().forEach(this::onRoom);
                }
                case Room room -> onRoom(room);
                case Entry.Removal(Entry.Removal.Kind kind, String name)
                when kind == Entry.Removal.Kind.ROOM -> mainRooms.remove(name);
                default -> {}
            }
        });
    }

    /**
     * For any thread. Throws {@link RefusedException} for a standard room's write that the leader would refuse, and for any
     * call while this member is far behind and another is not.
     */
    public void check(String requestId, Request<?> request) {
        if (isFarBehind) {
            behind.increment();
            throw new RefusedException(Problem.UNAVAILABLE, "this member of the registry is far behind. Ask another");
        }
        if (isFull
                && env.nowNs() < untilNs
                && request instanceof Write<?>
                && RequestChecks.checked(requestId, request) instanceof Write.OfRoom write
                && !mainRooms.contains(write.room())
                && !(write instanceof Write.CreateRoom create && create.tier() == Tier.MAIN)) {
            refused.increment();
            throw new RefusedException(Problem.OVERLOADED, WHY);
        }
    }

    public void onTick() {
        isFarBehind = mesh.hearing().lagNs() > HOPELESS_LAG_NS && mesh.hasListeningFellow();
    }

    void onOffered(String room) {
        callsByRoom.merge(room, 1, Integer::sum);
        isFull = callsByRoom.size() >= mostRooms;
    }

    /** The call has been applied, or has ended in some other way than by the leader's refusal. */
    void onTaken(String room) {
        mostRooms += GROWTH_PER_CALL;
        forget(room);
    }

    void onRefused(String room) {
        if (callsByRoom.getOrDefault(room, 0) == 1) {
            double limit = env.nowNs() < untilNs ? mostRooms : callsByRoom.size();
            mostRooms = Math.max(mesh.registryDistance().scale(LEAST_ROOMS), limit - 1);
            untilNs = env.nowNs() + LASTS_NS;
        }
        forget(room);
    }

    private void onRoom(Room room) {
        if (room.isMain()) {
            mainRooms.add(room.name());
        } else {
            mainRooms.remove(room.name());
        }
    }

    private void forget(String room) {
        callsByRoom.computeIfPresent(room, (_, calls) -> calls == 1 ? null : calls - 1);
        isFull = callsByRoom.size() >= mostRooms;
    }
}
