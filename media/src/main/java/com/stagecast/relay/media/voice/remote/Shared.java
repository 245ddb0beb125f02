package com.stagecast.relay.media.voice.remote;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.media.voice.load.Panel;
import com.stagecast.relay.media.voice.seat.Seats;
import com.stagecast.relay.protocol.env.Env;
import java.util.function.LongConsumer;

/**
 * The parts of the server that all of its native seats use, behind one pointer.
 *
 * @param onClosed takes the number of a session that has ended
 */
record Shared(
        Env env,
        Catalog catalog,
        Seats seats,
        Pace pace,
        Panel panel,
        Experiences experiences,
        AddressChecks addressChecks,
        Replies replies,
        Stalls stalls,
        LongConsumer onClosed) {
    /** The catalog's copy of a node's name, which thousands of seats can share. */
    String nameOf(String node, String ifUnknown) {
        Node known = catalog.node(node);
        return known == null ? ifUnknown : known.name();
    }
}
