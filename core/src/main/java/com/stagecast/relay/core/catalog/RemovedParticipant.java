package com.stagecast.relay.core.catalog;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** A participant who was removed from a room. No token that could have been used at {@code atMs} admits them. */
public record RemovedParticipant(long room, String participant, long atMs) implements Entry {
    public String key() {
        return key(room, participant);
    }

    /** The issuer's clock may be ahead by the leeway, so a token dated that much later may have been minted before. */
    long admitsFromMs() {
        return atMs + Claims.LEEWAY_MS + 1;
    }

    static String key(long room, String participant) {
        return room + "/" + participant;
    }

    void write(Writer out) {
        out.varint(room).text(participant).varint(atMs);
    }

    static RemovedParticipant read(Reader in) {
        return new RemovedParticipant(in.varint(), in.text(), in.varint());
    }
}
