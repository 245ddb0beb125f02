package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** What applying a write came to. A retry gets the same again. */
public sealed interface Result {
    record RoomIs(Room room, RoomInfo.Revisions revisions) implements Result {}

    record Changed(long version) implements Result {}

    record Sent(long number, long atMs) implements Result {}

    record Refused(Problem problem, String message) implements Result {}

    static void write(Writer out, Result result) {
        switch (result) {
            case RoomIs(Room room, RoomInfo.Revisions revisions) ->
                Entry.write(
                        revisions.equals(RoomInfo.Revisions.first(room))
                                ? out.u8(1)
                                : out.u8(4).varint(revisions.stage()).varint(revisions.recording()),
                        room);
            case Changed(long version) -> out.u8(2).varint(version);
            case Sent(long number, long atMs) -> out.u8(5).varint(number).varint(atMs);
            case Refused(Problem problem, String message) ->
                out.u8(3).choice(problem).text(message);
        }
    }

    static Result read(Reader in) {
        return switch (in.u8()) {
            case 1 -> {
                Room room = WriteFormat.entry(in, Room.class);
                yield new RoomIs(room, RoomInfo.Revisions.first(room));
            }
            case 4 -> {
                RoomInfo.Revisions revisions = new RoomInfo.Revisions(in.varint(), in.varint());
                yield new RoomIs(WriteFormat.entry(in, Room.class), revisions);
            }
            case 2 -> new Changed(in.varint());
            case 3 -> new Refused(in.choice(Problem.values()), in.text());
            case 5 -> new Sent(in.varint(), in.varint());
            default -> throw new MalformedException("unknown result");
        };
    }
}
