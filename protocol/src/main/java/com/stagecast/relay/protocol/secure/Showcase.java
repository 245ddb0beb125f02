package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * The credentials that an {@link Acceptor} offers. While a cluster's key is being replaced a node has two, and a probe
 * does not say which its sender trusts. A dialer ignores the wrong one and probes again, so a repeat gets the other.
 */
final class Showcase {
    /** Far more handshakes than begin between a probe and its repeat. One that loses its place probes once more. */
    private static final int REMEMBERED = 8192;

    private final byte[][] credentials;
    private final long[] offeredFirst;

    Showcase(List<Identity> identities, byte[] exchangeKey) {
        credentials =
                identities.stream().map(identity -> sign(identity, exchangeKey)).toArray(byte[][]::new);
        offeredFirst = new long[credentials.length == 1 ? 0 : REMEMBERED];
    }

    byte[] forProbe(long session) {
        if (credentials.length == 1) {
            return credentials[0];
        }
        int place = (int) (session & (REMEMBERED - 1));
        boolean repeat = offeredFirst[place] == session;
        offeredFirst[place] = repeat ? ~session : session;
        return credentials[repeat ? 1 : 0];
    }

    private static byte[] sign(Identity identity, byte[] exchangeKey) {
        Writer signed = new Writer();
        identity.certificate().write(signed);
        return signed.raw(exchangeKey)
                .raw(identity.key().sign(Exchange.KEY_PURPOSE, exchangeKey))
                .toBytes();
    }
}
