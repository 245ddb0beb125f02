package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashMap;
import java.util.Map;

/** Gathers rooms for each neighbour, and sends them in as few messages of one kind as will hold them. */
final class RoomLists {
    private final StreamMessage kind;
    private final Map<Link, Writer> unsent = new LinkedHashMap<>();

    RoomLists(StreamMessage kind) {
        this.kind = kind;
    }

    /** Returns the message, for what else it says of the room: a {@link Bookmark} at most. */
    Writer add(Link to, long room) {
        return withSpace(to, Bookmark.MAX_BYTES).varint(room);
    }

    void add(Link to, long room, Writer said) {
        withSpace(to, Writer.varintBytes(room) + said.length()).varint(room).raw(said.array(), 0, said.length());
    }

    private Writer withSpace(Link to, int bytes) {
        Writer message = unsent.computeIfAbsent(to, _ -> kind.start(new Writer()));
        if (message.length() > Datagram.MAX_MESSAGE_BYTES - bytes) {
            to.send(message);
            kind.start(message);
        }
        return message;
    }

    void flush() {
        if (!unsent.isEmpty()) {
            unsent.forEach(Link::send);
            unsent.clear();
        }
    }
}
