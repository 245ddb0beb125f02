package com.stagecast.relay.control.registry.message;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Keeps a room's end out of the log until its backend's last message has had time to arrive, and keeps further messages out
 * meanwhile. The leader only ignores such a call, and its member offers it again. Every member notes the messages that it applies,
 * so a new leader waits as well.
 */
public final class Endings {
    /** Enough for a failover or several repairs. A message's whole life would outlast the call that ends the room. */
    private static final long HOLD_NS = 1500 * Timing.MS;

    private final Env env;
    private final RegistryState state;
    private final RecentRooms sentTo = new RecentRooms();
    private final RecentRooms ending = new RecentRooms();

    /** The ids of the rooms that were added in the last {@link #HOLD_NS}. */
    private final class RecentRooms {
        private final SequencedMap<Long, Long> addedNs = new LinkedHashMap<>();

        void add(long room) {
            expire();
            addedNs.putLast(room, env.nowNs());
        }

        boolean has(long room) {
            expire();
            return addedNs.containsKey(room);
        }

        private void expire() {
            while (!addedNs.isEmpty() && env.nowNs() - addedNs.firstEntry().getValue() >= HOLD_NS) {
                addedNs.pollFirstEntry();
            }
        }
    }

    public Endings(Env env, RegistryState state) {
        this.env = env;
        this.state = state;
    }

    /** This member has applied a message that is still live. */
    void onApplied(long room) {
        sentTo.add(room);
    }

    /** The leader has let a message in, so it will be in the log before any end. */
    public void onAdmitted(Command.Call call, Write.SendMessage message) {
        Room room = state.catalog().room(message.room());
        if (room != null && !state.wasUsed(call.requestId())) {
            sentTo.add(room.id());
        }
    }

    /** Whether the leader must ignore this offer. A retry of a call that was applied changes nothing, and so never waits. */
    public boolean holdsBack(Command.Call call) {
        return switch (call.write()) {
            case Write.EndRoom end when !state.wasUsed(call.requestId()) -> holdsBack(end);
            case Write.SendMessage message
            when !state.wasUsed(call.requestId()) -> {
                Room room = state.catalog().room(message.room());
                yield room != null && ending.has(room.id());
            }
            default -> false;
        };
    }

    private boolean holdsBack(Write.EndRoom end) {
        Room room = state.catalog().room(end.room());
        if (room == null || (end.expectedId() != Write.EndRoom.ANY_ID && end.expectedId() != room.id())) {
            return false;
        }
        ending.add(room.id());
        return sentTo.has(room.id());
    }
}
