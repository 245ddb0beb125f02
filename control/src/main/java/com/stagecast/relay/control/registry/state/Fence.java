package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * A point in the catalog's history past which somebody must no longer be heard: a room's speaker, or a slot's broker.
 * The steps of a room's move have one each too, for the slot that it leaves.
 *
 * @param version the catalog version that fenced them
 * @param roomId 0 for a slot's fence
 * @param room empty for a slot's fence and for a move's, which hold up no call
 * @param slots those whose brokers may still be forwarding what is fenced. See {@link Room#slots()}
 * @param fast whether it may pass while frames that were admitted before it can still be played
 */
public record Fence(long version, long roomId, String room, List<Integer> slots, boolean fast) {
    public boolean isOfRoom() {
        return roomId != 0;
    }

    /** For a room's fence: the slots of its two lanes, whose brokers are asked for promises. */
    public List<Integer> lanes() {
        return slots.subList(0, Lane.values().length);
    }

    /** The same fence for only the slot that the room is leaving, if there is one. That broker promises nothing, and stops at once. */
    public Fence ofSlotLeft() {
        return new Fence(version, roomId, room, slots.subList(Lane.values().length, slots.size()), fast);
    }

    public boolean isOfMove() {
        return isOfRoom() && room.isEmpty();
    }

    /** Whether all who held the slot before this fence have been through a barrier of their own. */
    public boolean isPast(Slot slot) {
        return slot.isPast(version);
    }

    static void write(Writer out, Fence fence) {
        out.varint(fence.version).varint(fence.roomId).text(fence.room);
        out.list(fence.slots, (w, slot) -> w.varint(slot)).bool(fence.fast);
    }

    static Fence read(Reader in) {
        return new Fence(in.varint(), in.varint(), in.text(), in.list(Reader::count), in.bool());
    }
}
