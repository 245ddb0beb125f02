package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.protocol.message.ItemSection;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/** Items that wait for room in the next datagrams to one wave or one listener. They go in their order. */
final class Parcel {
    private final List<RoomItem> items;
    private final int flags;
    private int taken;
    private int messagesTaken;
    private int bytesTaken;

    /** Takes flags of {@link ItemSection}. */
    Parcel(List<RoomItem> items, int flags) {
        this.items = items;
        this.flags = flags;
    }

    boolean isEmpty() {
        return taken == items.size();
    }

    int messagesTaken() {
        return messagesTaken;
    }

    int bytesTaken() {
        return bytesTaken;
    }

    /** Writes a section of at most so many bytes, or nothing if the next item does not fit. */
    void pack(Writer out, int mostBytes, long stampNs) {
        Writer packed = new Writer();
        while (!isEmpty()) {
            int before = packed.length();
            if (items.get(taken).write(packed, stampNs).length() + ItemSection.MOST_HEAD_BYTES > mostBytes) {
                packed.truncate(before);
                break;
            }
            messagesTaken += items.get(taken++) instanceof RoomMessage ? 1 : 0;
        }
        if (packed.length() > 0) {
            bytesTaken += packed.length();
            ItemSection.write(out, flags | (isEmpty() ? 0 : ItemSection.MORE), packed);
        }
    }
}
