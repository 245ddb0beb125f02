package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The voices that speak while a room's floor is held by {@link Names#STAGE}. When the floor leaves them, the room keeps
 * its stage until the barrier has passed, since they may talk on until then.
 */
public record Stage(List<Voice> voices) {
    public static final Stage NONE = new Stage(List.of());
    public static final int MAX_VOICES = 12;

    /**
     * One participant's stay on the stage.
     *
     * @param id tells it from every other stay in this room
     * @param grant the floor's grant when it began. The voice speaks under that one throughout, though the floor gets a new
     *     grant whenever another voice is taken off
     * @param endGrant {@link #STAYS}, or the floor's grant that it has no part in. It talks on until that hand-off can finish
     */
    public record Voice(long id, long grant, long endGrant, String participant, int gainDb, boolean muted) {
        public static final long STAYS = Long.MAX_VALUE;

        public Voice endingBy(long floorGrant) {
            return new Voice(id, grant, Math.min(endGrant, floorGrant), participant, gainDb, muted);
        }
    }

    public Stage withoutLeavers() {
        return isEmpty()
                ? this
                : new Stage(voices.stream()
                        .filter(voice -> voice.endGrant() == Voice.STAYS)
                        .toList());
    }

    public boolean isEmpty() {
        return voices.isEmpty();
    }

    public @Nullable Voice voice(String participant) {
        for (int i = 0; i < voices.size(); i++) {
            if (voices.get(i).participant().equals(participant)) {
                return voices.get(i);
            }
        }
        return null;
    }

    /** What it takes in a catalog entry. */
    public int bytes() {
        return write(new Writer()).length();
    }

    Writer write(Writer out) {
        return out.list(
                voices,
                (to, voice) -> to.varint(voice.id())
                        .varint(voice.grant())
                        .varint(voice.endGrant())
                        .text(voice.participant())
                        .u8(voice.gainDb() & 0xff)
                        .bool(voice.muted()));
    }

    static Stage read(Reader in) {
        return new Stage(in.list(from ->
                new Voice(from.varint(), from.varint(), from.varint(), from.text(), (byte) from.u8(), from.bool())));
    }
}
