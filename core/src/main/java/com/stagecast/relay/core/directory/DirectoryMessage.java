package com.stagecast.relay.core.directory;

import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/**
 * What a cell's directory and its voice servers and bridges say to each other. Any of it may be lost or repeated.
 *
 * <p>A server holds its claims under a tenure, which ends when it falls silent or starts again. Within a tenure it
 * numbers its batches, and the directory applies each once and in order.
 */
public sealed interface DirectoryMessage {
    /** How many batches a server may have sent beyond the last that was answered. */
    int WINDOW = 16;

    /** Leaves room in a datagram for the other fields of a message that lists seats. */
    int MAX_SEAT_BYTES = 1150;

    /**
     * A cell is named silent while a server's record is further behind than this. So for no longer than this need a server
     * keep the claim of a listener who may have moved to that one.
     */
    long MAX_LAG_NS = 1250 * Timing.MS;

    /**
     * A server is alive. It goes to every member, and the leader answers at once, without the log.
     *
     * @param tenure the one under which its claims are on record, or 0 while it is catching up
     * @param recordedUs on its own clock: all whom it took in by ticket before then are on record
     */
    record Heartbeat(Vitals vitals, boolean hasClaims, long tenure, long recordedUs) implements DirectoryMessage {}

    /**
     * The sender leads, and has this tenure on record for the server, or 0.
     *
     * @param recordedUs on its own clock: the earliest that a live server's {@link Heartbeat} states
     */
    record Leading(long tenure, long recordedUs) implements DirectoryMessage {}

    /** Ends the server's tenure and starts another, unless the last one was opened with the same nonce. */
    record Open(long nonce) implements DirectoryMessage {}

    record Opened(long nonce, long tenure) implements DirectoryMessage {}

    /** States all that the server now claims of some seats. Numbers start at 1. */
    record Batch(long tenure, long number, List<Seat.Stake> seats) implements DirectoryMessage {}

    /** A batch is in the log. For each of its seats: the generation that ends all lower ones, or {@link #FULL}. */
    record Committed(long tenure, long number, List<Long> verdicts) implements DirectoryMessage {
        /** There was no room for it. */
        public static final long FULL = 0;
    }

    /** The tenure is over, and so are its claims. */
    record Expired(long tenure) implements DirectoryMessage {}

    /** Seats of this server that higher generations have taken. It is repeated until the server releases them. */
    record Replaced(List<Seat.At> winners) implements DirectoryMessage {}

    /** Bids have been made for these seats of this server. It is said once. */
    record Contested(List<Seat.At> bids) implements DirectoryMessage {}

    /** Seats of this server whose listeners took the same assignment to another long ago. */
    record Moved(List<Seat.At> seats) implements DirectoryMessage {}

    /** Standbys of this server have been asked to play. Nearly all their listeners have a seat, so it skips the log. */
    record Covers(List<Seat.At> seats) implements DirectoryMessage {}

    /** Those of some {@link Covers} whose seat no server holds. */
    record Unheld(List<Seat.At> seats) implements DirectoryMessage {}

    /** Asks a bridge, or the registry, about a voice server that a member does not hear. */
    record Missing(String server) implements DirectoryMessage {}

    /** Whether the bridge hears it; or, from the registry, whether any may be feeding it. */
    record Sighting(String server, boolean seen) implements DirectoryMessage {}

    /** Clears the writer, and writes this message with its topic. */
    default Writer write(Writer out) {
        out.clear().choice(Topic.DIRECTORY);
        return switch (this) {
            case Heartbeat(Vitals vitals, boolean hasClaims, long tenure, long recordedUs) ->
                vitals.write(out.u8(1))
                        .choice(vitals.canary())
                        .bool(hasClaims)
                        .varint(tenure)
                        .u64(recordedUs);
            case Leading(long tenure, long recordedUs) ->
                out.u8(2).varint(tenure).u64(recordedUs);
            case Open(long nonce) -> out.u8(3).u64(nonce);
            case Opened(long nonce, long tenure) -> out.u8(4).u64(nonce).varint(tenure);
            case Batch(long tenure, long number, List<Seat.Stake> seats) ->
                out.u8(5).varint(tenure).varint(number).list(seats, (to, seat) -> seat.write(to));
            case Committed(long tenure, long number, List<Long> verdicts) ->
                out.u8(6).varint(tenure).varint(number).list(verdicts, Writer::varint);
            case Expired(long tenure) -> out.u8(7).varint(tenure);
            case Replaced(List<Seat.At> winners) -> out.u8(8).list(winners, (to, seat) -> seat.write(to));
            case Contested(List<Seat.At> bids) -> out.u8(11).list(bids, (to, seat) -> seat.write(to));
            case Moved(List<Seat.At> seats) -> out.u8(12).list(seats, (to, seat) -> seat.write(to));
            case Covers(List<Seat.At> seats) -> out.u8(13).list(seats, (to, seat) -> seat.write(to));
            case Unheld(List<Seat.At> seats) -> out.u8(14).list(seats, (to, seat) -> seat.write(to));
            case Missing(String server) -> out.u8(9).text(server);
            case Sighting(String server, boolean seen) ->
                out.u8(10).text(server).bool(seen);
        };
    }

    static DirectoryMessage read(Reader in) {
        return switch (in.u8()) {
            case 1 -> new Heartbeat(Vitals.read(in).with(CanaryState.read(in)), in.bool(), in.varint(), in.u64());
            case 2 -> new Leading(in.varint(), in.u64());
            case 3 -> new Open(in.u64());
            case 4 -> new Opened(in.u64(), in.varint());
            case 5 -> new Batch(in.varint(), in.varint(), in.list(Seat.Stake::read));
            case 6 -> new Committed(in.varint(), in.varint(), in.list(Reader::varint));
            case 7 -> new Expired(in.varint());
            case 8 -> new Replaced(in.list(Seat.At::read));
            case 9 -> new Missing(in.text());
            case 10 -> new Sighting(in.text(), in.bool());
            case 11 -> new Contested(in.list(Seat.At::read));
            case 12 -> new Moved(in.list(Seat.At::read));
            case 13 -> new Covers(in.list(Seat.At::read));
            case 14 -> new Unheld(in.list(Seat.At::read));
            default -> throw new MalformedException("unknown directory message");
        };
    }

    /** An upper bound on what a seat adds to a message that lists it, or to the answer. */
    static int bytesOf(Seat seat) {
        return new Writer().varint(seat.room()).text(seat.participant()).length() + Long.BYTES + 1;
    }

    /** Cuts a list of seats into those that fit a message. */
    static List<List<Seat.At>> inParts(List<Seat.At> seats) {
        List<List<Seat.At>> parts = new ArrayList<>();
        int bytes = 0;
        for (Seat.At each : seats) {
            int more = bytesOf(each.seat());
            if (parts.isEmpty() || bytes + more > MAX_SEAT_BYTES) {
                parts.add(new ArrayList<>());
                bytes = 0;
            }
            parts.getLast().add(each);
            bytes += more;
        }
        return parts;
    }

    /** An upper bound for a stake, which seldom has two generations. */
    static int bytesOf(Seat.Stake stake) {
        return bytesOf(stake.seat()) + (stake.held() == 0 || stake.bid() == 0 ? 1 : Long.BYTES + 1);
    }
}
