package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** A participant who was removed from a room. Tokens issued up to {@code atMs} no longer admit them. */
public record RemovedParticipant(long room, String participant, long atMs) implements Entry {
    public String key() {
        return key(room, participant);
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
