package com.stagecast.relay.edge.dtls;

import com.stagecast.relay.edge.rtp.GcmCiphers;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * What is left to do once a handshake is over. Audio does not pass through DTLS, so only a repeat of the peer's last flight and
 * its goodbye can come. This answers them in 400 bytes, where the library's connection would keep 8 KB for each player.
 */
final class Aftermath {
    static final int KEY_BYTES = 16;
    static final int SALT_BYTES = 4;

    private static final int ALERT = 21;
    private static final int HANDSHAKE = 22;
    private static final int FATAL = 2;
    private static final int CLOSE_NOTIFY = 0;
    private static final int TAG_BYTES = 16;

    /** Empty for a client, whose last flight has been answered. */
    final byte[] lastFlight;

    /** Our close_notify, sealed in advance. */
    final byte[] goodbye;

    private final byte[] peersKeyAndSalt;
    private long newest;

    enum News {
        NONE,
        /** The peer has not got our last flight. */
        REPEAT,
        GOODBYE
    }

    Aftermath(byte[] lastFlight, byte[] goodbye, byte[] peersKeyAndSalt) {
        this.lastFlight = lastFlight;
        this.goodbye = goodbye;
        this.peersKeyAndSalt = peersKeyAndSalt;
    }

    /** Takes whole records. Only those that the peer has sealed count, and each only once. */
    News read(byte[] datagram) {
        for (Reader in = new Reader(datagram); in.remaining() > 0; ) {
            int type = in.u8();
            int version = in.u16();
            long epochAndSequence = in.u64();
            byte[] sealed = in.raw(in.u16());
            if (epochAndSequence >>> 48 == 1
                    && epochAndSequence > newest) { // one is enough, which bounds what a forged datagram costs
                byte[] plain = open(type, version, epochAndSequence, sealed);
                newest = plain.length > 0 ? epochAndSequence : newest;
                boolean ends = type == ALERT && plain.length == 2 && (plain[0] == FATAL || plain[1] == CLOSE_NOTIFY);
                return ends ? News.GOODBYE : type == HANDSHAKE && plain.length > 0 ? News.REPEAT : News.NONE;
            }
        }
        return News.NONE;
    }

    /** AES-128-GCM as in RFC 5288, which both of our cipher suites use. Empty if the record is not authentic. */
    private byte[] open(int type, int version, long epochAndSequence, byte[] sealed) {
        int length = sealed.length - Long.BYTES - TAG_BYTES;
        if (length <= 0) {
            return new byte[0];
        }
        byte[] nonce = new Writer()
                .raw(peersKeyAndSalt, KEY_BYTES, SALT_BYTES)
                .raw(sealed, 0, Long.BYTES)
                .toBytes();
        try {
            Cipher cipher = GcmCiphers.get();
            cipher.init(
                    Cipher.DECRYPT_MODE,
                    new SecretKeySpec(peersKeyAndSalt, 0, KEY_BYTES, "AES"),
                    new GCMParameterSpec(8 * TAG_BYTES, nonce));
            cipher.updateAAD(new Writer()
                    .u64(epochAndSequence)
                    .u8(type)
                    .u16(version)
                    .u16(length)
                    .toBytes());
            return cipher.doFinal(sealed, Long.BYTES, sealed.length - Long.BYTES);
        } catch (AEADBadTagException forged) {
            return new byte[0];
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES-GCM", e);
        }
    }
}
