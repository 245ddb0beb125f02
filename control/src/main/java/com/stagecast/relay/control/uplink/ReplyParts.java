package com.stagecast.relay.control.uplink;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Cuts a cell's reply into datagrams, and puts one together again. A reply that lacks a part is asked for afresh. */
public final class ReplyParts {
    private static final int PART_BYTES = 1150;

    /** Enough for {@link Question#MAX_ITEMS} of the longest names. */
    public static final int MAX_PARTS = 64;

    private final TreeMap<Integer, byte[]> parts = new TreeMap<>();
    private long reply;

    /** Each part: the question's nonce, a number that tells this reply from repeats, the part's index and the total, which is returned. */
    static int send(Link link, long nonce, long reply, Writer whole) {
        int total = Math.ceilDiv(whole.length(), PART_BYTES);
        Writer out = new Writer();
        for (int index = 0; index < total; index++) {
            int start = index * PART_BYTES;
            out.clear().choice(Topic.CELL).u64(nonce).u64(reply).varint(index).varint(total);
            link.send(out.raw(whole.array(), start, Math.min(PART_BYTES, whole.length() - start)));
        }
        return total;
    }

    /** Takes what follows the nonce, and returns the whole reply once it is there. */
    public @Nullable Reader add(Reader in) {
        long partOf = in.u64();
        int index = in.count();
        int total = in.count();
        if (total > MAX_PARTS || index >= total) {
            throw new MalformedException("a reply has too many parts");
        }
        if (partOf != reply) {
            reply = partOf;
            parts.clear();
        }
        parts.put(index, in.raw(in.remaining()));
        if (parts.size() < total) {
            return null;
        }
        Writer whole = new Writer();
        parts.values().forEach(whole::raw);
        return new Reader(whole.toBytes());
    }
}
