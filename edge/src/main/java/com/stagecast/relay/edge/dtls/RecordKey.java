package com.stagecast.relay.edge.dtls;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.stagecast.relay.edge.rtp.GcmCiphers;
import com.stagecast.relay.protocol.secure.Sha256;
import com.stagecast.relay.protocol.wire.Writer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * What one side's records are encrypted with: AES-128-GCM, as in RFC 5288. Audio does not pass through DTLS, so these
 * few bytes are all that a session needs once its handshake is over, and the library's connection can be freed.
 */
final class RecordKey {
    private static final int KEY_BYTES = 16;
    private static final int SALT_BYTES = 4;
    private static final int TAG_BYTES = 16;

    private final byte[] keyAndSalt;

    record Pair(RecordKey own, RecordKey peers) {}

    /** RFC 5246, 6.3: the client's key, the server's key, and then their salts. */
    private RecordKey(byte[] keyBlock, boolean ofClient) {
        int side = ofClient ? 0 : 1;
        keyAndSalt = new Writer()
                .raw(keyBlock, side * KEY_BYTES, KEY_BYTES)
                .raw(keyBlock, 2 * KEY_BYTES + side * SALT_BYTES, SALT_BYTES)
                .toBytes();
    }

    /** The first two blocks of TLS 1.2's PRF. The library exports anything but these. */
    static Pair derive(byte[] masterSecret, byte[] clientRandom, byte[] serverRandom, boolean asClient) {
        byte[] seed = new Writer()
                .raw("key expansion".getBytes(US_ASCII))
                .raw(serverRandom)
                .raw(clientRandom)
                .toBytes();
        Writer blocks = new Writer();
        for (byte[] chain = seed; blocks.length() < 2 * (KEY_BYTES + SALT_BYTES); ) {
            chain = Sha256.hmac(masterSecret, chain);
            blocks.raw(
                    Sha256.hmac(masterSecret, new Writer().raw(chain).raw(seed).toBytes()));
        }
        return new Pair(new RecordKey(blocks.array(), asClient), new RecordKey(blocks.array(), !asClient));
    }

    /** The record's number is its nonce, so no number may be used twice. */
    DtlsRecord seal(DtlsRecord plain) {
        byte[] nonce = new Writer().u64(plain.number()).toBytes();
        try {
            byte[] sealed = cipher(Cipher.ENCRYPT_MODE, plain, nonce, plain.body().length)
                    .doFinal(plain.body());
            return plain.withBody(new Writer().raw(nonce).raw(sealed).toBytes());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES-GCM", e);
        }
    }

    /** Null if the record is not authentic. */
    @Nullable
    DtlsRecord open(DtlsRecord sealed) {
        byte[] body = sealed.body();
        int length = body.length - Long.BYTES - TAG_BYTES;
        if (length <= 0) {
            return null;
        }
        try {
            return sealed.withBody(cipher(Cipher.DECRYPT_MODE, sealed, body, length)
                    .doFinal(body, Long.BYTES, body.length - Long.BYTES));
        } catch (AEADBadTagException forged) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES-GCM", e);
        }
    }

    private Cipher cipher(int mode, DtlsRecord record, byte[] startsWithNonce, int plainLength)
            throws GeneralSecurityException {
        byte[] nonce = new Writer()
                .raw(keyAndSalt, KEY_BYTES, SALT_BYTES)
                .raw(startsWithNonce, 0, Long.BYTES)
                .toBytes();
        Cipher cipher = GcmCiphers.get();
        cipher.init(
                mode, new SecretKeySpec(keyAndSalt, 0, KEY_BYTES, "AES"), new GCMParameterSpec(8 * TAG_BYTES, nonce));
        cipher.updateAAD(new Writer()
                .u64(record.number())
                .u8(record.type())
                .u16(record.version())
                .u16(plainLength)
                .toBytes());
        return cipher;
    }
}
