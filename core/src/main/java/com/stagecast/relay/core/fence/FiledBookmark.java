package com.stagecast.relay.core.fence;

import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * How far a room's sequences have come in one lane, as the registry keeps it. Listeners' marks outlive every node, so this
 * must too. A broker sends the newest that it has, and the leader answers with the newest that is in the log.
 *
 * @param grant 0 if there is none
 * @param source whose frame had this sequence
 * @param base that source's at the time
 * @param application the speaker's newest, which need not be that source
 */
public record FiledBookmark(long room, long grant, long sequence, long source, long base, Application application) {
    private static final int PER_MESSAGE = (Datagram.MAX_MESSAGE_BYTES - 2) / (7 * 9);

    public static FiledBookmark none(long room) {
        return new FiledBookmark(room, 0, 0, 0, 0, Application.NONE);
    }

    /** All that the two say. One that is further on may lack the application, if its broker had yet to hear of that. */
    public FiledBookmark and(FiledBookmark other) {
        if (grant != other.grant) {
            return other.grant > grant ? other : this;
        }
        FiledBookmark further = other.sequence > sequence ? other : this;
        Application newest = other.application.isAfter(application) ? other.application : application;
        return new FiledBookmark(room, grant, further.sequence, further.source, further.base, newest);
    }

    public static void write(Writer out, FiledBookmark each) {
        out.varint(each.room).varint(each.grant).varint(each.sequence);
        each.application.write(out.u64(each.source).varint(each.base));
    }

    public static FiledBookmark read(Reader in) {
        return new FiledBookmark(in.varint(), in.varint(), in.varint(), in.u64(), in.varint(), Application.read(in));
    }

    /** Packs them into as few messages as will hold them. */
    public static void send(Stream<FiledBookmark> all, Consumer<Writer> to) {
        all.gather(Gatherers.windowFixed(PER_MESSAGE))
                .forEach(some -> to.accept(new Writer().choice(Topic.BOOKMARKS).list(some, FiledBookmark::write)));
    }

    public static List<FiledBookmark> readMessage(Reader in) {
        return in.list(FiledBookmark::read);
    }
}
