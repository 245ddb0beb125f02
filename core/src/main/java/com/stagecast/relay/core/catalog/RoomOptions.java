package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * What few rooms have.
 *
 * @param recording the id of the {@link Recording} that is running, or 0
 * @param emptyTimeoutS for how long it may have no listener and no speaker before it is ended, or 0 for ever
 * @param maxListeners 0 for any number
 */
public record RoomOptions(long recording, int emptyTimeoutS, int maxListeners, Quotas quotas, Moves moves) {
    public static final RoomOptions NONE = new RoomOptions(0, 0, 0, Quotas.NONE);

    public RoomOptions(long recording, int emptyTimeoutS, int maxListeners, Quotas quotas) {
        this(recording, emptyTimeoutS, maxListeners, quotas, Moves.NONE);
    }

    public RoomOptions withRecording(long id) {
        return new RoomOptions(id, emptyTimeoutS, maxListeners, quotas, moves);
    }

    public RoomOptions with(Quotas newQuotas) {
        return new RoomOptions(recording, emptyTimeoutS, maxListeners, newQuotas, moves);
    }

    public RoomOptions with(Moves newMoves) {
        return new RoomOptions(recording, emptyTimeoutS, maxListeners, quotas, newMoves);
    }

    /** Leaves out the quotas and the moves, which an entry has under tags of their own. */
    void write(Writer out) {
        out.varint(recording).varint(emptyTimeoutS).varint(maxListeners);
    }

    static RoomOptions read(Reader in) {
        return new RoomOptions(in.varint(), in.count(), in.count(), Quotas.NONE);
    }
}
