package com.stagecast.relay.control.uplink;

import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.level.NodeBuild;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.core.quality.QualitySum;
import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * What the registry asks a cell. Cells report nothing unasked, so the registry sets the pace of its own work, whatever
 * the number of listeners. Each question also knows the format of its reply.
 */
public sealed interface Question<R> {
    /** The most listeners or presence events in one reply. */
    int MAX_ITEMS = 200;

    void writeReply(Writer out, R reply);

    R readReply(Reader in);

    /** How many listeners or events a reply holds. */
    default int itemsIn(R reply) {
        return 0;
    }

    record Count(long room) implements Question<Long> {
        @Override
        public void writeReply(Writer out, Long reply) {
            out.varint(reply);
        }

        @Override
        public Long readReply(Reader in) {
            return (long) in.count();
        }
    }

    /** Counts the listeners of the rooms that have any, in the order of their ids and starting after this one. */
    record Crowds(long after) implements Question<List<CellRecords.Crowd>> {
        /** A reply with this many rooms may not be the last. */
        public static final int PAGE = 4096;

        @Override
        public void writeReply(Writer out, List<CellRecords.Crowd> reply) {
            out.list(reply, (w, each) -> w.varint(each.room()).varint(each.listeners()));
        }

        @Override
        public List<CellRecords.Crowd> readReply(Reader in) {
            return in.list(r -> new CellRecords.Crowd(r.varint(), r.count()));
        }
    }

    /** See {@link CellRecords#find}. */
    record Find(long room, String participant) implements ForSeats {}

    record Listeners(long room, String after, int limit) implements ForSeats {}

    record Servers() implements Question<List<CellRecords.Server>> {
        @Override
        public void writeReply(Writer out, List<CellRecords.Server> reply) {
            out.list(
                    reply,
                    (w, each) -> each.vitals()
                            .write(w.text(each.name()).varint(each.listeners()))
                            .bool(each.isHeard()));
            reply.forEach(each -> out.choice(each.vitals().canary()));
        }

        @Override
        public List<CellRecords.Server> readReply(Reader in) {
            List<CellRecords.Server> servers = new ArrayList<>(
                    in.list(r -> new CellRecords.Server(r.text(), r.count(), Vitals.read(r), r.bool())));
            servers.replaceAll(each -> new CellRecords.Server(
                    each.name(), each.listeners(), each.vitals().with(CanaryState.read(in)), each.isHeard()));
            return servers;
        }
    }

    /** See {@link CellRecords#partners}. */
    record Partners(String server) implements ForNames {}

    /** Which of the directory's nodes in the catalog are members of its group. A newcomer is not, though it runs. */
    record Members() implements ForNames {}

    /** Its reply names some nodes. */
    sealed interface ForNames extends Question<List<String>> {
        @Override
        default void writeReply(Writer out, List<String> reply) {
            out.list(reply.stream().limit(MAX_ITEMS).toList(), Writer::text);
        }

        @Override
        default List<String> readReply(Reader in) {
            return bounded(in.list(Reader::text), MAX_ITEMS, name -> name);
        }
    }

    /** What a room's listeners have reported, summed over the cell's voice servers. */
    record Quality(long room) implements Question<Quality.CellSum> {
        /** It is whole if every server has answered. */
        public record CellSum(QualitySum sum, boolean isWhole) {}

        @Override
        public void writeReply(Writer out, CellSum reply) {
            reply.sum().write(out).bool(reply.isWhole());
        }

        @Override
        public CellSum readReply(Reader in) {
            return new CellSum(QualitySum.read(in), in.bool());
        }
    }

    /** What one listener reports now, if its client answers. */
    record OwnReport(long room, String participant, String server) implements Question<Optional<QualityReport>> {
        @Override
        public void writeReply(Writer out, Optional<QualityReport> reply) {
            out.bool(reply.isPresent());
            reply.ifPresent(report -> report.write(out));
        }

        @Override
        public Optional<QualityReport> readReply(Reader in) {
            return in.bool() ? Optional.of(QualityReport.read(in)) : Optional.empty();
        }
    }

    /** Which build each voice server and bridge runs, by its name. */
    record Builds() implements Question<Map<String, NodeBuild>> {
        @Override
        public void writeReply(Writer out, Map<String, NodeBuild> reply) {
            out.list(reply.entrySet(), (w, each) -> each.getValue().write(w.text(each.getKey())));
        }

        @Override
        public Map<String, NodeBuild> readReply(Reader in) {
            Map<String, NodeBuild> builds = new TreeMap<>();
            in.list(r -> Map.entry(r.text(), NodeBuild.read(r)))
                    .forEach(each -> builds.put(each.getKey(), each.getValue()));
            return builds;
        }
    }

    /** Asks for the events from a sequence number on, or with 0 only for the next number. */
    record Presence(long room, long from) implements Question<Presence.Reply> {
        /** A page, and the {@linkplain CellRecords#era era} of its numbers. */
        public record Reply(long era, PresenceLog.Page page) {}

        @Override
        public int itemsIn(Reply reply) {
            return reply.page().events().size();
        }

        @Override
        public void writeReply(Writer out, Reply reply) {
            out.varint(reply.era())
                    .list(
                            reply.page().events(),
                            (w, each) -> w.text(each.participant())
                                    .varint(each.generation())
                                    .bool(each.present()));
            out.varint(reply.page().next()).bool(reply.page().missed());
        }

        @Override
        public Reply readReply(Reader in) {
            long era = in.varint();
            List<PresenceLog.Event> events = in.list(r -> new PresenceLog.Event(room, r.text(), r.varint(), r.bool()));
            return new Reply(
                    era,
                    new PresenceLog.Page(
                            bounded(events, MAX_ITEMS, PresenceLog.Event::participant), in.varint(), in.bool()));
        }
    }

    /** The same for the events of hands. */
    record HandEvents(long room, long from) implements Question<Presence.Reply> {
        @Override
        public int itemsIn(Presence.Reply reply) {
            return reply.page().events().size();
        }

        @Override
        public void writeReply(Writer out, Presence.Reply reply) {
            new Presence(room, from).writeReply(out, reply);
        }

        @Override
        public Presence.Reply readReply(Reader in) {
            return new Presence(room, from).readReply(in);
        }
    }

    /** Which of some participants are listed. It follows a page of presence, so it skips the log, and only that page's leader replies. */
    record Listed(long era, long room, List<String> participants) implements ForSeats {}

    /** A room's raised hands in order, starting after one. */
    record Hands(long room, RaisedHand after, int limit) implements ForHands {}

    /** Which of some participants have their hands up. It follows a page of events, so it skips the log. */
    record HandsOf(long room, List<String> participants) implements ForHands {}

    /** A question that is answered with hands. */
    sealed interface ForHands extends Question<List<RaisedHand>> {
        @Override
        default void writeReply(Writer out, List<RaisedHand> reply) {
            out.list(reply, (w, each) -> each.write(w));
        }

        @Override
        default List<RaisedHand> readReply(Reader in) {
            return bounded(in.list(RaisedHand::read), MAX_ITEMS, RaisedHand::participant);
        }

        @Override
        default int itemsIn(List<RaisedHand> reply) {
            return reply.size();
        }
    }

    /** A question that is answered with seats. */
    sealed interface ForSeats extends Question<List<CellRecords.Entry>> {
        @Override
        default void writeReply(Writer out, List<CellRecords.Entry> reply) {
            out.list(
                    reply,
                    (w, each) -> w.text(each.participant())
                            .varint(each.generation())
                            .text(each.server())
                            .bool(each.hears())
                            .bool(each.isRecent()));
        }

        @Override
        default List<CellRecords.Entry> readReply(Reader in) {
            return in.list(r -> new CellRecords.Entry(r.text(), r.varint(), r.text(), r.bool(), r.bool()));
        }

        @Override
        default int itemsIn(List<CellRecords.Entry> reply) {
            return reply.size();
        }
    }

    /** Clears the writer, and writes this question with its topic and the nonce that its reply will carry. */
    default Writer write(Writer out, long nonce) {
        out.clear().choice(Topic.CELL).u64(nonce);
        return switch (this) {
            case Count(long room) -> out.u8(1).varint(room);
            case Find(long room, String participant) -> out.u8(2).varint(room).text(participant);
            case Listeners(long room, String after, int limit) ->
                out.u8(3).varint(room).text(after).varint(limit);
            case Servers() -> out.u8(4);
            case Crowds(long after) -> out.u8(6).varint(after);
            case Quality(long room) -> out.u8(30).varint(room);
            case OwnReport(long room, String participant, String server) ->
                out.u8(31).varint(room).text(participant).text(server);
            case Hands(long room, RaisedHand after, int limit) ->
                after.write(out.u8(40).varint(room)).varint(limit);
            case HandsOf(long room, List<String> participants) ->
                out.u8(41).varint(room).list(participants, Writer::text);
            case HandEvents(long room, long from) -> out.u8(42).varint(room).varint(from);
            case Builds() -> out.u8(20);
            case Members() -> out.u8(21);
            case Partners(String server) -> out.u8(240).text(server);
            case Presence(long room, long from) -> out.u8(5).varint(room).varint(from);
            case Listed(long era, long room, List<String> participants) ->
                out.u8(7).varint(era).varint(room).list(participants, Writer::text);
        };
    }

    /** Reads what follows the nonce. */
    static Question<?> read(Reader in) {
        return switch (in.u8()) {
            case 1 -> new Count(in.varint());
            case 2 -> new Find(in.varint(), in.text());
            case 3 -> new Listeners(in.varint(), in.text(), Math.min(in.count(), MAX_ITEMS));
            case 4 -> new Servers();
            case 5 -> new Presence(in.varint(), in.varint());
            case 6 -> new Crowds(in.varint());
            case 7 -> new Listed(in.varint(), in.varint(), in.list(Reader::text));
            case 20 -> new Builds();
            case 21 -> new Members();
            case 40 -> new Hands(in.varint(), RaisedHand.read(in), Math.min(in.count(), MAX_ITEMS));
            case 41 -> new HandsOf(in.varint(), in.list(Reader::text));
            case 42 -> new HandEvents(in.varint(), in.varint());
            case 240 -> new Partners(in.text());
            case 30 -> new Quality(in.varint());
            case 31 -> new OwnReport(in.varint(), in.text(), in.text());
            default -> throw new MalformedException("unknown question");
        };
    }

    /** Other cells are asked about these, so one that babbles must not get past the bounds. */
    private static <T> List<T> bounded(List<T> items, int most, Function<T, String> name) {
        if (items.size() > most || items.stream().map(name).anyMatch(each -> each.length() > Names.MAX_BYTES)) {
            throw new MalformedException("a reply has too many items, or too long a name");
        }
        return items;
    }
}
