package com.stagecast.relay.clib.standin;

import com.stagecast.relay.protocol.wire.Reader;
import java.util.ArrayList;
import java.util.List;

/** Sixteen bytes that are no mapped IPv4 address. */
public final class Inet6Address extends InetAddress {
    Inet6Address(byte[] bytes) {
        super(bytes);
    }

    @Override
    public boolean isLoopbackAddress() {
        return getHostAddress().equals("0:0:0:0:0:0:0:1");
    }

    @Override
    public String getHostAddress() {
        List<String> text = new ArrayList<>();
        for (Reader groups = new Reader(getAddress()); groups.remaining() > 0; ) {
            text.add(Integer.toHexString(groups.u16()));
        }
        return String.join(":", text);
    }
}
