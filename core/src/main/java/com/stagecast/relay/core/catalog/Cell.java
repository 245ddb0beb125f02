package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * A cell.
 *
 * @param weight its share of new listeners, relative to the other cells
 * @param drainByMs the Unix time by which its listeners must have moved, or 0 if it is not draining
 * @param voterA the one bridge that casts its vote on the leases of lane A's brokers, or empty if it has no vote there
 */
public record Cell(String name, int weight, long drainByMs, String voterA, String voterB) implements Entry {
    public static final int DEFAULT_WEIGHT = 100;

    public String voter(Lane lane) {
        return lane == Lane.A ? voterA : voterB;
    }

    void write(Writer out) {
        out.text(name).varint(weight).varint(drainByMs).text(voterA).text(voterB);
    }

    static Cell read(Reader in) {
        return new Cell(in.text(), in.count(), in.varint(), in.text(), in.text());
    }
}
