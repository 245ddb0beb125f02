package com.stagecast.relay.protocol.message;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/** The numbers of one sender's messages that a receiver lacks, the most urgent first. */
public record Wanted(MessageSender sender, List<Long> numbers) {
    public static final int MOST = 32;

    public Writer write(Writer out) {
        return sender.write(out).list(numbers, Writer::varint);
    }

    public static Wanted read(Reader in) {
        Wanted wanted = new Wanted(MessageSender.read(in), in.list(Reader::varint));
        if (wanted.numbers.size() > MOST) {
            throw new MalformedException("too many messages are asked for");
        }
        return wanted;
    }
}
