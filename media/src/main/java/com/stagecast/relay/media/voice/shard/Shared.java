package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.media.voice.load.Links;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Mailbox;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * The parts of a thread that all of its connections use, behind one pointer.
 *
 * @param servers the name of each node, by an equal string, so that thousands of connections share one copy
 * @param counts how many connections are in each {@link Standing}
 * @param onClosed takes the number of a session that has ended
 */
record Shared(
        Env env,
        Mailbox toHub,
        Pace pace,
        Map<String, String> servers,
        int[] counts,
        AddressChecks addressChecks,
        Replies replies,
        Liveness liveness,
        Links links,
        LongConsumer onClosed) {
    String nameOf(String node, String ifUnknown) {
        return servers.getOrDefault(node, ifUnknown);
    }
}
