package com.stagecast.relay.core.census;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.function.Consumer;

/**
 * Who is there, with each roll call. Bridges name their cell's servers to brokers, and brokers name those and their
 * speakers to the registry. A name holds for {@link #CHANCES} times as long as its next is promised in.
 *
 * <p>A speaker is named when something about them changes, and otherwise in turn with the broker's others. So a name also lapses when
 * its broker's calls stop.
 *
 * <p>Every line stands alone, so a lost datagram says nothing of anybody. A speaker has left only when a broker says so,
 * which it does unasked when they leave, and whenever the registry asks.
 */
public final class Census {
    public static final int CHANCES = 3;

    /** A floor holder who sends no sound for this long has not just paused. */
    public static final long SILENT_AFTER_NS = 10 * Timing.SECOND;

    private final List<Link> to;
    private final Writer out = new Writer().choice(Topic.CENSUS);
    private final Writer line = new Writer();

    /** What a floor holder's audio is like at a broker, from worst to best. */
    public enum Sound implements Tagged {
        SILENT(0),
        LATE(1),
        IN_TIME(2);

        private final int tag;

        Sound(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    /** One statement or question. */
    public sealed interface Line {}

    public record Server(String name) implements Line {}

    /**
     * A connected speaker.
     *
     * @param kbitPerS of the audio that was admitted in the last few seconds
     * @param callsToNext in how many roll calls they are named again
     * @param ingestNodes the voice nodes that take in a holder's audio, the one on air first. Empty if it needs none
     * @param sources empty for an application with no backup
     */
    public record Present(
            long room,
            String participant,
            Sound sound,
            int kbitPerS,
            int callsToNext,
            List<String> ingestNodes,
            List<Source> sources)
            implements Line {
        public Present(
                long room, String participant, Sound sound, int kbitPerS, int callsToNext, List<String> ingestNodes) {
            this(room, participant, sound, kbitPerS, callsToNext, ingestNodes, List.of());
        }
    }

    /**
     * One source of a speaker, or one of its twins.
     *
     * @param node where it comes in, or empty for an application
     * @param tookOver whether it is live because it was the backup of one that failed
     */
    public record Source(long id, String node, boolean live, boolean tookOver) {}

    /** A speaker who has missed {@link #CHANCES} calls at this broker, or was never there. */
    public record Absent(long room, String participant) implements Line {}

    /** A room with an {@code empty_timeout_s}, in which a voice listens to the others by its monitor. */
    public record Monitored(long room) implements Line {}

    /** From the registry, about a speaker whose name is overdue. */
    public record Query(long room, String participant) implements Line {}

    /**
     * From a member of the registry that may have missed some calls. The broker names its next few hundred speakers, to that member
     * alone, which so sets the pace.
     *
     * @param after how far the recount has come in the broker's own order of speakers, from 0
     */
    public record Recount(long id, long after) implements Line {}

    /**
     * Ends each datagram of a recount, which has named all speakers in this span of the broker's order.
     *
     * @param endsBurst whether the rest must be asked for
     */
    public record Recounted(long id, long after, long upTo, boolean endsBurst) implements Line {
        public static final long END = Long.MAX_VALUE;
        private static final int BYTES = 2 + 3 * Long.BYTES;
    }

    public Census(List<Link> to) {
        this.to = to;
    }

    public Census add(Line next) {
        write(line.clear(), next);
        if (out.length() + line.length() > Datagram.MAX_MESSAGE_BYTES) {
            finish();
        }
        out.raw(line.array(), 0, line.length());
        return this;
    }

    /** Whether the present datagram can take this line, and then end with a {@link Recounted}. */
    public boolean hasRoomFor(Line next) {
        write(line.clear(), next);
        return out.length() + line.length() + Recounted.BYTES <= Datagram.MAX_MESSAGE_BYTES;
    }

    public void node(String name) {
        add(new Server(name));
    }

    /** Sends the rest, even if that is nobody. */
    public void finish() {
        to.forEach(link -> link.send(out));
        out.clear().choice(Topic.CENSUS);
    }

    public static void read(Reader in, Consumer<Line> hearer) {
        while (in.remaining() > 0) {
            hearer.accept(
                    switch (in.u8()) {
                        case 1 -> new Server(in.text());
                        case 2 ->
                            new Present(
                                    in.varint(),
                                    in.text(),
                                    in.choice(Sound.values()),
                                    in.count(),
                                    in.count(),
                                    in.list(Reader::text),
                                    in.list(from -> new Source(from.u64(), from.text(), from.bool(), from.bool())));
                        case 3 -> new Absent(in.varint(), in.text());
                        case 4 -> new Query(in.varint(), in.text());
                        case 5 -> new Recount(in.u64(), in.u64());
                        case 6 -> new Recounted(in.u64(), in.u64(), in.u64(), in.bool());
                        case 9 -> new Monitored(in.varint());
                        default -> throw new MalformedException("unknown line in a census");
                    });
        }
    }

    private static void write(Writer out, Line line) {
        switch (line) {
            case Server(String name) -> out.u8(1).text(name);
            case Present each ->
                out.u8(2)
                        .varint(each.room())
                        .text(each.participant())
                        .choice(each.sound())
                        .varint(each.kbitPerS())
                        .varint(each.callsToNext())
                        .list(each.ingestNodes(), Writer::text)
                        .list(
                                each.sources(),
                                (to, source) -> to.u64(source.id())
                                        .text(source.node())
                                        .bool(source.live())
                                        .bool(source.tookOver()));
            case Absent(long room, String participant) -> out.u8(3).varint(room).text(participant);
            case Query(long room, String participant) -> out.u8(4).varint(room).text(participant);
            case Recount(long id, long after) -> out.u8(5).u64(id).u64(after);
            case Recounted(long id, long after, long upTo, boolean endsBurst) ->
                out.u8(6).u64(id).u64(after).u64(upTo).bool(endsBurst);
            case Monitored(long room) -> out.u8(9).varint(room);
        }
    }
}
