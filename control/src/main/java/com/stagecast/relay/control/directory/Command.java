package com.stagecast.relay.control.directory;

import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/** One change to a {@link Directory}. An entry of its log holds the format's version and then any number of these. */
public sealed interface Command {
    /** Starts a tenure for a voice server in place of its last, unless that was opened with the same nonce. */
    record Open(String server, long nonce) implements Command {}

    /** Claims and releases seats, if the tenure stands and this is its next batch. */
    record Stakes(String server, long tenure, long number, List<Seat.Stake> seats) implements Command {}

    /** The same from a leader that is out of memory. It makes no new assignment. */
    record WhileFull(Stakes stakes) implements Command {}

    /** Stakes with no bids, as earlier releases wrote it. */
    record Batch(String server, long tenure, long number, List<Seat.At> seats) implements Command {
        Stakes asStakes() {
            return new Stakes(
                    server,
                    tenure,
                    number,
                    seats.stream()
                            .map(held -> new Seat.Stake(held.seat(), held.generation(), 0))
                            .toList());
        }
    }

    /** Ends the tenures of servers that have fallen silent. */
    record Expire(List<Long> tenures) implements Command {}

    record EndRooms(List<Long> rooms) implements Command {}

    /** Marks that {@link Directory#SWEEP_NS} has passed, since a replicated state has no clock. */
    record Sweep() implements Command {}

    /** The same as earlier releases wrote it, whose snapshots have nothing of the {@link Forgotten}. */
    record BareSweep() implements Command {}

    /** Changes nothing. What is read once it has been applied is not stale. */
    record Read() implements Command {}

    /** Names the {@linkplain Directory#era era}, unless it has a name. */
    record NameEra(long era) implements Command {}

    /** Raises the {@linkplain Assignment#mark marks} of those seats that are assigned. */
    record Mark(List<Seat.At> marks) implements Command {}

    /** Starts an entry, for commands to be written to. */
    static Writer newEntry() {
        return new Writer().u8(Directory.FORMAT);
    }

    default Writer write(Writer out) {
        return switch (this) {
            case Open(String server, long nonce) -> out.u8(1).text(server).u64(nonce);
            case Batch(String server, long tenure, long number, List<Seat.At> seats) ->
                out.u8(2).text(server).varint(tenure).varint(number).list(seats, (to, seat) -> seat.write(to));
            case Expire(List<Long> tenures) -> out.u8(3).list(tenures, Writer::varint);
            case EndRooms(List<Long> rooms) -> out.u8(4).list(rooms, Writer::varint);
            case BareSweep() -> out.u8(5);
            case Read() -> out.u8(6);
            case Stakes(String server, long tenure, long number, List<Seat.Stake> seats) ->
                out.u8(7).text(server).varint(tenure).varint(number).list(seats, (to, seat) -> seat.write(to));
            case WhileFull(Stakes stakes) -> stakes.write(out.u8(20));
            case NameEra(long era) -> out.u8(8).varint(era);
            case Mark(List<Seat.At> marks) -> out.u8(9).list(marks, (to, mark) -> mark.write(to));
            case Sweep() -> out.u8(10);
        };
    }

    static Command read(Reader in) {
        return switch (in.u8()) {
            case 1 -> new Open(in.text(), in.u64());
            case 2 -> new Batch(in.text(), in.varint(), in.varint(), in.list(Seat.At::read));
            case 3 -> new Expire(in.list(Reader::varint));
            case 4 -> new EndRooms(in.list(Reader::varint));
            case 5 -> new BareSweep();
            case 6 -> new Read();
            case 7 -> new Stakes(in.text(), in.varint(), in.varint(), in.list(Seat.Stake::read));
            case 8 -> new NameEra(in.varint());
            case 9 -> new Mark(in.list(Seat.At::read));
            case 10 -> new Sweep();
            case 20 -> new WhileFull(readStakes(in));
            default -> throw new MalformedException("unknown directory command");
        };
    }

    private static Stakes readStakes(Reader in) {
        if (read(in) instanceof Stakes stakes) {
            return stakes;
        }
        throw new MalformedException("only stakes can meet a full directory");
    }
}
