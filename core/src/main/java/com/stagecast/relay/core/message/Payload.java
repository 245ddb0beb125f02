package com.stagecast.relay.core.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A message's data as JSON shows it: as text if it is UTF-8, and otherwise as binary. The other of the two is empty. */
@SuppressWarnings("ArrayRecordComponent") // it is only made to be taken apart
public record Payload(String text, byte[] binary) {
    public static Payload of(byte[] data) {
        String text = new String(data, UTF_8);
        return Arrays.equals(text.getBytes(UTF_8), data) ? new Payload(text, new byte[0]) : new Payload("", data);
    }
}
