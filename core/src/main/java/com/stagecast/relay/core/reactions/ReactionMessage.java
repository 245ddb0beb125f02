package com.stagecast.relay.core.reactions;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.stream.IntStream;

/** What nodes say under {@link Topic#REACTIONS}, several to a datagram. Any of it may be lost, repeated or late. */
public sealed interface ReactionMessage {
    /**
     * All that one run of one voice server has counted in a room. It goes up through a bridge to a broker, and on to the registry.
     * From the registry, it says what is saved.
     *
     * @param source a random number that stands for that run
     * @param counts in the order of the room's reactions. They only rise
     */
    record Row(long room, long source, List<Long> counts) implements ReactionMessage {
        /** So that no sum of rows overflows. */
        private static final long MAX_COUNT = 1L << 34;

        /** Whether the other adds nothing to it. */
        public boolean covers(Row other) {
            return IntStream.range(0, counts.size()).allMatch(i -> counts.get(i) >= other.counts.get(i));
        }

        public boolean fits(List<String> names) {
            return counts.size() == names.size() && counts.stream().allMatch(count -> count <= MAX_COUNT);
        }

        public Writer writeFields(Writer out) {
            return out.varint(room).u64(source).list(counts, Writer::varint);
        }

        public static Row readFields(Reader in) {
            return new Row(in.varint(), in.u64(), in.list(Reader::varint));
        }
    }

    /** The sum of all of a room's rows: from a broker down to voice servers, and from the registry to brokers. */
    record Totals(long room, List<Long> counts) implements ReactionMessage {}

    /** A broker asks the registry for all of a room's rows. */
    record Fetch(long room) implements ReactionMessage {}

    long room();

    /** Writes it without its topic. */
    default Writer write(Writer out) {
        return switch (this) {
            case Row row -> row.writeFields(out.u8(1));
            case Totals(long room, List<Long> counts) -> out.u8(2).varint(room).list(counts, Writer::varint);
            case Fetch(long room) -> out.u8(3).varint(room);
        };
    }

    static ReactionMessage read(Reader in) {
        return switch (in.u8()) {
            case 1 -> Row.readFields(in);
            case 2 -> new Totals(in.varint(), in.list(Reader::varint));
            case 3 -> new Fetch(in.varint());
            default -> throw new MalformedException("unknown message about reactions");
        };
    }
}
