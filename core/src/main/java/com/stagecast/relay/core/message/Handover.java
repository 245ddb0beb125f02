package com.stagecast.relay.core.message;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/** How a member of the registry gets a backend's messages to a broker. It sends each once, and then checks until the broker lacks none. */
public sealed interface Handover {
    /** The most that one answer asks for. */
    int MOST_LACKING = 32;

    /** From a member. */
    record Copy(long room, long series, BackendMessage message) implements Handover {}

    /**
     * From a member: the broker should have the messages from {@code firstLive} to {@code last}, and these retained ones and no others.
     *
     * @param since the catalog version that gave the room its brokers. One that is behind it might yet drop the room, so it does not answer
     */
    record Check(long room, long series, long since, long firstLive, long last, List<Long> retained)
            implements Handover {}

    /** A broker's answer, which repeats what it was asked. */
    record Lacking(long room, long series, long since, long last, List<Long> numbers) implements Handover {}

    static void write(Writer out, Handover handover) {
        switch (handover) {
            case Copy(long room, long series, BackendMessage message) ->
                message.write(out.u8(1).varint(room).varint(series));
            case Check(long room, long series, long since, long firstLive, long last, List<Long> retained) ->
                out.u8(2)
                        .varint(room)
                        .varint(series)
                        .varint(since)
                        .varint(firstLive)
                        .varint(last)
                        .list(retained, Writer::varint);
            case Lacking(long room, long series, long since, long last, List<Long> numbers) ->
                out.u8(3).varint(room).varint(series).varint(since).varint(last).list(numbers, Writer::varint);
        }
    }

    static Handover read(Reader in) {
        return switch (in.u8()) {
            case 1 -> new Copy(in.varint(), in.varint(), BackendMessage.read(in));
            case 2 ->
                new Check(in.varint(), in.varint(), in.varint(), in.varint(), in.varint(), in.list(Reader::varint));
            case 3 -> new Lacking(in.varint(), in.varint(), in.varint(), in.varint(), in.list(Reader::varint));
            default -> throw new MalformedException("unknown handover of messages");
        };
    }
}
