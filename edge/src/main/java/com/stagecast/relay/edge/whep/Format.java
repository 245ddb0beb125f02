package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.dtls.SrtpKeys;
import com.stagecast.relay.edge.rtp.SrtpKey;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.OptionalInt;

/**
 * What a player and its owner have agreed, which is all that another server needs to send to it.
 *
 * @param redType the payload type of redundant audio, if the player takes that
 * @param base a player takes its first packet to have a rollover count of 0, so its indexes count from here
 * @param sinceNs when the keys were agreed
 */
record Format(SrtpKeys keys, int payloadType, OptionalInt redType, long base, long sinceNs) {
    void write(Writer out, long nowNs) {
        keys.sending().write(out);
        keys.receiving().write(out);
        out.u8(payloadType).varint(base).varint(nowNs - sinceNs).bool(redType.isPresent());
        redType.ifPresent(out::u8);
    }

    static Format read(Reader in, long nowNs) {
        SrtpKeys keys = new SrtpKeys(SrtpKey.read(in), SrtpKey.read(in));
        int payloadType = in.u8();
        long base = in.varint();
        long sinceNs = nowNs - in.varint();
        return new Format(keys, payloadType, in.bool() ? OptionalInt.of(in.u8()) : OptionalInt.empty(), base, sinceNs);
    }
}
