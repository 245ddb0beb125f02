package com.stagecast.relay.edge.ice;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.HexFormat;

/**
 * What both ends of an ICE session prove themselves with.
 *
 * @param id random, and our user fragment when written in hex
 */
public record IceCredentials(long id, String localPassword, String remoteFragment, String remotePassword) {
    public String localFragment() {
        return HexFormat.of().toHexDigits(id);
    }

    public void write(Writer out) {
        out.u64(id).text(localPassword).text(remoteFragment).text(remotePassword);
    }

    public static IceCredentials read(Reader in) {
        return new IceCredentials(in.u64(), in.text(), in.text(), in.text());
    }
}
