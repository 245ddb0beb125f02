package com.stagecast.relay.core.message;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * A message from a room's backend, as the registry has numbered it. Its times are Unix times.
 *
 * @param captureAtMs the moment of the sound that it goes with, or 0
 */
@SuppressWarnings("ArrayRecordComponent") // nobody changes the data, or compares messages
public record BackendMessage(long number, long sentAtMs, long captureAtMs, String topic, byte[] data, boolean retain) {
    public BackendMessage withNumber(long newNumber) {
        return new BackendMessage(newNumber, sentAtMs, captureAtMs, topic, data, retain);
    }

    public Writer write(Writer out) {
        return out.varint(number)
                .varint(sentAtMs)
                .varint(captureAtMs)
                .text(topic)
                .bytes(data)
                .bool(retain);
    }

    public static BackendMessage read(Reader in) {
        return new BackendMessage(in.varint(), in.varint(), in.varint(), in.text(), in.bytes(), in.bool());
    }
}
