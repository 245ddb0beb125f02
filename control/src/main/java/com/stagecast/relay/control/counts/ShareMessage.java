package com.stagecast.relay.control.counts;

import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * The messages of {@link Topic#SHARES}, by which the registry's leader divides each room's {@code max_listeners} among the cells.
 * A cell asks in numbered rounds, and heeds only the answers to its latest.
 */
public sealed interface ShareMessage {
    /** So many rooms with the longest numbers fit a datagram. */
    int MAX_ROOMS = 34;

    /** A silent cell that its listeners must leave keeps its shares for this long, so that they can move before newcomers get their seats. */
    long DEAD_AFTER_NS = 10 * Timing.SECOND;

    /**
     * One part of a round.
     *
     * @param hasStatedAll whether the cell has, in this session, had an answer about every room in which it holds seats
     * @param mayOweSeats whether it may have been taken for dead, and has yet to get a seat for everybody who sits there
     */
    record Ask(
            long era, long session, long round, int part, boolean hasStatedAll, boolean mayOweSeats, List<Need> needs)
            implements ShareMessage {}

    /**
     * What a cell has and needs in one room.
     *
     * @param share the seats that the cell has been given
     * @param holds the same, or those that it has filled or that its log may hold, if they are more
     * @param wants those that it has filled, and one for everybody who waits
     * @param withMovers the same without the newcomers
     * @param seated those whose listeners are surely there
     */
    record Need(long room, int share, int holds, int wants, int withMovers, int seated) {}

    /** The question's session was not the leader's, which has proved through its log that it leads, and offers this one. */
    record Opened(long round, long session) implements ShareMessage {}

    record Answer(long session, long round, int part, List<Share> shares) implements ShareMessage {}

    /**
     * The seats that a cell may fill in one room.
     *
     * @param isFull whether the cell wanted more, and asking again at once would not help
     * @param isInDoubt whether some other cell has yet to say what it holds, so that the share may be too small
     * @param surplus how many of the cell's listeners sit in seats that were given away while it was taken for dead
     */
    record Share(long room, int seats, boolean isFull, boolean isInDoubt, int surplus) {}

    /** Has the cell give back its empty seats in these rooms, and say what it needs. */
    record Recall(List<Long> rooms) implements ShareMessage {}

    /**
     * Asks which of these seats are held. The registry passes it on to the cells that are being left.
     *
     * @param asker the session of the cell that asked, which the registry fills in
     */
    record WhoSits(long asker, List<Seat> seats) implements ShareMessage {}

    /** Those that are. It goes back the same way. */
    record Sitting(long asker, List<Seat> seats) implements ShareMessage {}

    default Writer write() {
        Writer out = new Writer().choice(Topic.SHARES);
        return switch (this) {
            case Ask ask -> {
                out.u8(1).varint(ask.era).varint(ask.session).varint(ask.round).varint(ask.part);
                yield out.bool(ask.hasStatedAll)
                        .bool(ask.mayOweSeats)
                        .list(
                                ask.needs,
                                (row, need) -> row.varint(need.room)
                                        .varint(need.share)
                                        .varint(need.holds)
                                        .varint(need.wants)
                                        .varint(need.withMovers)
                                        .varint(need.seated));
            }
            case Opened opened -> out.u8(2).varint(opened.round).varint(opened.session);
            case Answer answer -> {
                out.u8(3).varint(answer.session).varint(answer.round).varint(answer.part);
                yield out.list(
                        answer.shares,
                        (row, share) -> row.varint(share.room)
                                .varint(share.seats)
                                .bool(share.isFull)
                                .bool(share.isInDoubt)
                                .varint(share.surplus));
            }
            case Recall recall -> out.u8(4).list(recall.rooms, Writer::varint);
            case WhoSits who -> out.u8(5).varint(who.asker).list(who.seats, ShareMessage::write);
            case Sitting sitting -> out.u8(6).varint(sitting.asker).list(sitting.seats, ShareMessage::write);
        };
    }

    private static void write(Writer out, Seat seat) {
        out.varint(seat.room()).text(seat.participant());
    }

    private static Seat readSeat(Reader in) {
        return new Seat(in.varint(), in.text());
    }

    static ShareMessage read(Reader in) {
        return switch (in.u8()) {
            case 1 ->
                new Ask(
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.count(),
                        in.bool(),
                        in.bool(),
                        in.list(row -> new Need(
                                row.varint(), row.count(), row.count(), row.count(), row.count(), row.count())));
            case 2 -> new Opened(in.varint(), in.varint());
            case 3 ->
                new Answer(
                        in.varint(),
                        in.varint(),
                        in.count(),
                        in.list(row -> new Share(row.varint(), row.count(), row.bool(), row.bool(), row.count())));
            case 4 -> new Recall(in.list(Reader::varint));
            case 5 -> new WhoSits(in.varint(), in.list(ShareMessage::readSeat));
            case 6 -> new Sitting(in.varint(), in.list(ShareMessage::readSeat));
            default -> throw new MalformedException("unknown message about shares");
        };
    }
}
