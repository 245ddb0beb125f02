package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * The body of a listener's hello with a token.
 *
 * @param receipt of its last join, or empty if this is its first
 */
public record JoinRequest(String token, byte[] receipt) {
    public byte[] toBytes() {
        return new Writer().text(token).bytes(receipt).toBytes();
    }

    public static JoinRequest read(Reader in) {
        return new JoinRequest(in.text(), in.bytes());
    }
}
