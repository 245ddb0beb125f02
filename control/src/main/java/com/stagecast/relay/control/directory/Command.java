package com.stagecast.relay.control.directory;

import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/** One change to a {@link Directory}. An entry of its log holds the format's version and then any number of these. */
public sealed interface Command {
    /** Assigns seats to the cell, or raises their generations. Applying it twice is the same as once. */
    record Assign(List<Seat.At> seats) implements Command {}

    record Forget(List<Seat> seats) implements Command {}

    /** Forgets the assignments that an earlier release made, and that have not been made again since. */
    record ForgetInherited() implements Command {}

    record EndRooms(List<Long> rooms) implements Command {}

    /** Starts a leader's {@linkplain Directory#era era}. */
    record BeginEra(long era) implements Command {}

    /** Changes nothing. What is read once it has been applied is not stale. */
    record Read() implements Command {}

    /** Follows the catalog's level for the cell. A command of a level may be logged once {@link Directory#hasLevel} says so. */
    record RaiseLevel(int level) implements Command {}

    /** Starts an entry, for commands to be written to. */
    static Writer newEntry() {
        return new Writer().u8(Directory.FORMAT);
    }

    default Writer write(Writer out) {
        return switch (this) {
            case Assign(List<Seat.At> seats) -> out.u8(1).list(seats, (to, seat) -> seat.write(to));
            case Forget(List<Seat> seats) -> out.u8(2).list(seats, (to, seat) -> seat.write(to));
            case ForgetInherited() -> out.u8(3);
            case EndRooms(List<Long> rooms) -> out.u8(4).list(rooms, Writer::varint);
            case BeginEra(long era) -> out.u8(5).varint(era);
            case Read() -> out.u8(6);
            case RaiseLevel(int level) -> out.u8(7).varint(level);
        };
    }

    static Command read(Reader in) {
        return switch (in.u8()) {
            case 1 -> new Assign(in.list(Seat.At::read));
            case 2 -> new Forget(in.list(Seat::read));
            case 3 -> new ForgetInherited();
            case 4 -> new EndRooms(in.list(Reader::varint));
            case 5 -> new BeginEra(in.varint());
            case 6 -> new Read();
            case 7 -> new RaiseLevel(in.count());
            case 240 -> { // Release 0.5.0 kept shares of rooms' caps here.
                in.list(share -> List.of(share.varint(), share.varint()));
                yield new Read();
            }
            case 241 -> new Read();
            default -> throw new MalformedException("unknown directory command");
        };
    }
}
