package com.stagecast.relay.protocol.message;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * Who numbers a run of messages: the room's backend, or one source of a speaker under one grant.
 *
 * @param grant the speaker's, or 0 for the backend
 * @param source tells a speaker's sources apart. The backend's rises when the registry is restored, and then replaces the lower
 * @param participant the speaker, as the relay vouches, or empty for the backend
 */
public record MessageSender(long grant, long source, String participant) {
    public static MessageSender backend(long series) {
        return new MessageSender(0, series, "");
    }

    public boolean isBackend() {
        return grant == 0;
    }

    /** A message has no room for the name, which only a {@link Manifest} carries. So look senders up by this. */
    public MessageSender unnamed() {
        return participant.isEmpty() ? this : new MessageSender(grant, source, "");
    }

    /** Leaves out the name. */
    public Writer write(Writer out) {
        return out.varint(grant).varint(source);
    }

    public static MessageSender read(Reader in) {
        return new MessageSender(in.varint(), in.varint(), "");
    }
}
