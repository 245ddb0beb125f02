package com.stagecast.relay.mixer;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * A stage that one broker's node is to mix.
 *
 * @param id the room's
 * @param isMain whether that is a main room, which it may become later
 * @param isDeposed whether the broker has lost its slot, and carries on only until the barrier
 * @param doors they tell the mixer the time, which a far broker needs in order to date its frames closely
 */
public record Job(
        long id,
        String room,
        boolean isMain,
        boolean isDeposed,
        String node,
        Lane lane,
        Address broker,
        List<Address> doors) {
    Job with(boolean main, boolean deposed) {
        return new Job(id, room, main, deposed, node, lane, broker, doors);
    }

    public Writer write(Writer out) {
        return out.varint(id)
                .text(room)
                .bool(isMain)
                .bool(isDeposed)
                .text(node)
                .choice(lane)
                .address(broker)
                .list(doors, Writer::address);
    }

    public static Job read(Reader in) {
        return new Job(
                in.varint(),
                in.text(),
                in.bool(),
                in.bool(),
                in.text(),
                in.choice(Lane.values()),
                in.address(),
                in.list(Reader::address));
    }
}
