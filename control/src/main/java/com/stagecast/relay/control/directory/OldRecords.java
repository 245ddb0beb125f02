package com.stagecast.relay.control.directory;

import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Reads the assignments out of the snapshots and log entries of releases up to 0.3.0, which also stored each server's claims.
 *
 * <p>Every seat that an entry claims is taken as assigned, even if that release refused it or later forgot it. So the result has
 * every acknowledged assignment, and perhaps a few more, which depend on the snapshot that the replay began from.
 */
final class OldRecords {
    static final int FORMAT = 1;

    private static final int OPEN = 1;
    private static final int BATCH = 2;
    private static final int EXPIRE = 3;
    private static final int END_ROOMS = 4;
    private static final int FIRST_SWEEP = 5;
    private static final int READ = 6;
    private static final int BATCH_WITH_JOINS = 7;
    private static final int NAME_ERA = 8;
    private static final int PRESENCE_MARKS = 9;
    private static final int SWEEP = 10;
    private static final int NEXT_BATCH_MET_A_FULL_DIRECTORY = 20;

    private OldRecords() {}

    static void applyEntry(Reader in, Assignments to) {
        while (in.remaining() > 0) {
            switch (in.u8()) {
                case BATCH -> readBatch(in, Seat.At::read).forEach(to::raise);
                case BATCH_WITH_JOINS ->
                    readBatch(in, OldRecords::readHeldAndJoining).forEach(to::raise);
                case END_ROOMS -> in.list(Reader::varint).forEach(to::removeRoom);
                case OPEN -> {
                    in.text();
                    in.u64();
                }
                case EXPIRE -> in.list(Reader::varint);
                case NAME_ERA -> in.varint();
                case PRESENCE_MARKS -> in.list(Seat.At::read);
                case FIRST_SWEEP, SWEEP, READ, NEXT_BATCH_MET_A_FULL_DIRECTORY -> {}
                default -> throw new MalformedException("unknown directory command");
            }
        }
    }

    /** A seat may come twice, and its higher generation counts. */
    static List<Seat.At> readSnapshot(Reader in) {
        skipNumbers(in, 3); // counters
        for (int servers = in.count(); servers > 0; servers--) {
            skipServer(in);
        }
        List<Seat.At> seats = new ArrayList<>();
        List<Long> rooms = in.list(each -> readRoom(each, seats));
        if (in.remaining() > 0) {
            skipNumbers(in, 1); // the era
            rooms.forEach(room -> readJoins(in, room, seats));
        }
        return seats; // The rest is about listeners who have been forgotten.
    }

    private static List<Seat.At> readBatch(Reader in, Function<Reader, Seat.At> seat) {
        in.text(); // the server
        skipNumbers(in, 2); // its run, and the batch's number
        return in.list(seat);
    }

    private static Seat.At readHeldAndJoining(Reader in) {
        Seat.At held = Seat.At.read(in);
        return held.seat().at(Math.max(held.generation(), in.varint()));
    }

    private static void skipServer(Reader in) {
        in.text();
        in.varint();
        in.u64();
        in.varint();
        in.list(Seat.At::read);
    }

    private static long readRoom(Reader in, List<Seat.At> seats) {
        long room = in.varint();
        for (int left = in.count(); left > 0; left--) {
            seats.add(new Seat(room, in.text()).at(in.varint()));
            skipNumbers(in, in.count() + 1L); // its holders, and when it lapsed
        }
        return room;
    }

    /** The joins that were committed and not taken up. */
    private static void readJoins(Reader in, long room, List<Seat.At> seats) {
        for (int left = in.count(); left > 0; left--) {
            Seat seat = new Seat(room, in.text());
            skipNumbers(in, 2L * in.count()); // each open join's server and generation
            seats.add(seat.at(in.varint()));
            skipNumbers(in, 1); // the generation of its presence events
        }
    }

    private static void skipNumbers(Reader in, long count) {
        for (long left = count; left > 0; left--) {
            in.varint();
        }
    }
}
