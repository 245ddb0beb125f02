package com.stagecast.relay.protocol.secure;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.stagecast.relay.protocol.wire.Writer;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Key agreement by HPKE (RFC 9180) in base mode: X25519, HKDF-SHA-256, export only. The key schedule is spelled out
 * because no library's HPKE takes our {@link Curves}. Every output is one block of HKDF, and so one HMAC.
 */
final class Exchange {
    static final int KEY_BYTES = 32;
    static final String KEY_PURPOSE = "exchange key";

    private static final byte[] NOTHING = new byte[0];
    private static final byte[] NO_SALT = new byte[Keys.BYTES];
    private static final byte[] KEM = {'K', 'E', 'M', 0, 0x20};
    private static final byte[] SUITE = {'H', 'P', 'K', 'E', 0, 0x20, 0, 1, -1, -1};
    private static final byte[] SCHEDULE_CONTEXT = new Writer()
            .u8(0)
            .raw(extract(SUITE, NO_SALT, "psk_id_hash", NOTHING))
            .raw(extract(SUITE, NO_SALT, "info_hash", ascii("stagecast session")))
            .toBytes();

    private final byte[] secret;
    private final byte[] publicKey;

    /** A secret, and the share from which the other end recovers it. */
    record Agreement(byte[] share, byte[] secret) {}

    Exchange(Random random) {
        secret = Keys.random(random, KEY_BYTES);
        publicKey = Curves.inUse().exchangeKey(secret);
    }

    byte[] publicKey() {
        return publicKey.clone();
    }

    /** The dialer's side, with this as its one-time key. Null if the acceptor's key is degenerate. */
    @Nullable
    Agreement agreeWith(byte[] acceptorKey) {
        byte[] point = Curves.inUse().agree(secret, acceptorKey);
        return point == null ? null : new Agreement(publicKey(), export(point, publicKey, acceptorKey));
    }

    /** The acceptor's side. Null if the share is degenerate. */
    byte @Nullable [] recover(byte[] share) {
        byte[] point = share.length == KEY_BYTES ? Curves.inUse().agree(secret, share) : null;
        return point == null ? null : export(point, share, publicKey);
    }

    /** Sections 4.1, 5.1 and 5.3 of the RFC, in turn. */
    private static byte[] export(byte[] point, byte[] share, byte[] acceptorKey) {
        byte[] bothKeys = new Writer().raw(share).raw(acceptorKey).toBytes();
        byte[] shared = expand(KEM, extract(KEM, NO_SALT, "eae_prk", point), "shared_secret", bothKeys);
        byte[] exporter = expand(SUITE, extract(SUITE, shared, "secret", NOTHING), "exp", SCHEDULE_CONTEXT);
        return expand(SUITE, exporter, "sec", NOTHING);
    }

    private static byte[] extract(byte[] suite, byte[] salt, String label, byte[] material) {
        return Keys.hmac(
                salt, labelled(new Writer(), suite, label).raw(material).toBytes());
    }

    private static byte[] expand(byte[] suite, byte[] key, String label, byte[] info) {
        Writer block = labelled(new Writer().u16(Keys.BYTES), suite, label);
        return Keys.hmac(key, block.raw(info).u8(1).toBytes());
    }

    private static Writer labelled(Writer out, byte[] suite, String label) {
        return out.raw(ascii("HPKE-v1")).raw(suite).raw(ascii(label));
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
