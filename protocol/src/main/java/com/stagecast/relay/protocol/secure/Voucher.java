package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;

/**
 * One server's word to another that an address has proved itself. It stands in for the other's offer, so the holder of a
 * ticket is heard there after one round trip. It is made with a key of that other's process, and lasts as long as a cookie.
 * It is a secret: a hello shows only a cookie that is made from it for the one session.
 */
public final class Voucher {
    public static final int BYTES = 16;

    /** For a server whose key is not known yet. */
    public static byte[] none() {
        return new byte[0];
    }

    private Voucher() {}

    /** Takes the other server's {@link Acceptor#voucherKey}. */
    public static byte[] issue(byte[] key, Address proved) {
        return Arrays.copyOf(
                Keys.derive(key, "voucher", new Writer().address(proved).toBytes()), BYTES);
    }

    static byte[] cookie(byte[] voucher, long session) {
        byte[] tag = Keys.derive(voucher, "cookie", new Writer().u64(session).toBytes());
        return Arrays.copyOf(tag, Acceptor.COOKIE_BYTES);
    }
}
