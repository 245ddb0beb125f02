package com.stagecast.relay.protocol.message;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * Something that the relay itself works out about a room. It has no number: it is repeated, and the latest wins.
 *
 * @param interest the bit of {@link Interests} that asks for it, which also says what the data is
 */
public record RoomValue(int interest, byte[] data) implements RoomItem {
    static final int TYPE = 3;

    public static RoomValue ofListeners(int count) {
        return new RoomValue(
                Interests.LISTENER_COUNT, new Writer().varint(count).toBytes());
    }

    /** Undoes {@link #ofListeners}. */
    public int listeners() {
        return new Reader(data).count();
    }

    @Override
    public Writer write(Writer out, long stampNs) {
        return out.u8(TYPE).u8(interest).bytes(data);
    }

    static RoomValue read(Reader in) {
        RoomValue value = new RoomValue(in.u8(), in.bytes());
        if (value.data.length > RoomMessage.MAX_DATA_BYTES) {
            throw new MalformedException("a room's value is too large");
        }
        return value;
    }
}
