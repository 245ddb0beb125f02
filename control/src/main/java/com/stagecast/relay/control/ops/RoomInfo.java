package com.stagecast.relay.control.ops;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.protocol.wire.Tagged;
import java.util.List;

/** A room as callers see it. Its id tells it from earlier rooms of the same name. */
public record RoomInfo(
        String name,
        long id,
        List<String> cells,
        Handoff handoff,
        Tier tier,
        Floor floor,
        long cueAtMs,
        long recording,
        int emptyTimeoutS,
        int maxListeners,
        List<Integer> slots,
        List<StageVoice> stage,
        long stageRevision,
        long recordingRevision) {
    /** Whether a new speaker waits until the last one's frames have expired everywhere. */
    public enum Handoff implements Tagged {
        BARRIER(0),
        FAST(1);

        private final int tag;

        Handoff(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    /** What a caller names to have a write refused if another has come between. Each only rises. */
    public record Revisions(long stage, long recording) {
        /** Those of a room in which no such write has been counted. */
        public static Revisions first(Room room) {
            return new Revisions(Math.max(room.id(), room.floor().grant()), room.id());
        }
    }

    public static RoomInfo of(Room room, Revisions revisions) {
        return new RoomInfo(
                room.name(),
                room.id(),
                room.cells(),
                room.fastHandoff() ? Handoff.FAST : Handoff.BARRIER,
                room.tier(),
                room.floor(),
                room.notice().cueAtMs(),
                room.options().recording(),
                room.options().emptyTimeoutS(),
                room.options().maxListeners(),
                List.of(room.slotA(), room.slotB()),
                room.stageWithFloor().voices().stream()
                        .map(voice -> new StageVoice(voice.participant(), voice.gainDb(), voice.muted()))
                        .toList(),
                revisions.stage(),
                revisions.recording());
    }
}
