package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.security.MessageDigest;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Lets its holder open a session at any server of one cell with no key exchange and no look-up. The sealed part is
 * shown in the clear, and is useless without the secret.
 */
public record Ticket(byte[] sealed, byte[] secret) {
    private static final int SALT_BYTES = 16;

    /** What a server of the cell finds in a ticket. */
    record Opened(byte[] contents, byte[] secret) {}

    public static Ticket issue(byte[] cellKey, Random random, byte[] contents) {
        byte[] salt = Keys.random(random, SALT_BYTES);
        Writer sealed = new Writer().raw(salt);
        Aead.seal(Keys.derive(cellKey, "ticket seal", salt), 0, sealed, contents, contents.length);
        return new Ticket(sealed.toBytes(), Keys.derive(cellKey, "ticket secret", salt));
    }

    /** What one of these keys sealed, or null if none did. It proves nothing about who shows it. */
    public static byte @Nullable [] contents(List<byte[]> cellKeys, byte[] sealed) {
        Opened opened = open(cellKeys, sealed);
        return opened == null ? null : opened.contents();
    }

    /** The same, for a ticket that is shown with its secret over a private channel. Null if the secret is wrong. */
    public byte @Nullable [] openWith(List<byte[]> cellKeys) {
        Opened opened = open(cellKeys, sealed);
        return opened != null && MessageDigest.isEqual(opened.secret(), secret) ? opened.contents() : null;
    }

    static @Nullable Opened open(List<byte[]> cellKeys, byte[] sealed) {
        for (byte[] cellKey : cellKeys) {
            Opened opened = open(cellKey, sealed);
            if (opened != null) {
                return opened;
            }
        }
        return null;
    }

    private static @Nullable Opened open(byte[] cellKey, byte[] sealed) {
        if (cellKey.length == 0 || sealed.length < SALT_BYTES) {
            return null;
        }
        Reader in = new Reader(sealed);
        byte[] salt = in.raw(SALT_BYTES);
        Writer contents = new Writer();
        return Aead.open(Keys.derive(cellKey, "ticket seal", salt), 0, in, contents)
                ? new Opened(contents.toBytes(), Keys.derive(cellKey, "ticket secret", salt))
                : null;
    }

    public void write(Writer out) {
        out.bytes(sealed).raw(secret);
    }

    public static Ticket read(Reader in) {
        return new Ticket(in.bytes(), in.raw(Keys.BYTES));
    }
}
