package com.stagecast.relay.core.mesh;

import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Packs small messages of one topic into as few datagrams for each link as hold them. The receiver reads until none is left. */
public final class Batches {
    private final Topic topic;
    private final Map<Link, Writer> unsent = new LinkedHashMap<>();
    private final Writer message = new Writer();

    public Batches(Topic topic) {
        this.topic = topic;
    }

    /**
     * The message, which is written without its topic, leaves in order and at the latest with the next {@link #flush}.
     * Says whether it filled a datagram, so that all earlier ones for that link have left.
     */
    public boolean add(Link to, Consumer<Writer> write) {
        write.accept(message.clear());
        Writer datagram = unsent.computeIfAbsent(to, _ -> new Writer().choice(topic));
        boolean isFull = datagram.length() + message.length() > Datagram.MAX_MESSAGE_BYTES;
        if (isFull) {
            to.send(datagram);
            datagram.clear().choice(topic);
        }
        datagram.raw(message.array(), 0, message.length());
        return isFull;
    }

    public boolean isEmpty() {
        return unsent.isEmpty();
    }

    public void flush() {
        unsent.forEach(Link::send);
        unsent.clear();
    }
}
