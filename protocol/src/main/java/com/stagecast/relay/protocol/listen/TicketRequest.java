package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * The body of a listener's hello with a ticket.
 *
 * @param itsServer the server that this one is to stand by for, or empty
 * @param restored whether an app has started afresh with a saved ticket, and joins with it
 * @param interests see {@link Interests}
 */
public record TicketRequest(String itsServer, boolean restored, Takes takes, int interests) {
    public byte[] toBytes() {
        Writer out = new Writer().text(itsServer);
        boolean saysMore = restored || takes != Takes.ONE_STREAM || interests != Interests.NONE;
        return (saysMore ? takes.write(out.bool(restored), interests) : out).toBytes();
    }

    public static TicketRequest read(Reader in) {
        return new TicketRequest(in.text(), in.remaining() > 0 && in.bool(), Takes.read(in), Interests.read(in));
    }
}
