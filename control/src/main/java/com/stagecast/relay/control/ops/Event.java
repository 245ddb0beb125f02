package com.stagecast.relay.control.ops;

import org.jspecify.annotations.Nullable;

/**
 * Something that happened to a room.
 *
 * @param id rises from each event to the next, with gaps
 * @param participant the speaker or the one removed, or empty
 * @param grant the room's grant after the event
 * @param recording only in {@link Type#RECORDING_FINISHED}
 * @param totals only in {@link Type#ROOM_ENDED}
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
        @Nullable RoomTotals totals) {
    public Event(long id, Type type, long atMs, String room, long roomId, String participant, long grant) {
        this(id, type, atMs, room, roomId, participant, grant, null, null);
    }

    /** These are stored, so the list grows only at its end. */
    public enum Type {
        ROOM_CREATED,
        ROOM_ENDED,
        CELLS_ASSIGNED,
        FLOOR_GRANTED,
        FLOOR_REVOKED,
        PARTICIPANT_REMOVED,
        SPEAKER_CONNECTED,
        SPEAKER_LOST,
        STAGE_CHANGED,
        BACKUP_TOOK_OVER,
        RECORDING_FINISHED,
        MIX_LIMIT_REACHED,
        MIX_FAILED
    }
}
