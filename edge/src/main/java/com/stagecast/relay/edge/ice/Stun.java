package com.stagecast.relay.edge.ice;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A STUN Binding request or success response with short-term credentials (RFC 8489), which is all that ICE needs.
 *
 * @param signed the bytes that its integrity attribute covers
 */
public record Stun(
        boolean isRequest, byte[] transaction, String username, boolean nominates, byte[] signed, byte[] integrity) {
    private static final int REQUEST = 0x0001;
    private static final int SUCCESS = 0x0101;
    private static final byte[] COOKIE = {0x21, 0x12, (byte) 0xa4, 0x42};
    private static final int HEADER_BYTES = 20;
    private static final int TRANSACTION_BYTES = 12;
    private static final int INTEGRITY_BYTES = 20;
    private static final int FINGERPRINT_MASK = 0x5354554e;

    private static final ThreadLocal<Mac> HMAC = ThreadLocal.withInitial(Stun::newHmac);

    private static final int USERNAME = 0x0006;
    private static final int MESSAGE_INTEGRITY = 0x0008;
    private static final int XOR_MAPPED_ADDRESS = 0x0020;
    private static final int PRIORITY = 0x0024;
    private static final int USE_CANDIDATE = 0x0025;
    private static final int FINGERPRINT = 0x8028;
    private static final int ICE_CONTROLLED = 0x8029;
    private static final int ICE_CONTROLLING = 0x802a;
    private static final int PEER_REFLEXIVE_PRIORITY = 0x6e0000ff;

    /** Throws {@link MalformedException} for any other kind of message, and for one that is not signed. */
    public static Stun read(Reader in) {
        int start = in.position();
        int type = in.u16();
        int length = in.u16();
        if ((type != REQUEST && type != SUCCESS) || !Arrays.equals(in.raw(COOKIE.length), COOKIE)) {
            throw new MalformedException("not a STUN Binding request or response");
        }
        byte[] transaction = in.raw(TRANSACTION_BYTES);
        if (length != in.remaining()) {
            throw new MalformedException("the STUN length is wrong");
        }
        String username = "";
        boolean nominates = false;
        while (true) {
            int attributeStart = in.position();
            int attribute = in.u16();
            byte[] value = in.raw(in.u16());
            in.skip(-value.length & 3);
            if (attribute == MESSAGE_INTEGRITY) {
                byte[] signed = Arrays.copyOfRange(in.array(), start, attributeStart);
                setLength(signed, signed.length, INTEGRITY_BYTES);
                return new Stun(type == REQUEST, transaction, username, nominates, signed, value);
            }
            username = attribute == USERNAME ? new String(value, UTF_8) : username;
            nominates |= attribute == USE_CANDIDATE;
        }
    }

    /** The {@link IceCredentials#id()} that this message is meant for. Our own transactions start with it. */
    public long sessionId() {
        if (!isRequest) {
            return ByteBuffer.wrap(transaction).getLong();
        }
        boolean isOurs = username.indexOf(':') == 16;
        for (int i = 0; isOurs && i < 16; i++) {
            isOurs = HexFormat.isHexDigit(username.charAt(i));
        }
        if (!isOurs) {
            throw new MalformedException("the STUN username is none of ours");
        }
        return HexFormat.fromHexDigitsToLong(username, 0, 16);
    }

    public boolean isSignedWith(String password) {
        return MessageDigest.isEqual(integrity, hmac(password, signed, signed.length));
    }

    /** A connectivity check. Only a controlling agent nominates, which here means a client. */
    public static Writer request(byte[] transaction, IceCredentials credentials, boolean controlling) {
        Writer out = header(REQUEST, transaction);
        put(out, USERNAME, (credentials.remoteFragment() + ":" + credentials.localFragment()).getBytes(UTF_8));
        put(out, PRIORITY, bytesOf(PEER_REFLEXIVE_PRIORITY));
        put(out, controlling ? ICE_CONTROLLING : ICE_CONTROLLED, new byte[Long.BYTES]);
        if (controlling) {
            put(out, USE_CANDIDATE, new byte[0]);
        }
        return sign(out, credentials.remotePassword());
    }

    /** The answer to this request, which tells its sender the address that it came from. */
    public Writer response(Address from, String password) {
        Writer out = header(SUCCESS, transaction);
        byte[] ip = from.toSocketAddress().getAddress().getAddress();
        for (int i = 0; i < ip.length; i++) {
            // The mask is the cookie and then the transaction, as they stand in the header.
            ip[i] ^= out.array()[4 + i];
        }
        Writer mapped = new Writer()
                .u16(from.isIpv4() ? 1 : 2)
                .u16(from.port() ^ 0x2112)
                .raw(ip);
        put(out, XOR_MAPPED_ADDRESS, mapped.toBytes());
        return sign(out, password);
    }

    private static Writer header(int type, byte[] transaction) {
        return new Writer().u16(type).u16(0).raw(COOKIE).raw(transaction);
    }

    private static void put(Writer out, int attribute, byte[] value) {
        out.u16(attribute).u16(value.length).raw(value).padTo(out.length() + (-value.length & 3));
    }

    private static Writer sign(Writer out, String password) {
        setLength(out.array(), out.length(), INTEGRITY_BYTES);
        put(out, MESSAGE_INTEGRITY, hmac(password, out.array(), out.length()));
        setLength(out.array(), out.length(), Integer.BYTES);
        CRC32 crc = new CRC32();
        crc.update(out.array(), 0, out.length());
        put(out, FINGERPRINT, bytesOf((int) crc.getValue() ^ FINGERPRINT_MASK));
        return out;
    }

    /** Makes the header count one more attribute, of the given size, after the first {@code length} bytes. */
    private static void setLength(byte[] message, int length, int nextValueBytes) {
        ByteBuffer.wrap(message).putShort(2, (short) (length - HEADER_BYTES + 4 + nextValueBytes));
    }

    private static byte[] bytesOf(int value) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(value).array();
    }

    private static byte[] hmac(String password, byte[] message, int length) {
        try {
            Mac mac = HMAC.get();
            mac.init(new SecretKeySpec(password.getBytes(UTF_8), "HmacSHA1"));
            mac.update(message, 0, length);
            return mac.doFinal();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("HMAC takes any key", e);
        }
    }

    private static Mac newHmac() {
        try {
            return Mac.getInstance("HmacSHA1");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has HMAC-SHA1", e);
        }
    }
}
