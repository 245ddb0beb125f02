package com.stagecast.relay.protocol.message;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * What a room's listeners are sent besides audio. Every hop writes it alike: its times count from a stamp, which the reader
 * restates on its own clock.
 */
public sealed interface RoomItem permits RoomMessage, Manifest, RoomValue {
    /** No item is longer. */
    int MAX_BYTES = 1150;

    /** Writes its type and fields. */
    Writer write(Writer out, long stampNs);

    /** Takes the earliest time on this clock at which the writer's can have shown its stamp. */
    static RoomItem read(Reader in, long stampNs) {
        return switch (in.u8()) {
            case RoomMessage.TYPE -> RoomMessage.read(in, stampNs);
            case Manifest.TYPE -> Manifest.read(in, stampNs);
            case RoomValue.TYPE -> RoomValue.read(in);
            default -> throw new MalformedException("unknown item of a room");
        };
    }
}
