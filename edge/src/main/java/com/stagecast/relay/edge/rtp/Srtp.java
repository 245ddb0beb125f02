package com.stagecast.relay.edge.rtp;

import com.stagecast.relay.protocol.wire.Writer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * One direction of SRTP, with AES-GCM (RFC 7714) or with AES-CM and HMAC-SHA1 (RFC 3711). The packet index is the nonce,
 * so the caller must never seal two packets under one index.
 */
public final class Srtp {
    private static final int GCM_TAG_BYTES = 16;
    private static final int HMAC_TAG_BYTES = 10;
    private static final int SSRC_OFFSET = 8;
    private static final int LABEL_CIPHER = 0;
    private static final int LABEL_AUTH = 1;
    private static final int LABEL_SALT = 2;

    private final Cipher cipher;
    private final SecretKeySpec key;
    private final byte[] salt;
    private final @Nullable Mac hmac;

    public Srtp(SrtpKey master) {
        try {
            boolean gcm = master.profile() == SrtpKey.Profile.AES_128_GCM;
            cipher = Cipher.getInstance(gcm ? "AES/GCM/NoPadding" : "AES/CTR/NoPadding");
            key = new SecretKeySpec(derive(master, LABEL_CIPHER, SrtpKey.KEY_BYTES), "AES");
            salt = derive(master, LABEL_SALT, master.salt().length);
            hmac = gcm ? null : Mac.getInstance("HmacSHA1");
            if (hmac != null) {
                hmac.init(new SecretKeySpec(derive(master, LABEL_AUTH, 20), "HmacSHA1"));
            }
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES and HMAC-SHA1", e);
        }
    }

    /** Adds the encrypted payload and its tag to a packet that so far holds its header. */
    public void seal(Writer packet, byte[] payload, long index) {
        try {
            int headerBytes = packet.length();
            packet.reserve(payload.length + tagBytes());
            byte[] bytes = packet.array();
            start(Cipher.ENCRYPT_MODE, bytes, headerBytes, index);
            int end = headerBytes + cipher.doFinal(payload, 0, payload.length, bytes, headerBytes);
            if (hmac != null) {
                System.arraycopy(tag(hmac, bytes, end, index), 0, bytes, end, HMAC_TAG_BYTES);
            }
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot seal SRTP packet " + index, e);
        }
    }

    /** What follows the header, in the clear, or null if the packet is not authentic. */
    public byte @Nullable [] open(byte[] packet, int headerBytes, int length, long index) {
        int tagStart = length - tagBytes();
        if (tagStart < headerBytes
                || (hmac != null
                        && !MessageDigest.isEqual(
                                tag(hmac, packet, tagStart, index), Arrays.copyOfRange(packet, tagStart, length)))) {
            return null;
        }
        try {
            start(Cipher.DECRYPT_MODE, packet, headerBytes, index);
            return cipher.doFinal(packet, headerBytes, (hmac == null ? length : tagStart) - headerBytes);
        } catch (AEADBadTagException e) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot open SRTP packet " + index, e);
        }
    }

    private int tagBytes() {
        return hmac == null ? GCM_TAG_BYTES : HMAC_TAG_BYTES;
    }

    /** In both profiles the nonce is the salt, with the SSRC and the 48-bit index mixed into its last ten bytes. */
    private void start(int mode, byte[] packet, int headerBytes, long index) throws GeneralSecurityException {
        byte[] nonce = Arrays.copyOf(salt, hmac == null ? salt.length : 16);
        for (int i = 0; i < 4; i++) {
            nonce[salt.length - 10 + i] ^= packet[SSRC_OFFSET + i];
        }
        for (int i = 0; i < 6; i++) {
            nonce[salt.length - 1 - i] ^= (byte) (index >>> (8 * i));
        }
        if (hmac == null) {
            cipher.init(mode, key, new GCMParameterSpec(8 * GCM_TAG_BYTES, nonce));
            cipher.updateAAD(packet, 0, headerBytes);
        } else {
            cipher.init(mode, key, new IvParameterSpec(nonce));
        }
    }

    private static byte[] tag(Mac hmac, byte[] packet, int length, long index) {
        hmac.update(packet, 0, length);
        for (int shift = 40; shift >= 16; shift -= 8) {
            hmac.update((byte) (index >>> shift));
        }
        return Arrays.copyOf(hmac.doFinal(), HMAC_TAG_BYTES);
    }

    private static byte[] derive(SrtpKey master, int label, int length) throws GeneralSecurityException {
        byte[] counter = Arrays.copyOf(master.salt(), 16);
        counter[7] ^= (byte) label;
        Cipher stream = Cipher.getInstance("AES/CTR/NoPadding");
        stream.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(master.key(), "AES"), new IvParameterSpec(counter));
        return stream.doFinal(new byte[length]);
    }
}
