package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** A participant who was removed from a room. Tokens issued up to {@code atMs} no longer admit them. */
public record Eviction(long room, String participant, long atMs) implements Entry {
    public String key() {
        return key(room, participant);
    }

    static String key(long room, String participant) {
        return room + "/" + participant;
    }

    void write(Writer out) {
        out.varint(room).text(participant).varint(atMs);
    }

    static Eviction read(Reader in) {
        return new Eviction(in.varint(), in.text(), in.varint());
    }
}
