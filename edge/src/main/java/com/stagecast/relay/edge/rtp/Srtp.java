package com.stagecast.relay.edge.rtp;

import com.stagecast.relay.protocol.wire.Writer;
import java.nio.ByteBuffer;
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

/** One direction of SRTP, or of SRTCP. The packet index is the nonce, so no two packets may be sealed under one index. */
public final class Srtp {
    static final int LONGEST_TAG_BYTES = 16;

    private static final int SSRC_OFFSET = 8;
    private static final int LABEL_CIPHER = 0;
    private static final int LABEL_AUTH = 1;
    private static final int LABEL_SALT = 2;
    private static final int LABELS_OF_REPORTS = 3;
    private static final int REPORT_HEADER_BYTES = 8;
    private static final int ENCRYPTED = 1 << 31;

    /** Finding a cipher costs many times what deriving a key with it does. */
    private static final ThreadLocal<Cipher> DERIVATION = ThreadLocal.withInitial(Srtp::counterMode);

    private final SecretKeySpec key;
    private final byte[] salt;
    private final byte[] nonce;
    private final Transform transform;
    private final int ssrcOffset;
    private long sealedIndex = -1;

    /** A profile's cryptography, under the nonce as it stands. */
    private interface Transform {
        int tagBytes();

        void seal(byte[] packet, int headerBytes, byte[] payload, long index) throws GeneralSecurityException;

        byte[] open(byte[] packet, int headerBytes, int length, long index) throws GeneralSecurityException;
    }

    public Srtp(SrtpKey master) {
        this(master, 0, SSRC_OFFSET);
    }

    private Srtp(SrtpKey master, int labels, int ssrcOffset) {
        this.ssrcOffset = ssrcOffset;
        try {
            key = new SecretKeySpec(derive(master, labels + LABEL_CIPHER, SrtpKey.KEY_BYTES), "AES");
            salt = derive(master, labels + LABEL_SALT, master.salt().length);
            nonce = new byte[salt.length];
            transform = switch (master.profile()) {
                case AES_128_GCM -> new Gcm();
                case AES_128_CM_SHA1_80 -> new CounterMode(derive(master, labels + LABEL_AUTH, 20));
            };
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES and HMAC-SHA1", e);
        }
    }

    static Srtp forReports(SrtpKey master) {
        return new Srtp(master, LABELS_OF_REPORTS, REPORT_HEADER_BYTES - Integer.BYTES);
    }

    /** Adds the encrypted payload and its tag to a packet that so far holds its header. Indexes must rise. */
    public void seal(Writer packet, byte[] payload, long index) {
        seal(packet, payload, index, index);
    }

    /**
     * SRTCP's index travels in a word of its own. GCM authenticates that after the header and sends it after the tag. The
     * other profile authenticates it where SRTP has its rollover count, and sends it before the tag.
     */
    Writer sealReport(byte[] report, int index) {
        int word = ENCRYPTED | index;
        Writer sealed = reportHeader(report, word);
        int headerBytes = sealed.length();
        seal(sealed, Arrays.copyOfRange(report, REPORT_HEADER_BYTES, report.length), index, (long) word << 16);
        int wordAt = sealed.length() - bytesAfterWord();
        Writer out = new Writer().raw(report, 0, REPORT_HEADER_BYTES);
        RtpHeader.u32(out.raw(sealed.array(), headerBytes, wordAt - headerBytes), word);
        return out.raw(sealed.array(), wordAt, bytesAfterWord());
    }

    /** What an SRTCP packet gives as its index. It is negative for one that is cut short or not encrypted. */
    int reportIndex(byte[] packet, int length) {
        boolean whole = length >= REPORT_HEADER_BYTES + Integer.BYTES + transform.tagBytes();
        return whole ? ByteBuffer.wrap(packet).getInt(length - bytesAfterWord() - Integer.BYTES) ^ ENCRYPTED : -1;
    }

    /** The RTCP in a packet that has a {@link #reportIndex}, or null if it is not authentic. */
    byte @Nullable [] openReport(byte[] packet, int length) {
        int index = reportIndex(packet, length);
        int word = ENCRYPTED | index;
        int wordAt = length - bytesAfterWord() - Integer.BYTES;
        Writer sealed = reportHeader(packet, word);
        int headerBytes = sealed.length();
        sealed.raw(packet, REPORT_HEADER_BYTES, wordAt - REPORT_HEADER_BYTES);
        sealed.raw(packet, wordAt + Integer.BYTES, bytesAfterWord());
        byte[] body = open(sealed.array(), headerBytes, sealed.length(), index, (long) word << 16);
        return body == null
                ? null
                : new Writer().raw(packet, 0, REPORT_HEADER_BYTES).raw(body).toBytes();
    }

    private Writer reportHeader(byte[] packet, int word) {
        Writer header = new Writer().raw(packet, 0, REPORT_HEADER_BYTES);
        return transform instanceof Gcm ? RtpHeader.u32(header, word) : header;
    }

    private int bytesAfterWord() {
        return transform instanceof Gcm ? 0 : transform.tagBytes();
    }

    private void seal(Writer packet, byte[] payload, long index, long taggedIndex) {
        if (index <= sealedIndex) {
            throw new IllegalArgumentException("SRTP index " + index + " is not above " + sealedIndex);
        }
        sealedIndex = index;
        try {
            int headerBytes = packet.reserve(payload.length + transform.tagBytes());
            setNonce(packet.array(), index);
            transform.seal(packet.array(), headerBytes, payload, taggedIndex);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot seal SRTP packet " + index, e);
        }
    }

    /** What follows the header, in the clear, or null if the packet is not authentic. */
    public byte @Nullable [] open(byte[] packet, int headerBytes, int length, long index) {
        return open(packet, headerBytes, length, index, index);
    }

    private byte @Nullable [] open(byte[] packet, int headerBytes, int length, long index, long taggedIndex) {
        if (length < headerBytes + transform.tagBytes()) {
            return null;
        }
        try {
            setNonce(packet, index);
            return transform.open(packet, headerBytes, length, taggedIndex);
        } catch (AEADBadTagException e) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot open SRTP packet " + index, e);
        }
    }

    /** In both profiles the nonce is the salt, with the SSRC and the 48-bit index mixed into its last ten bytes. */
    private void setNonce(byte[] packet, long index) {
        System.arraycopy(salt, 0, nonce, 0, salt.length);
        for (int i = 0; i < 4; i++) {
            nonce[salt.length - 10 + i] ^= packet[ssrcOffset + i];
        }
        for (int i = 0; i < 6; i++) {
            nonce[salt.length - 1 - i] ^= (byte) (index >>> (8 * i));
        }
    }

    private static byte[] derive(SrtpKey master, int label, int length) throws GeneralSecurityException {
        byte[] counter = Arrays.copyOf(master.salt(), 16);
        counter[7] ^= (byte) label;
        Cipher stream = DERIVATION.get();
        stream.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(master.key(), "AES"), new IvParameterSpec(counter));
        return stream.doFinal(new byte[length]);
    }

    private static Cipher counterMode() {
        try {
            return Cipher.getInstance("AES/CTR/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES", e);
        }
    }

    /** RFC 7714. */
    private final class Gcm implements Transform {
        @Override
        public int tagBytes() {
            return LONGEST_TAG_BYTES;
        }

        @Override
        public void seal(byte[] packet, int headerBytes, byte[] payload, long index) throws GeneralSecurityException {
            start(Cipher.ENCRYPT_MODE, packet, headerBytes).doFinal(payload, 0, payload.length, packet, headerBytes);
        }

        @Override
        public byte[] open(byte[] packet, int headerBytes, int length, long index) throws GeneralSecurityException {
            return start(Cipher.DECRYPT_MODE, packet, headerBytes).doFinal(packet, headerBytes, length - headerBytes);
        }

        private Cipher start(int mode, byte[] packet, int headerBytes) throws GeneralSecurityException {
            Cipher cipher = GcmCiphers.get();
            cipher.init(mode, key, new GCMParameterSpec(8 * tagBytes(), nonce));
            cipher.updateAAD(packet, 0, headerBytes);
            return cipher;
        }
    }

    /** RFC 3711. */
    private final class CounterMode implements Transform {
        private final Cipher cipher = counterMode();
        private final Mac hmac = Mac.getInstance("HmacSHA1");

        CounterMode(byte[] authKey) throws GeneralSecurityException {
            hmac.init(new SecretKeySpec(authKey, "HmacSHA1"));
        }

        @Override
        public int tagBytes() {
            return 10;
        }

        @Override
        public void seal(byte[] packet, int headerBytes, byte[] payload, long index) throws GeneralSecurityException {
            int end = headerBytes + start().doFinal(payload, 0, payload.length, packet, headerBytes);
            System.arraycopy(tag(packet, end, index), 0, packet, end, tagBytes());
        }

        @Override
        public byte[] open(byte[] packet, int headerBytes, int length, long index) throws GeneralSecurityException {
            int end = length - tagBytes();
            if (!MessageDigest.isEqual(tag(packet, end, index), Arrays.copyOfRange(packet, end, length))) {
                throw new AEADBadTagException();
            }
            return start().doFinal(packet, headerBytes, end - headerBytes);
        }

        private Cipher start() throws GeneralSecurityException {
            cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(Arrays.copyOf(nonce, 16)));
            return cipher;
        }

        private byte[] tag(byte[] packet, int length, long index) {
            hmac.update(packet, 0, length);
            for (int shift = 40; shift >= 16; shift -= 8) {
                hmac.update((byte) (index >>> shift));
            }
            return Arrays.copyOf(hmac.doFinal(), tagBytes());
        }
    }
}
