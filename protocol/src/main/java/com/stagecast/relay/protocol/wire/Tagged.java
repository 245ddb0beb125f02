package com.stagecast.relay.protocol.wire;

import org.jspecify.annotations.Nullable;

/** A constant that goes on the wire or the disk as one byte. Its number is never changed, and never used again for another. */
public interface Tagged {
    int tag();

    /** The one with this number, or null. */
    static <E extends Tagged> @Nullable E find(E[] values, int tag) {
        if (tag < values.length && values[tag].tag() == tag) {
            return values[tag];
        }
        for (E value : values) {
            if (value.tag() == tag) {
                return value;
            }
        }
        return null;
    }
}
