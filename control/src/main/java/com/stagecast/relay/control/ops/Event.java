package com.stagecast.relay.control.ops;

import com.stagecast.relay.protocol.wire.Tagged;
import org.jspecify.annotations.Nullable;

/**
 * Something that happened to a room.
 *
 * @param id rises from each event to the next, with gaps
 * @param participant the speaker or the one removed, or empty
 * @param grant the room's grant after the event
 * @param recording only in {@link Type#RECORDING_FINISHED}
 * @param totals only in {@link Type#ROOM_ENDED}
 * @param reactions only in {@link Type#REACTIONS_COUNTED}
 */
public record Event(
        long id,
        Type type,
        long atMs,
        String room,
        long roomId,
        String participant,
        long grant,
        @Nullable RecordingInfo recording,
        @Nullable RoomTotals totals,
        @Nullable RoomReactions reactions) {

    public Event(
            long id,
            Type type,
            long atMs,
            String room,
            long roomId,
            String participant,
            long grant,
            @Nullable RecordingInfo recording,
            @Nullable RoomTotals totals) {
        this(id, type, atMs, room, roomId, participant, grant, recording, totals, null);
    }

    public Event(long id, Type type, long atMs, String room, long roomId, String participant, long grant) {
        this(id, type, atMs, room, roomId, participant, grant, null, null);
    }

    public enum Type implements Tagged {
        ROOM_CREATED(0),
        ROOM_ENDED(1),
        CELLS_ASSIGNED(2),
        FLOOR_GRANTED(3),
        FLOOR_REVOKED(4),
        PARTICIPANT_REMOVED(5),
        SPEAKER_CONNECTED(6),
        SPEAKER_LOST(7),
        STAGE_CHANGED(8),
        BACKUP_TOOK_OVER(9),
        RECORDING_FINISHED(10),
        MIX_LIMIT_REACHED(11),
        MIX_FAILED(12),
        REACTIONS_COUNTED(60);

        private final int tag;

        Type(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }
}
