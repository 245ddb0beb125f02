package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * The body of a listener's hello with a ticket.
 *
 * @param itsServer the server that this one is to stand by for, or empty
 * @param restored whether an app has started afresh with a saved ticket, and joins with it
 */
public record TicketRequest(String itsServer, boolean restored, Takes takes) {
    public byte[] toBytes() {
        Writer out = new Writer().text(itsServer);
        return (restored || takes != Takes.ONE_STREAM ? takes.write(out.bool(restored)) : out).toBytes();
    }

    public static TicketRequest read(Reader in) {
        return new TicketRequest(in.text(), in.remaining() > 0 && in.bool(), Takes.read(in));
    }
}
