package com.stagecast.relay.control.registry;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The longest message to a room with a long name is more than a datagram holds, so its offer goes to the leader in two parts. */
final class LongOffers {
    /** The same for each copy of an offer, so that the parts of two copies fit together. */
    private static final int FIRST_BYTES = 1000;

    private static final int MOST_WAITING = 1024;

    private final SequencedMap<Long, Part> waiting = new LinkedHashMap<>();

    @SuppressWarnings("ArrayRecordComponent") // it is never compared
    record Part(long nonce, boolean isFirst, byte[] bytes) {
        Writer write(Writer out) {
            return out.u64(nonce).bool(isFirst).bytes(bytes);
        }

        static Part read(Reader in) {
            return new Part(in.u64(), in.bool(), in.bytes());
        }
    }

    static List<Part> split(long nonce, Writer offer) {
        return List.of(
                new Part(nonce, true, Arrays.copyOf(offer.array(), FIRST_BYTES)),
                new Part(nonce, false, Arrays.copyOfRange(offer.array(), FIRST_BYTES, offer.length())));
    }

    /** Returns the offer, once both of its parts have come. */
    @Nullable
    Reader join(Part part) {
        Part other = waiting.remove(part.nonce);
        if (other != null && other.isFirst != part.isFirst) {
            return new Reader(new Writer()
                    .raw((part.isFirst ? part : other).bytes)
                    .raw((part.isFirst ? other : part).bytes)
                    .toBytes());
        }
        waiting.put(part.nonce, part);
        if (waiting.size() > MOST_WAITING) {
            waiting.pollFirstEntry();
        }
        return null;
    }
}
