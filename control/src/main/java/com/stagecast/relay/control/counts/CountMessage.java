package com.stagecast.relay.control.counts;

import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/** The messages of {@link Topic#COUNTS}. An epoch names one {@link CountLog}, whose changes have rising serial numbers. */
public sealed interface CountMessage {
    /**
     * Asks for the changes after one.
     *
     * @param confirms whether the source must first prove, through its log, that it still leads
     */
    record Ask(long epoch, long since, long askedNs, boolean confirms) implements CountMessage {}

    /**
     * The rooms whose last changes are after {@code from}, and up to {@code to}.
     *
     * @param forgotten a room that became empty up to this change may be left out
     * @param askedNs as in the question
     * @param unaccounted in a confirmed answer, the servers that must be dead for it to be true
     */
    record Page(
            long epoch,
            long from,
            long to,
            long newest,
            long forgotten,
            long askedNs,
            boolean isConfirmed,
            List<String> unaccounted,
            List<Count> counts)
            implements CountMessage {}

    record Count(long room, int listeners) {}

    default Writer write() {
        Writer out = new Writer().choice(Topic.COUNTS);
        return switch (this) {
            case Ask ask ->
                out.u8(1)
                        .varint(ask.epoch)
                        .varint(ask.since)
                        .varint(ask.askedNs)
                        .bool(ask.confirms);
            case Page page -> {
                out.u8(2).varint(page.epoch).varint(page.from).varint(page.to).varint(page.newest);
                out.varint(page.forgotten).varint(page.askedNs).bool(page.isConfirmed);
                yield out.list(page.unaccounted, Writer::text)
                        .list(
                                page.counts,
                                (row, count) -> row.varint(count.room).varint(count.listeners));
            }
        };
    }

    static CountMessage read(Reader in) {
        return switch (in.u8()) {
            case 1 -> new Ask(in.varint(), in.varint(), in.varint(), in.bool());
            case 2 ->
                new Page(
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.bool(),
                        in.list(Reader::text),
                        in.list(row -> new Count(row.varint(), row.count())));
            default -> throw new MalformedException("unknown message about counts");
        };
    }
}
