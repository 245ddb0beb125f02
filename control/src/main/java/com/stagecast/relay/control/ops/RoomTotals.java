package com.stagecast.relay.control.ops;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * What a room's life came to.
 *
 * @param bytes of audio that its listeners got, without headers. It is worked out from the room's bitrate, so it is an estimate
 * @param complete whether the registry's leader followed every cell for all of the room's life. If not, the figures may be too low
 * @param timedOut whether the room was ended for being empty
 */
public record RoomTotals(long peakListeners, long listenerSeconds, long bytes, boolean complete, boolean timedOut) {
    public static final RoomTotals UNSEEN = new RoomTotals(0, 0, 0, false, false);

    public Writer write(Writer out) {
        return out.varint(peakListeners)
                .varint(listenerSeconds)
                .varint(bytes)
                .bool(complete)
                .bool(timedOut);
    }

    public static RoomTotals read(Reader in) {
        return new RoomTotals(in.varint(), in.varint(), in.varint(), in.bool(), in.bool());
    }
}
