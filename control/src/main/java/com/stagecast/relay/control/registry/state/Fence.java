package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * A point in the catalog's history past which somebody must no longer be heard: a room's speaker, or a slot's broker.
 *
 * @param version the catalog version that fenced them
 * @param roomId 0 for a slot's fence
 * @param room empty for a slot's fence
 * @param slots those whose brokers may still be forwarding what is fenced
 * @param fast whether it may pass while frames that were admitted before it can still be played
 */
public record Fence(long version, long roomId, String room, List<Integer> slots, boolean fast) {
    public boolean isOfRoom() {
        return roomId != 0;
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
