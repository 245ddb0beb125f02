package com.stagecast.relay.core.directory;

import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * What a cell's directory and its voice servers and bridges say to each other. Any of it may be lost or repeated.
 *
 * <p>The directory's leader keeps a server's claims in memory, under a lease that heartbeats renew. Under each new lease the
 * server reports all its seats, and then those that change. It numbers its batches, and the leader takes each once and in order.
 */
public sealed interface DirectoryMessage {
    /** How many batches a server may have sent beyond those that the leader is known to have read. It protects the leader's socket. */
    int WINDOW = 32;

    /** How many it may have sent, counting from the first that is unanswered. They keep a slow disk's pipeline full. */
    int MOST_UNANSWERED = 4 * WINDOW;

    /** Leaves room in a datagram for the other fields of a message that lists seats. */
    int MAX_SEAT_BYTES = 1150;

    int MAX_GENERATION_BYTES = 9;

    /**
     * A cell is named silent while a server's record is further behind than this. So for no longer than this need a server
     * keep the claim of a listener who may have moved to that one.
     */
    long MAX_LAG_NS = 1250 * Timing.MS;

    /**
     * A server is alive. It goes to every member, and the leader answers at once, without the log.
     *
     * @param claims how many seats it claims
     * @param lease the one that it holds, or 0
     * @param isCaughtUp whether all its seats have been reported under that lease
     * @param hasUnlisted whether it plays to somebody who came by ticket, and for whom the directory had no room
     * @param recordedUs on its own clock: all whom it took in by ticket before then are on record
     * @param partners the {@linkplain #tagOf tags} of the only other servers that its stock WHEP players can hear
     */
    record Heartbeat(
            Vitals vitals,
            int claims,
            long lease,
            boolean isCaughtUp,
            boolean hasUnlisted,
            long recordedUs,
            List<Integer> partners)
            implements DirectoryMessage {
        /** So many tags leave room in a datagram for the rest. */
        public static final int MAX_PARTNERS = 256;

        /** Stands for a server's name in three bytes. */
        public static int tagOf(String server) {
            return server.hashCode() & 0x1f_ffff;
        }
    }

    /**
     * The sender believes that it leads, and has this lease for the server, or 0.
     *
     * @param recordedUs on its own clock: the earliest that a live server's {@link Heartbeat} states
     * @param received the number of the last batch that it has taken under that lease, answered or not
     * @param knowsSeats whether the servers have reported their seats to it. Until then it can miss a join's earlier seat
     */
    record Leading(long lease, long recordedUs, long received, boolean knowsSeats) implements DirectoryMessage {}

    /**
     * Asks for a lease in place of the one held. The leader first proves through the log that it still leads, and a server draws a
     * new nonce with each lease. So a server never goes back to an earlier leader.
     */
    record Open(long nonce, long heldLease) implements DirectoryMessage {}

    record Opened(long nonce, long lease) implements DirectoryMessage {}

    /** States all that the server now claims of some seats. Numbers start at 1. */
    record Batch(long lease, long number, List<Seat.Report> seats) implements DirectoryMessage {}

    /** The leader has taken a batch, and a committed assignment covers each seat for which it had room. */
    record Recorded(long lease, long number, List<Verdict> verdicts) implements DirectoryMessage {}

    /** Whether the directory, the cell and the room have a place for a claim. */
    enum Ruling implements Tagged {
        ADMITTED(0),
        /** That is not known yet, so the server is to report it again whenever it hears from the leader. */
        PENDING(1),
        REFUSED(2);

        private final int tag;

        Ruling(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    /**
     * What the leader made of one report.
     *
     * @param hasEarlierSeat whether it is of a join whose participant is seated in the cell
     * @param seated the generation of a session that has ended one of its claims, or 0
     * @param latest the highest generation that the seat had before, if its join is not above that, or else 0
     */
    record Verdict(Ruling ruling, boolean hasEarlierSeat, long seated, long latest) {
        public static final Verdict UNOPPOSED = new Verdict(Ruling.ADMITTED, false, 0, 0);
        public static final Verdict FULL = new Verdict(Ruling.REFUSED, false, 0, 0);

        private static final int MAX_BYTES = 2 + 2 * Long.BYTES;
        private static final Ruling[] RULINGS = Ruling.values();

        public Verdict with(Ruling other) {
            return new Verdict(other, hasEarlierSeat, seated, latest);
        }
    }

    /** Seats of this server that higher generations have taken. It is repeated until the server releases them. */
    record Replaced(List<Seat.At> winners) implements DirectoryMessage {}

    /** Later joins have begun for these seats of this server. It is said once. */
    record Contested(List<Seat.At> joins) implements DirectoryMessage {}

    /** Seats of this server whose listeners took the same assignment to another long ago. */
    record Moved(List<Seat.At> seats) implements DirectoryMessage {}

    /** Seats that this server has claimed, in rooms that others have filled since they were freed. It is said at each such claim. */
    record GivenAway(List<Seat.At> seats) implements DirectoryMessage {}

    /** Standbys of this server have been asked to play. Nearly all their listeners have a seat, so it skips the log. */
    record Covers(List<Seat.At> seats) implements DirectoryMessage {}

    /** Those of some {@link Covers} whose seat no server holds. */
    record Unheld(List<Seat.At> seats) implements DirectoryMessage {}

    /** Asks whether these seats of capped rooms are still assigned. Each has the question's number in place of a generation. */
    record Check(List<Seat.At> seats) implements DirectoryMessage {}

    /** The numbers of a {@link Check}, by their answers. */
    record Checked(List<Long> held, List<Long> freed) implements DirectoryMessage {}

    /** Rooms that have filled this cell's quota, and may have seats in another. It answers each heartbeat while there are any. */
    record Full(List<Long> rooms) implements DirectoryMessage {
        public static final int MOST_ROOMS = 120;
    }

    /** Asks a bridge, or the registry, about a voice server that a member does not hear. */
    record Missing(String server) implements DirectoryMessage {}

    /**
     * Whether the bridge hears it; or, from the registry, whether any may be feeding it.
     *
     * @param isSure whether a bridge is known to hear it
     */
    record Sighting(String server, boolean seen, boolean isSure) implements DirectoryMessage {}

    /** Clears the writer, and writes this message with its topic. */
    default Writer write(Writer out) {
        out.clear().choice(Topic.DIRECTORY);
        return switch (this) {
            case Heartbeat(
                    Vitals vitals,
                    int claims,
                    long lease,
                    boolean isCaughtUp,
                    boolean hasUnlisted,
                    long recordedUs,
                    List<Integer> partners) ->
                vitals.write(out.u8(1))
                        .choice(vitals.canary())
                        .varint(claims)
                        .varint(lease)
                        .bool(isCaughtUp)
                        .bool(hasUnlisted)
                        .u64(recordedUs)
                        .list(partners, (to, tag) -> to.varint(tag));
            case Leading(long lease, long recordedUs, long received, boolean knowsSeats) ->
                out.u8(2).varint(lease).u64(recordedUs).varint(received).bool(knowsSeats);
            case Open(long nonce, long heldLease) -> out.u8(3).u64(nonce).varint(heldLease);
            case Opened(long nonce, long lease) -> out.u8(4).u64(nonce).varint(lease);
            case Batch(long lease, long number, List<Seat.Report> seats) -> {
                List<Integer> withHands = new ArrayList<>(0);
                for (int i = 0; i < seats.size(); i++) {
                    if (seats.get(i).hand().turn() != 0) {
                        withHands.add(i);
                    }
                }
                out.u8(withHands.isEmpty() ? 5 : 40)
                        .varint(lease)
                        .varint(number)
                        .list(seats, (to, seat) -> seat.write(to));
                yield withHands.isEmpty()
                        ? out
                        : out.list(
                                withHands,
                                (to, i) -> to.varint(i)
                                        .varint(seats.get(i).hand().turn())
                                        .varint(seats.get(i).hand().raisedAtMs()));
            }
            case Recorded(long lease, long number, List<Verdict> verdicts) ->
                out.u8(6)
                        .varint(lease)
                        .varint(number)
                        .list(
                                verdicts,
                                (to, each) -> to.choice(each.ruling())
                                        .bool(each.hasEarlierSeat())
                                        .varint(each.seated())
                                        .varint(each.latest()));
            case Replaced(List<Seat.At> winners) -> out.u8(8).list(winners, (to, seat) -> seat.write(to));
            case Contested(List<Seat.At> joins) -> out.u8(11).list(joins, (to, seat) -> seat.write(to));
            case Moved(List<Seat.At> seats) -> out.u8(12).list(seats, (to, seat) -> seat.write(to));
            case Covers(List<Seat.At> seats) -> out.u8(13).list(seats, (to, seat) -> seat.write(to));
            case Unheld(List<Seat.At> seats) -> out.u8(14).list(seats, (to, seat) -> seat.write(to));
            case GivenAway(List<Seat.At> seats) -> out.u8(15).list(seats, (to, seat) -> seat.write(to));
            case Check(List<Seat.At> seats) -> out.u8(30).list(seats, (to, seat) -> seat.write(to));
            case Checked(List<Long> held, List<Long> freed) ->
                out.u8(31).list(held, Writer::varint).list(freed, Writer::varint);
            case Full(List<Long> rooms) -> out.u8(32).list(rooms, Writer::varint);
            case Missing(String server) -> out.u8(9).text(server);
            case Sighting(String server, boolean seen, boolean isSure) ->
                out.u8(10).text(server).bool(seen).bool(isSure);
        };
    }

    static DirectoryMessage read(Reader in) {
        return switch (in.u8()) {
            case 1 ->
                new Heartbeat(
                        Vitals.read(in).with(CanaryState.read(in)),
                        in.count(),
                        in.varint(),
                        in.bool(),
                        in.bool(),
                        in.u64(),
                        in.list(Reader::count));
            case 2 -> new Leading(in.varint(), in.u64(), in.varint(), in.bool());
            case 3 -> new Open(in.u64(), in.varint());
            case 4 -> new Opened(in.u64(), in.varint());
            case 5 -> new Batch(in.varint(), in.varint(), in.list(Seat.Report::read));
            case 6 ->
                new Recorded(
                        in.varint(),
                        in.varint(),
                        in.list(each ->
                                new Verdict(each.choice(Verdict.RULINGS), each.bool(), each.varint(), each.varint())));
            case 8 -> new Replaced(in.list(Seat.At::read));
            case 9 -> new Missing(in.text());
            case 10 -> new Sighting(in.text(), in.bool(), in.bool());
            case 11 -> new Contested(in.list(Seat.At::read));
            case 12 -> new Moved(in.list(Seat.At::read));
            case 13 -> new Covers(in.list(Seat.At::read));
            case 14 -> new Unheld(in.list(Seat.At::read));
            case 15 -> new GivenAway(in.list(Seat.At::read));
            case 30 -> new Check(in.list(Seat.At::read));
            case 31 -> new Checked(in.list(Reader::varint), in.list(Reader::varint));
            case 40 -> readBatchWithHands(in);
            case 32 -> new Full(in.list(Reader::varint));
            default -> throw new MalformedException("unknown directory message");
        };
    }

    private static Batch readBatchWithHands(Reader in) {
        Batch batch = new Batch(in.varint(), in.varint(), new ArrayList<>(in.list(Seat.Report::read)));
        for (int left = in.count(); left > 0; left--) {
            int at = in.count();
            if (at >= batch.seats().size()) {
                throw new MalformedException("a hand has no seat");
            }
            batch.seats().set(at, batch.seats().get(at).with(new Hand(in.count(), in.varint())));
        }
        return batch;
    }

    /** An upper bound on what a seat adds to a message that lists it. */
    static int bytesOf(Seat seat) {
        int name = seat.name().length;
        return Writer.varintBytes(seat.room()) + Writer.varintBytes(name) + name + MAX_GENERATION_BYTES;
    }

    /** Cuts a list of things that each name a seat into those that fit a message. */
    static <T> List<List<T>> inParts(List<T> items, Function<T, Seat> seatOf) {
        List<List<T>> parts = new ArrayList<>();
        int bytes = 0;
        for (T each : items) {
            int more = bytesOf(seatOf.apply(each));
            if (parts.isEmpty() || bytes + more > MAX_SEAT_BYTES) {
                parts.add(new ArrayList<>());
                bytes = 0;
            }
            parts.getLast().add(each);
            bytes += more;
        }
        return parts;
    }

    /** An upper bound on what a report adds to a batch, or its verdict to the answer. */
    static int bytesOf(Seat.Report report) {
        int generations = Writer.varintBytes(report.seated())
                + Writer.varintBytes(report.covered())
                + Writer.varintBytes(report.joining());
        Hand hand = report.hand();
        int ofHand = hand.turn() == 0 ? 0 : 1 + Writer.varintBytes(hand.turn()) + Writer.varintBytes(hand.raisedAtMs());
        return Math.max(
                bytesOf(report.seat())
                        - MAX_GENERATION_BYTES
                        + generations
                        + ofHand
                        + 2
                        + report.cap().bytes(),
                Verdict.MAX_BYTES);
    }
}
